package harborwatch.history;

import harborwatch.history.observations.ObservationStore;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.CommitBatch;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.segment.SegmentPart;
import harborwatch.stream.shard.CommitListener;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Records one replica's history, on that replica's thread: commits go into open minutes, and minutes go into the
 * store in order as the watermark passes them. Readers on other threads hold {@link #lock} to record the commits that
 * were held back, and then for one track at a time.
 */
public final class ShardHistory implements CommitListener {
    private static final int VERSION = 3;
    /** Writing a minute is spread over this much log time. */
    private static final double WRITING_MS = 10_000;

    private static final Duration COMMIT_WAIT = Duration.ofMillis(300);

    final Object lock = new Object();
    final Archive archive;
    final ObservationStore observations;

    final int shard;
    private final ToIntFunction<Timeline> oldestEraToKeep;
    private final LongSupplier observationsFitFrom;
    private final CommitBatch unrecorded = new CommitBatch(this::record, 0.5);
    private OpenMinutes open;
    private Timeline timeline = new Timeline(0);
    private volatile long newestSequence;
    private long lastMinute;
    private @Nullable MinuteWriter writer;
    private boolean archiveLoaded;

    /** {@link History#open} makes one that also answers questions. */
    public ShardHistory(int shard, KeyValueStore store, ToIntFunction<Timeline> oldestEraToKeep) {
        this(shard, store, oldestEraToKeep, () -> 0);
    }

    ShardHistory(
            int shard, KeyValueStore store, ToIntFunction<Timeline> oldestEraToKeep, LongSupplier observationsFitFrom) {
        this.observationsFitFrom = observationsFitFrom;
        observations = new ObservationStore(store.series());
        this.shard = shard;
        this.oldestEraToKeep = oldestEraToKeep;
        archive = new Archive(store);
        open = new OpenMinutes(shard);
    }

    /** The machine for the shard's log: {@code replica}, with this history added to its checkpoints. */
    public LogMachine around(LogMachine replica) {
        return new Machine(replica);
    }

    @Override
    public void onCommit(Commit commit) {
        if (!archiveLoaded) {
            archive.load();
            archiveLoaded = true;
        }
        if (commit.logTime() < timeline.logTime()) {
            writeAllMinutes();
        }
        newestSequence = commit.position().sequence();
        if (commit.isOld()) {
            observations.noteUnkept(commit.logTime());
        } else if (commit.observations().hasRemaining()) {
            SegmentPart part = SegmentPart.read(commit.observations());
            observations.add(part, commit);
            if (part.restored().hasRemaining()) {
                RestoredPart.apply(part.restored(), commit, this);
            }
        }
        observations.carryOnWriting();
        synchronized (lock) {
            timeline.advanceTo(commit.logTime());
            unrecorded.add(commit);
            if (OpenMinutes.lastFinalAt(commit.logTime()) != OpenMinutes.lastFinalAt(open.logTime())) {
                unrecorded.flush();
            }
            lock.notifyAll();
        }
        writeFinalMinutes(commit.logTime());
        if (Minute.of(commit.logTime()) != lastMinute) {
            lastMinute = Minute.of(commit.logTime());
            int era = oldestEraToKeep.applyAsInt(timeline);
            archive.dropErasBefore(era);
            observations.expire((long) era * Keys.MINUTES_PER_ERA * Minute.LENGTH_MS, observationsFitFrom.getAsLong());
        }
    }

    /** What a reader starts from. Minutes before the first of these are in the archive. */
    record View(long logTime, List<Minute> minutes, long lastMinuteLeft, long lastRestoredMinute) {
        long lastArchivedMinute() {
            return Math.max(
                    Math.max(lastMinuteLeft, lastRestoredMinute),
                    (minutes.isEmpty() ? Minute.of(logTime) : minutes.getFirst().number) - 1);
        }
    }

    /** Waits briefly for a commit: a worker answers a barrier just before its listeners hear of it. */
    View viewFrom(long sequence) {
        long deadline = System.nanoTime() + COMMIT_WAIT.toNanos();
        synchronized (lock) {
            try {
                unrecorded.flush();
                while (open.sequence() < sequence && System.nanoTime() < deadline) {
                    TimeUnit.NANOSECONDS.timedWait(lock, deadline - System.nanoTime());
                    unrecorded.flush();
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            if (open.sequence() < sequence) {
                throw new IllegalStateException("this replica of shard " + shard + " is behind");
            }
            return view();
        }
    }

    /** Holds the lock for one track at a time. */
    void forEachChunk(Minute minute, IntPredicate wantedSlot, Consumer<Chunk> visitor) {
        for (int slot = 0; ; slot++) {
            Chunk chunk;
            synchronized (lock) {
                while (slot < minute.rows().size() && !wantedSlot.test(slot)) {
                    slot++;
                }
                if (slot == minute.rows().size()) {
                    return;
                }
                chunk = minute.chunk(slot);
            }
            visitor.accept(chunk);
        }
    }

    /** Of the newest commit whose observations are here, or may be in a moment. */
    long sequence() {
        return newestSequence;
    }

    private void record(List<Commit> commits) {
        open.record(commits);
    }

    /** Afterwards no reader changes the open minutes, until the next commit. */
    private void flush() {
        synchronized (lock) {
            unrecorded.flush();
        }
    }

    private View view() {
        return new View(open.logTime(), open.all(), timeline.lastMinuteLeft(), archive.lastRestoredMinute());
    }

    /** Before time steps back. A minute that comes round again is then written beside what it had. */
    private void writeAllMinutes() {
        flush();
        writeFinalMinutes(Long.MAX_VALUE);
    }

    private void writeFinalMinutes(long logTime) {
        for (Minute minute = oldestIfFinal(logTime); minute != null; minute = oldestIfFinal(logTime)) {
            long sinceFinal = logTime - OpenMinutes.finalAt(minute.number);
            writer = writer == null ? archive.writerFor(minute, timeline.stepsBack()) : writer;
            if (!writer.writeUpTo(sinceFinal / WRITING_MS)) {
                return;
            }
            if (minute.rows().size() > 0) {
                archive.onWritten(minute.number, timeline.stepsBack(), writer.bytesWritten());
            }
            writer = null;
            synchronized (lock) {
                open.removeOldest();
            }
        }
    }

    private @Nullable Minute oldestIfFinal(long logTime) {
        synchronized (lock) {
            return open.oldestIfFinal(logTime);
        }
    }

    private final class Machine implements LogMachine {
        private final LogMachine replica;
        private int checkpointBytes = 1 << 10;

        Machine(LogMachine replica) {
            this.replica = replica;
        }

        @Override
        public void onCommitted(long index, long term, ByteBuffer entry) {
            replica.onCommitted(index, term, entry);
        }

        @Override
        public void onLeader(long term) {
            replica.onLeader(term);
        }

        @Override
        public void onFollower() {
            replica.onFollower();
        }

        @Override
        public long poll() {
            return replica.poll();
        }

        @Override
        public byte[] checkpoint() {
            flush();
            var out = new ByteWriter(checkpointBytes + checkpointBytes / 4);
            open.write(out.putByte(VERSION).putBlob(replica.checkpoint()));
            observations.write(out);
            timeline.write(out);
            checkpointBytes = out.size();
            return out.toBytes();
        }

        @Override
        public void restore(byte[] checkpoint) {
            var in = new ByteReader(checkpoint);
            int version = in.getVersion("a checkpoint with history", VERSION);
            byte[] ofReplica = in.getBlob();
            OpenMinutes restored = OpenMinutes.read(shard, in, version);
            observations.restore(in, version, restored.logTime());
            archive.load();
            archiveLoaded = true;
            writer = null;
            lastMinute = Minute.of(restored.logTime());
            flush();
            synchronized (lock) {
                open = restored;
                timeline = Timeline.read(in, restored.logTime());
            }
            replica.restore(ofReplica);
        }
    }
}
