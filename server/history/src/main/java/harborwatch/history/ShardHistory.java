package harborwatch.history;

import harborwatch.history.archive.Inventory;
import harborwatch.history.archive.Settled;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Origin;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Holdings;
import harborwatch.history.observations.ObservationLayout;
import harborwatch.history.observations.ObservationStore;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Levels;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.commit.Backlog;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Summary;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.log.LogMachine;
import harborwatch.stream.segment.SegmentPart;
import harborwatch.stream.shard.CommitListener;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records one replica's history: commits go into open minutes, and the replica's thread puts those into the store in order
 * as the watermark passes them. Readers on other threads hold {@link #lock} for one track at a time.
 */
public final class ShardHistory implements CommitListener {
    /** From level 4, the open minutes are followed by the commits that they have yet to take. */
    private static final int VERSION = 7;

    private static final int VERSION_WITHOUT_COMMITS = 6;
    /** Writing a minute is spread over this much log time. */
    private static final long WRITING_MS = 10_000;

    private static final long NO_LOSS = Long.MAX_VALUE;

    /** What is known elsewhere of the logs that a shard had before this one. */
    interface EarlierLogs {
        EarlierLogs NONE = (own, _) -> own;

        /** Given the gaps that the log itself knows of, and when it began. */
        Gaps amend(Gaps own, long beganAt);
    }

    final Object lock = new Object();
    final StoredMinutes stored;
    final ObservationStore observations;

    final int shard;
    private final Function<Timeline, Budget.Cuts> budget;
    private final EarlierLogs earlierLogs;
    private final ClusterLevel level;
    private final Executor background;
    private volatile Recording recording;
    private volatile Origin origin = Origin.NONE;
    private Timeline timeline = new Timeline(0);
    private volatile long lastMinuteLeft;
    private volatile long newestSequence;
    private volatile long newestLogTime;
    private long lastMinute;
    private @Nullable MinuteWriter writer;
    private long writingFrom;
    private boolean isLoaded;
    private long lostAfter = NO_LOSS;
    /** The earliest log time that this log has had. */
    private volatile long beganAt = Long.MAX_VALUE;

    private volatile boolean isWorker;
    private volatile @Nullable Inventory inventory;
    private volatile Settled settled = Settled.NOTHING;

    /** A worker's, with no standbys and no other thread. {@link History#open} makes one that also answers questions. */
    public ShardHistory(int shard, KeyValueStore store, ToIntFunction<Timeline> oldestEraToKeep) {
        this(
                shard,
                store,
                timeline -> new Budget.Cuts(
                        new Budget.Cut(oldestEraToKeep.applyAsInt(timeline), List.of(), Long.MAX_VALUE),
                        Optional.empty()),
                EarlierLogs.NONE,
                ClusterLevel.unsaved(Levels.OWN),
                Runnable::run);
        recording.lead(_ -> {});
    }

    ShardHistory(
            int shard,
            KeyValueStore store,
            Function<Timeline, Budget.Cuts> budget,
            EarlierLogs earlierLogs,
            ClusterLevel level,
            Executor background) {
        this.level = level;
        this.earlierLogs = earlierLogs;
        this.background = background;
        this.budget = budget;
        observations = new ObservationStore(store);
        this.shard = shard;
        stored = new StoredMinutes(store);
        recording = new Recording(new OpenMinutes(shard), lock, background);
    }

    /** The machine for the shard's log: {@code replica}, with this history added to its checkpoints. */
    public LogMachine around(LogMachine replica, Consumer<Summary> standbys) {
        return new Machine(replica, standbys);
    }

    @Override
    public void onLoss(long afterLogTime) {
        lostAfter = Math.min(lostAfter, afterLogTime);
    }

    @Override
    public void onCommit(Commit commit) {
        if (lostAfter != NO_LOSS) {
            var unknown = new Period(lostAfter + 1, commit.logTime() - 1);
            origin = new Origin(origin.gaps().and(Gaps.outage(unknown)), origin.asOf());
            lostAfter = NO_LOSS;
        }
        newestLogTime = commit.logTime();
        if (commit.logTime() < beganAt) {
            beganAt = commit.logTime();
        }
        if (!isLoaded) {
            stored.load();
            isLoaded = true;
        }
        if (commit.logTime() < timeline.logTime()) {
            writeAllMinutes();
        } else if (timeline.logTime() > 0 && commit.logTime() - timeline.logTime() > Gaps.SHORTEST_STALL_MS) {
            List<Period> unrun = new Period(timeline.logTime() + 1, commit.logTime() - 1).without(timeline.timesRun());
            origin = origin.withStalls(Stream.concat(origin.gaps().stalls().stream(), unrun.stream())
                    .toList());
        }
        endStallAt(commit.logTime());
        newestSequence = commit.position().sequence();
        timeline.advanceTo(commit.logTime());
        observations.advanceTo(timeline);
        if (commit.isOld()) {
            observations.noteUnkept(commit.logTime());
        } else if (commit.observations().hasRemaining()) {
            SegmentPart part = SegmentPart.read(commit.observations());
            observations.add(part, commit);
            if (part.restored().hasRemaining()) {
                RestoredPart.apply(part.restored(), timeline, this);
            }
        }
        observations.carryOnWriting();
        lastMinuteLeft = timeline.lastMinuteLeft();
        recording.add(commit);
        writeFinalMinutes(commit.logTime());
        if (Minute.of(commit.logTime()) != lastMinute) {
            lastMinute = Minute.of(commit.logTime());
            Budget.Cuts cuts = budget.apply(timeline);
            drop(cuts.forced(), Settled.ALL);
            cuts.onceArchived().ifPresent(cut -> {
                drop(cut, settled);
                inventory = takeInventory(cut);
            });
        }
    }

    /** One that time has come into was dated by a fast clock. Or else this clock is slow, and its correction notes the rest again. */
    private void endStallAt(long logTime) {
        List<Period> stalls = origin.gaps().stalls();
        if (logTime < Period.after(stalls)) {
            var reached = new Period(logTime, logTime + Gaps.SHORTEST_STALL_MS);
            origin = origin.withStalls(stalls.stream()
                    .map(stall -> stall.overlaps(reached) ? new Period(stall.from(), logTime - 1) : stall)
                    .toList());
        }
    }

    /** Renewed once a minute, if the node has an archive. */
    @Nullable
    Inventory inventory() {
        return inventory;
    }

    boolean isWorker() {
        return isWorker;
    }

    void settle(Settled inArchive) {
        settled = inArchive;
    }

    private Inventory takeInventory(Budget.Cut due) {
        long firstUnstored = recording.open.all().stream()
                .mapToLong(minute -> minute.number)
                .reduce(OpenMinutes.lastFinalAt(timeline.logTime()) + 1, Math::min);
        return new Inventory(
                timeline.logTime(),
                timeline.runningMs(),
                timeline.stepsBack(),
                origin(),
                List.of(
                        ObservationLayout.stockOf(observations, due.oldestTime(), due.observationsAgeMs(), timeline),
                        TrailLayout.stockOf(stored, due, timeline, firstUnstored)));
    }

    private void drop(Budget.Cut cut, Settled mayGo) {
        cut.erasAhead().stream()
                .filter(era -> stored.firstUnsettledEra(era, era + 1, mayGo) > era)
                .forEach(era -> stored.dropEraAhead(era, timeline.logTime()));
        int endEra = Math.min(cut.oldestEra(), Keys.eraOfMinute(Minute.of(mayGo.trailsThrough())));
        stored.dropErasBefore(stored.firstUnsettledEra(0, endEra, mayGo));
        stored.forgetHorizonJustAfter(lastMinute);
        observations.expire(cut.oldestTime(), cut.observationsAgeMs(), mayGo.items(), timeline);
    }

    /** What a reader starts from. Minutes before the first of these are in the store. */
    record View(long logTime, List<Minute> minutes, long lastMinuteLeft, long lastRestoredMinute, Object lock) {
        /** With no open minutes. */
        static View endingWith(long minute) {
            return new View((minute + 1) * Minute.LENGTH_MS, List.of(), 0, 0, new Object());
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

        long lastStoredMinute() {
            return Math.max(
                    Math.max(lastMinuteLeft, lastRestoredMinute),
                    (minutes.isEmpty() ? Minute.of(logTime) : minutes.getFirst().number) - 1);
        }
    }

    View viewFrom(long sequence) {
        Recording current = recording;
        if (!current.awaits(sequence)) {
            throw new IllegalStateException("this replica of shard " + shard + " is behind");
        }
        synchronized (lock) {
            current.flush();
            return new View(
                    current.open.logTime(), current.open.all(), lastMinuteLeft, stored.lastRestoredMinute(), lock);
        }
    }

    /** What is missing here without having expired. */
    Gaps gaps() {
        Gaps own = origin.gaps().and(Gaps.inObservations(observations.unkept()));
        return beganAt == Long.MAX_VALUE ? own : earlierLogs.amend(own, beganAt);
    }

    long logTime() {
        return newestLogTime;
    }

    /** {@link Long#MAX_VALUE} until it has a commit. */
    long beganAt() {
        return beganAt;
    }

    Origin origin() {
        return new Origin(gaps(), origin.asOf());
    }

    /** The stalls that may have held up what these minutes recorded. */
    static List<Period> stallsNear(Origin origin, long firstMinute, long lastMinute) {
        var near = new Period(firstMinute * Minute.LENGTH_MS, OpenMinutes.finalAt(lastMinute));
        return origin.gaps().stalls().stream().filter(near::overlaps).toList();
    }

    /** The cluster that showed a restored track is gone, so the track ended with its backup. */
    static Optional<Phase> endOfRestoredTracks(Origin origin) {
        return Optional.of(origin.asOf()).filter(asOf -> asOf > 0).map(Phase::endAfterBackup);
    }

    /** Releases before 0.7.0 kept no time of a restored backup, so its newest update on any shard stands for that. Else 0. */
    long newestUndatedTime() {
        if (endOfRestoredTracks(origin).isPresent()) {
            return 0;
        }
        long minute = stored.lastRestoredMinute();
        return stored.blocksIn(minute, Bbox.WORLD)
                .longStream()
                .filter(StoredMinutes::isRestored)
                .flatMap(block -> stored.block(minute, block, _ -> true).stream()
                        .mapToLong(chunk -> chunk.last().time(0)))
                .max()
                .orElse(0);
    }

    void onRestored(Origin backup) {
        origin = backup.restoredAt(timeline.logTime());
    }

    /** Of the newest commit whose observations are here, or may be in a moment. */
    long sequence() {
        return newestSequence;
    }

    /** Before time steps back. A minute that comes round again is then written beside what it had. */
    private void writeAllMinutes() {
        synchronized (lock) {
            recording.flush();
            recording.open.closeThrough(Long.MAX_VALUE);
        }
        writeFinalMinutes(Long.MAX_VALUE);
    }

    private void writeFinalMinutes(long logTime) {
        OpenMinutes open = recording.open;
        for (Minute minute = open.oldestIfClosed(); minute != null; minute = open.oldestIfClosed()) {
            if (writer == null) {
                writer = stored.writerFor(minute, timeline.stepsBack());
                // A standby begins some seconds late. After a longer wait, it is all written at once.
                long finalAt = OpenMinutes.finalAt(minute.number);
                writingFrom = logTime - finalAt < WRITING_MS ? logTime : finalAt;
            }
            if (!writer.writeUpTo((logTime - writingFrom) / (double) WRITING_MS)) {
                return;
            }
            if (minute.rows().size() > 0) {
                stored.onWritten(minute.number, timeline.stepsBack(), writer.bytesWritten());
            }
            writer = null;
            open.removeOldest();
        }
    }

    private final class Machine implements LogMachine {
        private final LogMachine replica;
        private final Consumer<Summary> standbys;

        Machine(LogMachine replica, Consumer<Summary> standbys) {
            this.standbys = standbys;
            this.replica = replica;
        }

        @Override
        public void onCommitted(long index, long term, ByteBuffer entry) {
            replica.onCommitted(index, term, entry);
        }

        @Override
        public void onLeader(long term) {
            recording.lead(standbys);
            isWorker = true;
            replica.onLeader(term);
        }

        @Override
        public void onFollower() {
            recording.follow();
            isWorker = false;
            replica.onFollower();
        }

        @Override
        public long poll() {
            return replica.poll();
        }

        @Override
        public byte[] checkpoint() {
            return ByteWriter.bytesOf(capture());
        }

        @Override
        public Consumer<ByteWriter> capture() {
            Consumer<ByteWriter> ofReplica = replica.capture();
            boolean withCommits = level.get() >= Levels.FOURTH;
            Consumer<ByteWriter> ofHistory = recording.capture(withCommits).andThen(observations.capture());
            byte[] ofTimeline = ByteWriter.bytesOf(timeline::write);
            Origin restoredFrom = origin;
            return out -> {
                int section = out.putByte(withCommits ? VERSION : VERSION_WITHOUT_COMMITS)
                        .beginSection();
                ofReplica.accept(out);
                out.endSection(section);
                ofHistory.accept(out);
                out.putBytes(ofTimeline, ofTimeline.length);
                restoredFrom.write(out);
            };
        }

        @Override
        public void restore(byte[] checkpoint) {
            var saved = new ByteReader(checkpoint);
            int version = saved.getVersion("a checkpoint with history", VERSION);
            ByteReader in =
                    version < VERSION_WITHOUT_COMMITS ? OldFormats.checkpoint(version, saved, observations) : saved;
            byte[] ofReplica = new byte[in.getInt()];
            in.getBytes(ofReplica, ofReplica.length);
            OpenMinutes restored = OpenMinutes.read(shard, in);
            List<Commit> unrecorded =
                    version == VERSION ? Backlog.readCaptured(new ByteReader(in.take(in.getInt()))) : List.of();
            long logTime = unrecorded.isEmpty()
                    ? restored.logTime()
                    : unrecorded.getLast().logTime();
            Holdings held = Holdings.read(in);
            timeline = Timeline.read(in, logTime);
            newestLogTime = timeline.logTime();
            beganAt = timeline.logTime() == 0 ? Long.MAX_VALUE : timeline.lowestSince(0);
            Origin noted = Origin.read(in);
            origin = noted.withStalls(timeline.trueStalls(noted.gaps().stalls()));
            endStallAt(timeline.logTime());
            stored.load();
            isLoaded = true;
            // After the minutes, since this can mark the store as damaged, which ends all reading.
            observations.restore(held, timeline);
            writer = null;
            lastMinute = Minute.of(logTime);
            lastMinuteLeft = timeline.lastMinuteLeft();
            recording = new Recording(restored, lock, background);
            recording.resume(unrecorded);
            replica.restore(ofReplica);
        }
    }
}
