package harborwatch.stream.shard;

import harborwatch.model.CellMap;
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
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** A real router and worker under simulated time, with a tracker that only takes time. */
final class LoadRig {
    private static final double MS_PER_ROW = 0.1;
    private static final long COMMIT_MS = 4;

    private record Event(long atMs, Runnable action) {}

    final SplittableRandom random;
    long upkeepMsPerStep;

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

    /** One sender, whose requests come at random moments and in random sizes. */
    final class Feed {
        int rowsPerSecond;
        double cost = 1;
        long ageMs;
        int longestUploadMs;
        long saved;
        long refusedUnread;
        long refusedByWorker;
        long longestWaitMs;
        Outcome lastAnswer = new Outcome(List.of());

        private final int id = feeds.size();
        private long seq;
        private double owedRows;

        long refused() {
            return refusedUnread + refusedByWorker;
        }

        void resetCounts() {
            saved = 0;
            refusedUnread = 0;
            refusedByWorker = 0;
            longestWaitMs = 0;
        }

        Observations send(int rows) {
            var batch = new Observations(0);
            if (!router.hasCredit(id)) {
                refusedUnread += rows;
                return batch;
            }
            String sensor = Integer.toString(id);
            while (batch.size() < rows) {
                batch.add(sensor, seq++, nowMs - ageMs, 0, 0);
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
            var _ = router.submit(id, batch).whenComplete((outcome, failure) -> {
                int refused = failure == null ? outcome.refusals().size() : batch.size();
                lastAnswer = failure == null ? outcome : lastAnswer;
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
        if (nowMs % COMMIT_MS == 0 || shard.appended.size() > 1) {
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
