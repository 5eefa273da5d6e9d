package harborwatch.api.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Kind;
import harborwatch.model.PackedRows;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.shard.CommitListener;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class PromiseWatchTest {
    private final PrometheusRegistry metrics = new PrometheusRegistry();
    private final CommitListener watch = new PromiseWatch(metrics).forReplica(() -> true, Runnable::run);

    @Test
    void aSoundHistoryRaisesNothing() {
        commit(1, 0, 1, Status.TENTATIVE);
        commit(1, 60_000, 2, Status.LIVE);
        commit(2, 69_000, 5, Status.MERGED);
        assertThat(raised()).containsExactly("harborwatch_updates");
    }

    @Test
    void eachBreachIsCounted() {
        commit(2, 0, 1, Status.LIVE);
        commit(2, 5_000, 1, Status.LIVE);
        commit(1, 11_000, 2, Status.MERGED);
        assertThat(raised())
                .contains(
                        "harborwatch_version_regressions", "harborwatch_epoch_regressions", "harborwatch_slow_merges");
    }

    private void commit(long epoch, long logTime, long version, Status status) {
        var rows = new TrackRows();
        rows.setHead(rows.add(7), version, status, Kind.VESSEL, 0);
        ByteBuffer none = ByteBuffer.allocate(0);
        watch.onCommit(new Commit(
                0,
                0,
                LogPosition.START,
                epoch,
                logTime,
                ShardCounters.ZERO,
                PackedRows.of(rows),
                new long[0],
                none,
                none,
                none,
                none,
                none,
                none,
                Commit.VERSION,
                none));
    }

    private List<String> raised() {
        return metrics.scrape().stream()
                .filter(metric ->
                        ((CounterSnapshot) metric).getDataPoints().getFirst().getValue() > 0)
                .map(metric -> metric.getMetadata().getName())
                .toList();
    }
}
