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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's log. Appends and truncations take effect in memory at once, and {@link #flush} brings the
 * files into line. Two things hold at all times: the entries up to {@code durableIndex} are on disk as they are in
 * memory, and all later ones are in {@code recent}. The lock is never held while the disk works.
 */
final class FileLog {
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

    private final int group;
    private final ReplicaFolder folder;
    private final LogFiles files;
    private final Listener listener;
    private final Executor executor;

    private final Object lock = new Object();
    private final Tail recent = new Tail();
    private final List<Waiter> awaited = new ArrayList<>();
    private long truncateFrom = NO_TRUNCATION;
    private @Nullable IOException stopped;
    private volatile boolean closed;
    private volatile boolean flushing;
    private volatile long writingSinceNs;
    private volatile long usualWriteNs;
    private volatile @Nullable LogEnd last;
    private final AtomicLong commitIndex;
    private volatile long durableIndex;

    FileLog(int group, ReplicaFolder folder, ReplicaFolder.Contents disk, Executor executor, Listener listener) {
        this.group = group;
        this.folder = folder;
        this.executor = executor;
        this.listener = listener;
        files = disk.files();
        LogEnd end = disk.progress().end();
        last = files.startIndex() < 0 ? null : end;
        commitIndex = new AtomicLong(folder.checkpointEnd().index());
        durableIndex = end.index();
    }

    /** A follower's entries. The future waits for the disk, also if they have all come before. */
    CompletableFuture<Long> store(List<LogEntryProto> entries) {
        long index = -1;
        for (LogEntryProto entry : entries) {
            index = entry.getIndex();
            Header held = header(index);
            if (held == null || held.term() != entry.getTerm()) {
                if (held != null) {
                    truncate(index);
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
        requireOpen();
        synchronized (lock) {
            LogEnd before = last;
            if (entry.getIndex() != nextIndex() || (before != null && entry.getTerm() < before.term())) {
                throw new IllegalStateException("entry " + entry.getIndex() + " does not follow " + before);
            }
            recent.add(entry);
            last = new LogEnd(entry.getTerm(), entry.getIndex());
        }
    }

    void truncate(long index) {
        if (index <= commitIndex()) {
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
        return end.index() <= commitIndex() || hasTerm(end.index(), end.term());
    }

    private boolean hasTerm(long index, long term) {
        Header header = header(index);
        return header != null && header.term() == term;
    }

    long durableIndex() {
        return durableIndex;
    }

    /** Null if the log is empty. */
    @Nullable
    LogEnd last() {
        return last;
    }

    long nextIndex() {
        LogEnd end = last;
        return (end == null ? commitIndex() : end.index()) + 1;
    }

    long startIndex() {
        synchronized (lock) {
            long onDisk = files.startIndex();
            return onDisk >= 0 ? onDisk : recent.firstIndex();
        }
    }

    long commitIndex() {
        return commitIndex.get();
    }

    /** As Raft demands, a leader commits by a count of copies only an entry of its own term. */
    boolean commitAsLeader(long index, long term) {
        long reached = Math.min(index, durableIndex);
        return reached > commitIndex() && hasTerm(reached, term) && commit(reached);
    }

    /** No further than this disk has come. True if the commit index has risen. */
    boolean commit(long index) {
        long reached = Math.min(index, durableIndex);
        boolean rises = commitIndex.getAndAccumulate(reached, Math::max) < reached;
        if (rises) {
            listener.onCommitted();
        }
        return rises;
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
        requireOpen();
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
                log.warn("cutting a damaged log file group={} to={} cause=\"{}\"", group, fileEnd, e.getMessage());
                files.cut(fileEnd);
                return null;
            }
        } catch (IOException e) {
            throw new RaftLogIOException("entry " + index + " cannot be read: " + e.getMessage(), e);
        }
    }

    void fail(Exception cause) {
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

    private void requireOpen() {
        if (closed) {
            throw new IllegalStateException("log " + group + " has closed");
        }
    }

    void close() {
        closed = true;
        stop(new IOException("log " + group + " has closed"));
    }

    /** After this, the files are left alone. */
    void awaitClosed() throws IOException {
        close();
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
