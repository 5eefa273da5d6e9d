package harborwatch.stream.worker;

import static harborwatch.model.ObservationFormat.NO_DEADLINE;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.TrackRows;
import harborwatch.stream.cluster.Directory;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.gateway.Outcome;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.gateway.SenderQueues;
import harborwatch.stream.gateway.Windows;
import harborwatch.stream.message.Message;
import harborwatch.tracking.Step;
import harborwatch.tracking.Tracking;
import harborwatch.tracking.pipeline.Tracker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/**
 * A real router, worker and tracker under simulated time. A step takes time for what the tracker did, in about the measured
 * proportions: for each report, each track that it started, and each track that it holds.
 */
public final class LoadRig {
    /** With few tracks, the worker serves nearly this many rows a second. */
    static final int CAPACITY = 10_000;

    private static final double MS_PER_ROW = 1_000.0 / CAPACITY;
    private static final double ROWS_PER_BIRTH = 6;
    private static final double ROWS_PER_TRACK_SECOND = 0.5;
    private static final long BYTES_PER_ROW = 170;
    private static final long COMMIT_MS = 4;
    /** Ships lie still on the equator, in rows of ten, 330 m apart. Each area is a degree further east. */
    private static final int SPACING_E7 = 30_000;

    private static final int AREA_E7 = 10_000_000;

    private record Event(long atMs, Runnable action) {}

    final SplittableRandom random;
    /** Above 1 for code that is not compiled yet. */
    double slowness = 1;

    /** What a birth costs over the next seconds, in which it is associated and reviewed. */
    double laterRowsPerBirth;

    /** What it costs to show a track for the first time, which is first tried against each neighbour. */
    double rowsPerShowing;

    /** For each row, from its own time until its commit left the worker. */
    final IntArrayList committedAgesMs = new IntArrayList();

    private final LongArrayList appendedTimes = new LongArrayList();
    long upkeepMsPerStep;
    int steps;
    private double owedForBirths;
    private long logStalledUntilMs;
    private final List<Feed> feeds = new ArrayList<>();
    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::atMs));
    private final Deque<Runnable> toWorker = new ArrayDeque<>();
    public final ShardRig shard = new ShardRig((territory, ids) -> timed(new Tracker(territory, ids)));
    private final Router router;
    private long nowMs = shard.nowMs;
    private final SenderQueues gateway;
    private long toldWorkerAtMs;
    private long term = 1;
    private final LongOpenHashSet tracks = new LongOpenHashSet();
    private final LongOpenHashSet shownTracks = new LongOpenHashSet();
    private long chargedUntilMs = nowMs;

    public LoadRig(long seed) {
        this(seed, CAPACITY / 2);
    }

    LoadRig(long seed, int firstWindowRows) {
        gateway = new SenderQueues(
                new Windows(firstWindowRows * BYTES_PER_ROW, () -> slowness, () -> nowMs),
                (task, delayMs) -> events.add(new Event(nowMs + 1 + delayMs, task)));
        random = new SplittableRandom(seed);
        router = new Router(
                1,
                new SoleNodeDirectory(new CellMap(9, 1), 1, () -> new Directory.Leader(1, term)),
                (_, message) -> arrive((Message.ToShard) message),
                () -> nowMs * 1_000_000,
                0);
        shard.replica.onLeader(term);
    }

    /** One sensor that reports its ships in turn, in requests at random moments. It has a sender to itself unless told. */
    public final class Feed {
        final int ships;
        String sensor = "sensor-" + feeds.size();
        public double turnMs = 2_500;
        public long ageMs;
        long deadline = NO_DEADLINE;
        /** What its requests have waited before they are sent. */
        int atSenderMs;

        int longestUploadMs;
        /** That of its first ship, if it gives fixes. */
        public int mmsi;

        public boolean numbersScans = true;
        public boolean heedsThinning;
        /** Whether its gateway may shed it, as it does a sensor that has no usual rate. */
        boolean mayBeShed;

        /** Whether its gateway then asks the worker for the repeats, as a real one does before it refuses. */
        boolean asksWhenShed;

        public long saved;
        /** Of those, how many took over 3 s. */
        long savedLate;

        long patienceMs = Long.MAX_VALUE;
        /** By the worker, when their sender had lost patience. */
        long refusedUnheard;

        public long refusedUnsent;
        public long refusedByWorker;
        long longestWaitMs;
        Outcome lastAnswer = new Outcome(List.of());

        private final int firstArea;
        private final int areas;
        private int sender = feeds.size();
        private long seq;
        private double owedRows;
        private final LongArrayList unansweredSinceMs = new LongArrayList();

        private Feed(int ships, int firstArea, int areas) {
            this.ships = ships;
            this.firstArea = firstArea;
            this.areas = areas;
            seq = random.nextInt(ships);
        }

        public Feed sentBy(Feed other) {
            sender = other.sender;
            return this;
        }

        public Feed at(double rowsPerSecond) {
            turnMs = 1_000 * ships / rowsPerSecond;
            return this;
        }

        public long refused() {
            return refusedUnsent + refusedByWorker;
        }

        long oldestUnansweredMs() {
            return nowMs - unansweredSinceMs.longStream().min().orElse(nowMs);
        }

        /** The tracks on the screen in its areas, for each of its ships. */
        public double shown() {
            TrackRows tracks = shard.replica.snapshot().tracks();
            return (double) IntStream.range(0, tracks.size())
                            .filter(tracks::isOnScreen)
                            .map(row -> (tracks.lonE7(row) + SPACING_E7) / AREA_E7 - firstArea)
                            .filter(area -> area >= 0 && area < areas)
                            .count()
                    / ships;
        }

        Observations send(int rows) {
            Thinning thinning =
                    heedsThinning ? lastAnswer.thinningByShard().getOrDefault(0, Thinning.NONE) : Thinning.NONE;
            var made = new Observations(rows);
            var batch = new Observations(0);
            for (int row = 0; row < rows; row++, seq++) {
                int ship = (int) (seq % ships);
                int place = ship / areas;
                int lonE7 = (firstArea + ship % areas) * AREA_E7 + place % 10 * SPACING_E7;
                long timeMs = nowMs - ageMs - (long) Math.min(100, (rows - 1 - row) * turnMs / ships);
                made.add(sensor, seq, timeMs, (1 + place / 10) * SPACING_E7, lonE7);
                made.errM[row] = 10;
                made.scan[row] = numbersScans && mmsi == 0 ? seq / ships : Observations.NO_SCAN;
                made.identity[row] = mmsi == 0 ? Identity.NONE : Identity.mmsi(mmsi + ship);
                if (!thinning.refuses(made, row, Cells.leafAt(made.latE7[row], lonE7)) || Thinning.isProbe(made, row)) {
                    batch.add(made, row);
                }
            }
            refusedUnsent += rows - batch.size();
            if (batch.size() > 0 && longestUploadMs == 0) {
                submit(batch);
            } else if (batch.size() > 0) {
                events.add(new Event(nowMs + random.nextInt(longestUploadMs), () -> submit(batch)));
            }
            return batch;
        }

        void submit(Observations batch) {
            submit(batch, false);
        }

        void submit(Observations batch, boolean isResent) {
            if (!mayBeShed) {
                submit(batch, isResent, 0, _ -> {});
                return;
            }
            gateway.add(sender, (long) batch.size() * BYTES_PER_ROW, () -> false, turn -> {
                Windows.Pass pass = turn.pass();
                if (pass == null) {
                    shed(batch, nowMs - turn.waitedMs());
                } else {
                    submit(batch, isResent, turn.waitedMs(), pass::onAnswer);
                }
            });
        }

        private void shed(Observations batch, long sentAtMs) {
            refusedUnsent += batch.size();
            var ids = new ObservationIds();
            ids.addRun(sensor, batch.seq[0], batch.size());
            if (asksWhenShed) {
                unansweredSinceMs.add(sentAtMs);
                var _ = router.savedAmong(ids).whenComplete((_, _) -> onAnswer(sentAtMs));
            } else if (nowMs - toldWorkerAtMs >= Windows.TELL_WORKERS_EVERY_MS) {
                toldWorkerAtMs = nowMs;
                var _ = router.savedAmong(ids);
            }
        }

        void submit(Observations batch, boolean isResent, long waitedMs, DoubleConsumer onServedShare) {
            long sentAtMs = nowMs - waitedMs;
            unansweredSinceMs.add(sentAtMs);
            var _ = router.submit(sender, batch, atSenderMs, waitedMs, isResent, deadline, _ -> {})
                    .whenComplete((outcome, failure) -> {
                        int refused = failure == null ? outcome.refusals().size() : batch.size();
                        onServedShare.accept(1 - (double) refused / batch.size());
                        lastAnswer = failure == null ? outcome : lastAnswer;
                        saved += batch.size() - refused;
                        savedLate += nowMs - sentAtMs + atSenderMs > 3_000 ? batch.size() - refused : 0;
                        refusedByWorker += refused;
                        refusedUnheard += nowMs - sentAtMs > patienceMs ? refused : 0;
                        onAnswer(sentAtMs);
                    });
        }

        private void onAnswer(long sentAtMs) {
            unansweredSinceMs.rem(sentAtMs);
            longestWaitMs = Math.max(longestWaitMs, nowMs - sentAtMs);
        }

        private void onMillisecond() {
            owedRows += ships / turnMs;
            if (owedRows >= 1 && random.nextInt(20) == 0) {
                send((int) owedRows);
                owedRows %= 1;
            }
        }
    }

    public Feed feed(int ships, int firstArea, int areas) {
        var feed = new Feed(ships, firstArea, areas);
        feeds.add(feed);
        return feed;
    }

    /** Radars of one sender, each over 100 ships in each of its own areas. */
    public List<Feed> coast(int radars, int firstArea, int areasEach) {
        List<Feed> coast = IntStream.range(0, radars)
                .mapToObj(radar -> feed(100 * areasEach, firstArea + radar * areasEach, areasEach))
                .toList();
        coast.forEach(radar -> radar.sentBy(coast.getFirst()));
        return coast;
    }

    public void resetCounts() {
        committedAgesMs.clear();
        for (Feed feed : feeds) {
            feed.saved = 0;

            feed.refusedUnsent = 0;
            feed.refusedByWorker = 0;
            feed.longestWaitMs = 0;
        }
    }

    public long saved() {
        return feeds.stream().mapToLong(feed -> feed.saved).sum();
    }

    long refused() {
        return feeds.stream().mapToLong(Feed::refused).sum();
    }

    public long longestWaitMs() {
        return feeds.stream().mapToLong(feed -> feed.longestWaitMs).max().orElseThrow();
    }

    /** The worker's clock runs ahead of the rig's while it is busy. */
    public void run(long ms) {
        for (long end = nowMs + ms; nowMs < end; nowMs++) {
            feeds.forEach(Feed::onMillisecond);
            while (!events.isEmpty() && events.element().atMs() <= nowMs) {
                events.remove().action().run();
            }
            router.poll();
            if (nowMs >= shard.nowMs) {
                runWorker();
            }
        }
    }

    void pause(long ms) {
        shard.nowMs = Math.max(shard.nowMs, nowMs) + ms;
    }

    void stallLog(long ms) {
        logStalledUntilMs = nowMs + ms;
    }

    public void takeOverAfter(long ms) {
        shard.commitAppended(term);
        shard.replica.onFollower();
        run(ms);
        shard.replica.onLeader(++term);
    }

    private void arrive(Message.ToShard message) {
        long busyUntilMs = shard.nowMs;
        shard.nowMs = nowMs;
        toWorker.add(shard.replica.onArrival(message));
        shard.nowMs = busyUntilMs;
    }

    private void runWorker() {
        shard.nowMs = nowMs;
        while (!toWorker.isEmpty()) {
            toWorker.remove().run();
        }
        if (nowMs >= logStalledUntilMs && (nowMs % COMMIT_MS == 0 || shard.appended.size() > 1)) {
            shard.commitAppended(term);
            shard.commits.clear();
            appendedTimes.forEach((long time) -> committedAgesMs.add((int) (nowMs - time)));
            appendedTimes.clear();
        }
        shard.sent.forEach(reply -> router.receive((Message.ToRouter) reply));
        shard.sent.clear();
        shard.replica.poll();
    }

    private Tracking timed(Tracking real) {
        return (Tracking) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Tracking.class}, (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    if (result instanceof Step step) {
                        charge(step);
                    }
                    return result;
                });
    }

    private void charge(Step step) {
        steps++;
        appendedTimes.addElements(
                appendedTimes.size(),
                step.observations().rows().time,
                0,
                step.observations().size());
        double rows = step.lineage().size()
                + ROWS_PER_TRACK_SECOND * tracks.size() * Math.min(shard.nowMs - chargedUntilMs, 1_000) / 1e3;
        double due = owedForBirths * -Math.expm1((chargedUntilMs - shard.nowMs) / 3_000.0);
        owedForBirths -= due;
        rows += due;
        chargedUntilMs = shard.nowMs;
        for (int row = 0; row < step.changes().size(); row++) {
            if (step.changes().status(row).isFinal()) {
                tracks.remove(step.changes().id(row));
            } else if (tracks.add(step.changes().id(row))) {
                rows += ROWS_PER_BIRTH;
                owedForBirths += laterRowsPerBirth;
            }
            if (step.changes().isOnScreen(row) && shownTracks.add(step.changes().id(row))) {
                rows += rowsPerShowing;
            }
        }
        shard.nowMs += upkeepMsPerStep + Math.round(rows * MS_PER_ROW * slowness * random.nextDouble(0.7, 1.3));
    }
}
