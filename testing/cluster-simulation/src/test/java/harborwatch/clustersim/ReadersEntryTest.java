package harborwatch.clustersim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.JsonBytes;
import harborwatch.model.Names;
import harborwatch.model.TrackRows;
import harborwatch.model.UpdateJson;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.Ledger;
import harborwatch.stream.commit.LogPosition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What a node without a copy of a shard is sent, for real workers' records. */
class ReadersEntryTest {
    private long wholeBytes;
    private long sentBytes;

    @Test
    void readersLearnTheSameFromUnderHalfOfTheBytes() {
        var cluster = new SimulatedCluster(1, 3, 4, 400);
        cluster.onCommit = cluster.onCommit.andThen(this::compare);

        assertThat(cluster.run().handoffs()).isPositive();
        assertThat(sentBytes).isLessThan(wholeBytes / 2);
    }

    private void compare(Commit whole) {
        ByteBuffer entry = whole.entryForReaders();
        wholeBytes += whole.entry().remaining();
        sentBytes += entry.remaining();
        long index = whole.position().index();
        Commit sent =
                Commit.accept(whole.shard(), new LogPosition(index - 1, whole.previous()), index, whole.epoch(), entry);

        assertThat(asRead(Objects.requireNonNull(sent))).isEqualTo(asRead(whole));
    }

    private static List<Object> asRead(Commit commit) {
        var json = new JsonBytes();
        TrackRows rows = commit.rows().unpackInto(new TrackRows());
        UpdateJson.writeLines(json, rows, commit.lineage(), commit.shard(), commit.epoch(), Names.NONE);
        Ledger ledger = commit.ledgerWithoutIds();
        return Arrays.asList(
                new String(json.take(), UTF_8),
                commit.position(),
                commit.logTime(),
                commit.dependencies().toString(),
                Arrays.toString(commit.released()),
                commit.arrivals(),
                ledger.received().toString(),
                ledger.ownership(),
                commit.released().length == 0 ? 0 : ledger.transfers().size());
    }
}
