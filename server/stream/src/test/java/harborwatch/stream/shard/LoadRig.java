package harborwatch.stream.shard;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.ClosedAreas;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import harborwatch.stream.cluster.SoleNodeDirectory;
import harborwatch.stream.gateway.Outcome;
import harborwatch.stream.gateway.Router;
import harborwatch.stream.message.Message;
import harborwatch.tracking.Tracker;
import harborwatch.tracking.Tracking;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A real router and worker under simulated time, with a tracker that only takes time. */
final class LoadRig {
    private static final double MS_PER_ROW = 0.1;
    private static final long COMMIT_MS = 4;

    /** Longitudes on the equator, a degree apart. */
    private static final int[] PLACES =
            IntStream.range(0, 60).map(area -> area * 10_000_000).toArray();

    private record Event(long atMs, Runnable action) {}

    final SplittableRandom random;
    long upkeepMsPerStep;
    private long logStalledUntilMs;

    private final List<Feed> feeds = new ArrayList<>();
    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::atMs));
    private final Deque<Message.ToShard> toWorker = new ArrayDeque<>();
    private final ShardRig shard = new ShardRig((territory, ids) -> slow(new Tracker(territory, ids)));
    private final Router router;
    private long nowMs = shard.nowMs;
    private long term = 1;

    LoadRig(long seed) {
        random = new SplittableRandom(seed);
        router = new Router(
                1,
                new SoleNodeDirectory(new CellMap(9, 1), 1),
                (_, message) -> toWorker.add((Message.ToShard) message),
                () -> nowMs * 1_000_000,
                0);
        shard.replica.onLeader(term);
    }

    /** One sensor, whose requests come at random moments and in random sizes. It has a sender to itself unless told. */
    final class Feed {
        int rowsPerSecond;
        double cost = 1;
        long ageMs;
        int longestUploadMs;
        int firstArea;
        int areas = 1;
        boolean sendsFixes;
        Emergency emergency = Emergency.NONE;
        boolean heedsClosedAreas;
        final long[] offeredByArea = new long[PLACES.length];
        final long[] savedByArea = new long[PLACES.length];
        long saved;
        long refusedUnread;
        long refusedByWorker;
        long longestWaitMs;
        Outcome lastAnswer = new Outcome(List.of());

        private final int id = feeds.size();
        private int sender = id;
        private long seq;
        private double owedRows;

        Feed covering(int first, int count) {
            firstArea = first;
            areas = count;
            return this;
        }

        Feed sentBy(Feed other) {
            sender = other.sender;
            return this;
        }

        long refused() {
            return refusedUnread + refusedByWorker;
        }

        void resetCounts() {
            Arrays.fill(offeredByArea, 0);
            Arrays.fill(savedByArea, 0);
            saved = 0;
            refusedUnread = 0;
            refusedByWorker = 0;
            longestWaitMs = 0;
        }

        Observations send(int rows) {
            var batch = new Observations(0);
            boolean hasCredit = router.hasCredit(sender);
            ClosedAreas closed =
                    heedsClosedAreas ? router.closedAreas(sender).getOrDefault(0, ClosedAreas.NONE) : ClosedAreas.NONE;
            var made = new Observations(rows);
            String sensor = Integer.toString(id);
            for (int row = 0; row < rows; row++) {
                int area = firstArea + (int) (seq % areas);
                made.add(sensor, seq++, nowMs - ageMs, 0, PLACES[area]);
                made.identity[row] = sendsFixes ? Identity.mmsi(240_000_000) : Identity.NONE;
                made.condition[row] = Condition.of(emergency, NavStatus.UNKNOWN, Double.NaN);
                offeredByArea[area]++;
                if (hasCredit && !closed.refuses(made, row, Cells.leafAt(0, PLACES[area]))) {
                    batch.add(made, row);
                }
            }
            refusedUnread += rows - batch.size();
            if (batch.size() == 0) {
                return batch;
            }
            if (longestUploadMs == 0) {
                submit(batch);
            } else {
                events.add(new Event(nowMs + random.nextInt(longestUploadMs), () -> submit(batch)));
            }
            return batch;
        }

        void submit(Observations batch) {
            long sentAtMs = nowMs;
            var _ = router.submit(sender, batch).whenComplete((outcome, failure) -> {
                int refused = failure == null ? outcome.refusals().size() : batch.size();
                lastAnswer = failure == null ? outcome : lastAnswer;
                if (failure == null) {
                    IntStream.range(0, batch.size()).forEach(row -> savedByArea[areaOf(batch, row)]++);
                    outcome.refusals().forEach(refusal -> savedByArea[areaOf(batch, refusal.row())]--);
                }
                saved += batch.size() - refused;
                refusedByWorker += refused;
                longestWaitMs = refused == batch.size() ? longestWaitMs : Math.max(longestWaitMs, nowMs - sentAtMs);
            });
        }

        private void onMillisecond() {
            owedRows += rowsPerSecond / 1000.0;
            if (owedRows >= 1 && random.nextInt(20) == 0) {
                send((int) owedRows);
                owedRows %= 1;
            }
        }
    }

    private static int areaOf(Observations batch, int row) {
        return Arrays.binarySearch(PLACES, batch.lonE7[row]);
    }

    Feed feed(int rowsPerSecond) {
        var feed = new Feed();
        feed.rowsPerSecond = rowsPerSecond;
        feeds.add(feed);
        return feed;
    }

    /** The worker's clock runs ahead of the rig's while it is busy. */
    void run(long ms) {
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

    void takeOverAfter(long ms) {
        shard.commitAppended(term);
        shard.replica.onFollower();
        run(ms);
        shard.replica.onLeader(++term);
    }

    private void runWorker() {
        shard.nowMs = nowMs;
        while (!toWorker.isEmpty()) {
            shard.replica.receive(toWorker.remove());
        }
        if (nowMs >= logStalledUntilMs && (nowMs % COMMIT_MS == 0 || shard.appended.size() > 1)) {
            shard.commitAppended(term);
            shard.commits.clear();
        }
        shard.sent.forEach(reply -> router.receive((Message.ToRouter) reply));
        shard.sent.clear();
        shard.replica.poll();
    }

    private Tracking slow(Tracking real) {
        return (Tracking) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Tracking.class}, (_, method, arguments) -> {
                    if (arguments == null || !(arguments[0] instanceof Observations rows)) {
                        return method.invoke(real, arguments);
                    }
                    double cost = 0;
                    for (int row = 0; row < rows.size(); row++) {
                        cost += feeds.get(Integer.parseInt(rows.sensor[row])).cost;
                    }
                    shard.nowMs += upkeepMsPerStep + Math.round(cost * MS_PER_ROW * random.nextDouble(0.7, 1.3));
                    return null;
                });
    }
}
