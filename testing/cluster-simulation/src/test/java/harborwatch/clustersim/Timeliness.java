package harborwatch.clustersim;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import harborwatch.clustersim.CommitRecord.ObservationId;
import harborwatch.model.Lineage;
import harborwatch.model.UpdateFrame;
import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import harborwatch.picture.updates.Cursor;
import harborwatch.picture.updates.UpdateQuery;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/** A prompt reader that stays with one node until it is moved, and notes when it sees each report applied. */
final class Timeliness {
    /** Of the reports that were first sent in a stretch of time. {@code p99Ms} counts those that were saved. */
    record Figures(long sent, long saved, long p99Ms) {
        double savedShare() {
            return (double) saved / sent;
        }
    }

    private static final long NEVER_SEEN_MS = 1_000_000;

    private final SimulatedCluster cluster;
    private final ListMultimap<Integer, Long> advancedAtMs = ArrayListMultimap.create();
    private final Map<ObservationId, Long> seenAtMs = new HashMap<>();
    private Host host;
    private Cursor cursor = new Cursor(true, new TreeMap<>());

    Timeliness(SimulatedCluster cluster, Host host) {
        this.cluster = cluster;
        this.host = host;
        subscribe();
    }

    Figures between(long fromMs, long toMs) {
        List<Map.Entry<ObservationId, Long>> sent = cluster.sensors.sentAtMs().entrySet().stream()
                .filter(report -> report.getValue() >= fromMs && report.getValue() < toMs)
                .toList();
        long[] tookMs = sent.stream()
                .filter(report -> cluster.record.applied.contains(report.getKey()))
                .mapToLong(report ->
                        seenAtMs.getOrDefault(report.getKey(), report.getValue() + NEVER_SEEN_MS) - report.getValue())
                .sorted()
                .toArray();
        return new Figures(sent.size(), tookMs.length, tookMs.length == 0 ? 0 : tookMs[tookMs.length * 99 / 100]);
    }

    /** The longest time for which its cursor has stood still in any shard. */
    long longestSilenceMs(long fromMs) {
        long longestMs = 0;
        for (int shard = 0; shard < cluster.shards; shard++) {
            long lastMs = fromMs;
            for (long atMs : advancedAtMs.get(shard)) {
                longestMs = Math.max(longestMs, atMs - lastMs);
                lastMs = Math.max(lastMs, atMs);
            }
            longestMs = Math.max(longestMs, cluster.scheduler.nowMs() - lastMs);
        }
        return longestMs;
    }

    void moveTo(Host other) {
        host = other;
        subscribe();
    }

    void subscribe() {
        var line = new Line(host);
        host.run(process -> process.picture.subscribe(new UpdateQuery(true, true, new TreeSet<>(), cursor), line));
    }

    private void note(Lineage lineage) {
        for (int entry = 0; entry < lineage.size(); entry++) {
            seenAtMs.put(new ObservationId(lineage.sensor(entry), lineage.seq(entry)), cluster.scheduler.nowMs());
        }
    }

    private void note(Cursor next) {
        next.positions().forEach((shard, position) -> {
            if (!position.equals(cursor.positions().get(shard))) {
                advancedAtMs.put(shard, cluster.scheduler.nowMs());
            }
        });
        cursor = next;
    }

    private final class Line implements Subscriber {
        private final Host to;

        Line(Host to) {
            this.to = to;
        }

        @Override
        public void send(List<byte[]> frames) {
            for (byte[] frame : frames) {
                switch (UpdateFrame.decode(ByteBuffer.wrap(frame, Integer.BYTES, frame.length - Integer.BYTES))) {
                    case UpdateFrame.Cursor line -> note(Cursor.parse(line.text()));
                    case UpdateFrame.Updates updates -> note(updates.lineage());
                }
            }
        }

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public boolean isClosed() {
            return !to.equals(host);
        }

        @Override
        public void end(PictureException reason) {
            cluster.scheduler.after(100, Timeliness.this::subscribe);
        }
    }
}
