package harborwatch.storage.raft;

import harborwatch.storage.disk.DamageException;
import harborwatch.storage.disk.LogFiles;
import harborwatch.storage.disk.LogFiles.Header;
import harborwatch.storage.disk.ReplicaFolder;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.metrics.RaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log that Ratis runs on. Appends and truncations take effect in memory at once, and {@link #flush} brings the
 * files into line. Two things hold at all times: the entries up to {@code durableIndex} are on disk as they are in
 * memory, and all later ones are in {@code recent}. The lock is never held while the disk works.
 */
final class FileLog extends RaftLogBase {
    private static final Logger log = LoggerFactory.getLogger(FileLog.class);
    private static final int RECENT_BYTES = 8 << 20;
    private static final int UNNEEDED_BYTES = 512 << 10;
    private static final int RECENT_ENTRIES = 1024;
    private static final Duration QUICK_AS_A_RULE = Duration.ofMillis(8);
    private static final Duration QUICK_NOW = Duration.ofMillis(25);
    private static final long NO_TRUNCATION = Long.MAX_VALUE;

    /** Calls come on the thread that brought the change about, and must not block. */
    interface Listener {
        void onDurable();

        void onCommitted();

        void onFailure(Throwable cause);
    }

    private record Waiter(long index, CompletableFuture<Long> stored) {}

    private interface Read<T> {
        @Nullable
        T at(long index) throws IOException;
    }

    private final ReplicaFolder folder;
    private final LogFiles files;
    private final List<LogEntryProto> members;
    private final Listener listener;
    private final Executor executor;
    private volatile RaftStorageMetadata savedVote;

    private final Object lock = new Object();
    private final Tail recent = new Tail();
    private final List<Waiter> awaited = new ArrayList<>();
    private long truncateFrom = NO_TRUNCATION;
    private @Nullable IOException stopped;
    private volatile boolean flushing;
    private volatile long writingSinceNs;
    private volatile long usualWriteNs;
    private volatile @Nullable LogEnd last;
    private final AtomicLong commitIndex;
    private volatile long durableIndex;

    FileLog(
            RaftServer.Division division,
            ReplicaFolder folder,
            ReplicaFolder.Contents disk,
            RaftStorageMetadata vote,
            Executor executor,
            Listener listener) {
        super(
                division.getMemberId(),
                () -> folder.checkpointEnd().index(),
                division.getRaftServer().getProperties());
        this.folder = folder;
        this.listener = listener;
        savedVote = vote;
        files = disk.files();
        members = disk.members();
        LogEnd end = disk.progress().end();
        last = files.startIndex() < 0 ? null : end;
        commitIndex = new AtomicLong(getSnapshotIndex());
        durableIndex = end.index();
        this.executor = executor;
    }

    @Override
    protected void openImpl(long checkpointIndex, Consumer<LogEntryProto> onMembers) {
        members.forEach(onMembers);
    }

    /** A membership entry of the leader's. Ratis learns that it is on disk from {@link #getFlushIndex}. */
    @Override
    protected CompletableFuture<Long> appendEntryImpl(LogEntryProto entry, TransactionContext context) {
        add(entry);
        flushSoon();
        return CompletableFuture.completedFuture(entry.getIndex());
    }

    @Override
    protected List<CompletableFuture<Long>> appendImpl(List<LogEntryProto> entries) {
        return List.of(store(entries));
    }

    /** A follower's entries. The future waits for the disk, also if they have all come before. */
    CompletableFuture<Long> store(List<LogEntryProto> entries) {
        long index = -1;
        for (LogEntryProto entry : entries) {
            index = entry.getIndex();
            Header held = header(index);
            if (held == null || held.term() != entry.getTerm()) {
                if (held != null) {
                    var _ = truncateImpl(index);
                }
                add(entry);
            }
        }
        synchronized (lock) {
            if (stopped != null) {
                return CompletableFuture.failedFuture(stopped);
            }
            if (index <= durableIndex) {
                return CompletableFuture.completedFuture(index);
            }
            awaited.add(new Waiter(index, new CompletableFuture<>()));
            return awaited.getLast().stored;
        }
    }

    /** In memory. The caller sees to it that no other thread adds or truncates meanwhile. */
    void add(LogEntryProto entry) {
        checkLogState();
        synchronized (lock) {
            LogEnd before = last;
            if (entry.getIndex() != getNextIndex() || (before != null && entry.getTerm() < before.term())) {
                throw new IllegalStateException("entry " + entry.getIndex() + " does not follow " + before);
            }
            recent.add(entry);
            last = new LogEnd(entry.getTerm(), entry.getIndex());
        }
    }

    @Override
    protected CompletableFuture<Long> truncateImpl(long index) {
        if (index <= getLastCommittedIndex()) {
            throw new IllegalStateException("entry " + index + " is committed, and cannot be replaced");
        }
        Header before = header(index - 1);
        List<CompletableFuture<Long>> replaced;
        synchronized (lock) {
            recent.dropFrom(index);
            last = before == null ? null : new LogEnd(before.term(), index - 1);
            durableIndex = Math.min(durableIndex, index - 1);
            truncateFrom = Math.min(truncateFrom, index);
            replaced = takeWaiters(index, Long.MAX_VALUE);
        }
        replaced.forEach(future -> future.completeExceptionally(new IOException("a later leader replaced the entry")));
        return CompletableFuture.completedFuture(index);
    }

    /**
     * Writes what is waiting, on this thread, which saves waking another and being woken by it. Returns at once if
     * another is writing already, since that one goes on until nothing is left.
     */
    void flush() {
        synchronized (lock) {
            if (flushing) {
                return;
            }
            writingSinceNs = System.nanoTime();
            flushing = true;
        }
        try {
            while (writeOnce()) {
                listener.onDurable();
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
            endFlush();
        }
    }

    void flushSoon() {
        executor.execute(this::flush);
    }

    private void endFlush() {
        synchronized (lock) {
            flushing = false;
            lock.notifyAll();
        }
    }

    /** How long the write that is under way has taken so far. */
    Duration writingFor() {
        return flushing ? Duration.ofNanos(System.nanoTime() - writingSinceNs) : Duration.ZERO;
    }

    /** Whether a write, with its fsync, is soon over, as a rule and now. */
    boolean isQuick() {
        return usualWriteNs < QUICK_AS_A_RULE.toNanos() && writingFor().compareTo(QUICK_NOW) < 0;
    }

    private boolean writeOnce() throws IOException {
        long truncation;
        List<LogEntryProto> batch;
        synchronized (lock) {
            if (stopped != null || (truncateFrom == NO_TRUNCATION && recent.get(durableIndex + 1) == null)) {
                endFlush();
                return false;
            }
            writingSinceNs = System.nanoTime();
            truncation = truncateFrom;
            truncateFrom = NO_TRUNCATION;
            batch = recent.after(durableIndex);
        }
        if (truncation != NO_TRUNCATION) {
            files.truncate(truncation);
        }
        files.append(batch);
        List<CompletableFuture<Long>> done;
        synchronized (lock) {
            long usual = usualWriteNs;
            usualWriteNs = usual + (System.nanoTime() - writingSinceNs - usual) / 16;
            if (!batch.isEmpty()) {
                // Some of the batch may have been replaced while it was written.
                durableIndex = Math.min(batch.getLast().getIndex(), truncateFrom - 1);
            }
            recent.trim(durableIndex, RECENT_ENTRIES, RECENT_BYTES);
            done = takeWaiters(0, durableIndex);
        }
        done.forEach(future -> future.complete(durableIndex));
        return true;
    }

    private List<CompletableFuture<Long>> takeWaiters(long from, long to) {
        List<CompletableFuture<Long>> taken = new ArrayList<>();
        for (int i = awaited.size() - 1; i >= 0; i--) {
            if (awaited.get(i).index >= from && awaited.get(i).index <= to) {
                taken.add(awaited.remove(i).stored);
            }
        }
        return taken;
    }

    /** Whether the log up to this entry would outlast a power cut now. */
    boolean isDurable(LogEnd end) {
        synchronized (lock) {
            if (stopped != null || end.index() > durableIndex) {
                return false;
            }
            LogEntryProto held = recent.get(end.index());
            if (held != null) {
                return held.getTerm() == end.term();
            }
        }
        return end.index() <= getLastCommittedIndex() || hasTerm(end.index(), end.term());
    }

    private boolean hasTerm(long index, long term) {
        Header header = header(index);
        return header != null && header.term() == term;
    }

    @Override
    public long getFlushIndex() {
        return durableIndex;
    }

    /** Null if the log is empty. */
    @Nullable
    LogEnd last() {
        return last;
    }

    @Override
    public @Nullable TermIndex getLastEntryTermIndex() {
        LogEnd end = last;
        return end == null ? null : TermIndex.valueOf(end.term(), end.index());
    }

    @Override
    public long getNextIndex() {
        LogEnd end = last;
        return (end == null ? getLastCommittedIndex() : end.index()) + 1;
    }

    @Override
    public long getStartIndex() {
        synchronized (lock) {
            long onDisk = files.startIndex();
            return onDisk >= 0 ? onDisk : recent.firstIndex();
        }
    }

    @Override
    public long getLastCommittedIndex() {
        return commitIndex.get();
    }

    /** As Raft demands, a leader commits by a count of copies only an entry of its own term. */
    @Override
    public boolean updateCommitIndex(long index, long term, boolean asLeader) {
        long reached = Math.min(index, durableIndex);
        boolean rises = reached > commitIndex.get()
                && (!asLeader || hasTerm(reached, term))
                && commitIndex.getAndAccumulate(reached, Math::max) < reached;
        if (rises) {
            listener.onCommitted();
        }
        return rises;
    }

    /**
     * For Ratis, which reads entries only to apply them. It sees a blank in place of a machine's entry, and so does none
     * of its bookkeeping for clients, which cost more than the entry's write.
     */
    @Override
    public @Nullable LogEntryProto get(long index) throws RaftLogIOException {
        Header header = header(index);
        // Ratis follows behind, and would wait for ever for an entry that has since been cut.
        boolean cut = header == null && index <= folder.checkpointEnd().index();
        if (!cut && (header == null || header.kind() == LogEntryBodyCase.CONFIGURATIONENTRY)) {
            return entry(index);
        }
        return LogEntryProto.newBuilder()
                .setTerm(header == null ? 0 : header.term())
                .setIndex(index)
                .setMetadataEntry(MetadataProto.getDefaultInstance())
                .build();
    }

    /** Nobody is waiting for the entries up to this one. The collector would copy all that stay in memory. */
    void release(long index) {
        synchronized (lock) {
            recent.trim(Math.min(index, durableIndex), RECENT_ENTRIES, UNNEEDED_BYTES);
        }
    }

    @Nullable
    LogEntryProto inMemory(long index) {
        synchronized (lock) {
            return recent.get(index);
        }
    }

    @Nullable
    LogEntryProto entry(long index) throws RaftLogIOException {
        checkLogState();
        synchronized (lock) {
            LogEntryProto entry = recent.get(index);
            if (index > durableIndex || entry != null) {
                return entry;
            }
        }
        return fromDisk(files::read, index);
    }

    @Nullable
    Header header(long index) {
        synchronized (lock) {
            LogEntryProto entry = recent.get(index);
            if (index > durableIndex || entry != null) {
                return entry == null ? null : Header.of(entry);
            }
        }
        try {
            return fromDisk(files::header, index);
        } catch (RaftLogIOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A damaged file that the checkpoint covers is cut off with all before it, and peers serve its readers. */
    private <T> @Nullable T fromDisk(Read<T> read, long index) throws RaftLogIOException {
        try {
            try {
                return read.at(index);
            } catch (DamageException | NoSuchFileException e) {
                if (index < files.startIndex()) {
                    return null;
                }
                long fileEnd = files.endOfFileWith(index);
                if (fileEnd >= folder.checkpointEnd().index()) {
                    fail(e);
                    throw e;
                }
                log.warn("cutting a damaged log file log={} to={} cause=\"{}\"", getName(), fileEnd, e.getMessage());
                files.cut(fileEnd);
                return null;
            }
        } catch (IOException e) {
            throw new RaftLogIOException("entry " + index + " cannot be read: " + e.getMessage(), e);
        }
    }

    @Override
    public @Nullable TermIndex getTermIndex(long index) {
        Header header = header(index);
        return header == null ? null : TermIndex.valueOf(header.term(), index);
    }

    @Override
    public LogEntryHeader[] getEntries(long from, long to) {
        return LongStream.range(from, Math.min(to, getNextIndex()))
                .mapToObj(index -> LogEntryHeader.valueOf(
                        getTermIndex(index),
                        Objects.requireNonNull(header(index)).kind()))
                .toArray(LogEntryHeader[]::new);
    }

    @Override
    public EntryWithData getEntryWithData(long index) throws RaftLogIOException {
        return newEntryWithData(entry(index), null);
    }

    @Override
    public RaftStorageMetadata loadMetadata() {
        return savedVote;
    }

    /** Ratis has changed its term in memory already, and would go on in it after a failure here. */
    @Override
    public void persistMetadata(RaftStorageMetadata vote) throws IOException {
        try {
            if (!vote.equals(savedVote)) {
                folder.raft().saveVote(vote);
                savedVote = vote;
            }
        } catch (IOException e) {
            fail(e);
            throw e;
        }
    }

    @Override
    protected CompletableFuture<Long> purgeImpl(long index) {
        throw new UnsupportedOperationException("the replica's keeper cuts the files");
    }

    @Override
    public CompletableFuture<Long> onSnapshotInstalled(long index) {
        throw new UnsupportedOperationException("a checkpoint is installed while Ratis is stopped");
    }

    @Override
    public RaftLogMetrics getRaftLogMetrics() {
        return _ -> {};
    }

    private void fail(Exception cause) {
        stop(new IOException(cause.getMessage(), cause));
        listener.onFailure(cause);
    }

    private void stop(IOException why) {
        List<CompletableFuture<Long>> waiting;
        synchronized (lock) {
            stopped = why;
            waiting = takeWaiters(0, Long.MAX_VALUE);
        }
        waiting.forEach(future -> future.completeExceptionally(why));
    }

    @Override
    public void close() throws IOException {
        super.close();
        stop(new IOException(getName() + " has closed"));
    }

    /** After this, the files are left alone. */
    void awaitClosed() throws IOException {
        stop(new IOException(getName() + " has closed"));
        try (files) {
            synchronized (lock) {
                while (flushing) {
                    lock.wait();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
