package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.ByteReader;
import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.Verdict;
import harborwatch.stream.shard.ShardConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The log that 0.9.0 wrote for seven ships at rest, with a record each second. The first has signalled distress. A supervisor has
 * given the second another identity, ended the third, merged the fourth into the fifth, and the sixth into the seventh, which had
 * fallen silent. So the log has every layout of that release's tracker state.
 */
final class ReleasedRecordsTest {
    private final ShardRig rig = new ShardRig();

    @ParameterizedTest
    @ValueSource(ints = {0, 21, 100, 149, 150})
    void aCasualtyAndCorrectionsOutlastTheUpgradeWheneverItIsInterrupted(int checkpointAt) throws IOException {
        try (InputStream file = Objects.requireNonNull(getClass().getResourceAsStream("/released/records-0.9.0"))) {
            var in = new ByteReader(file.readAllBytes());
            for (int index = 1; in.remaining() > 0; index++) {
                rig.replica.onCommitted(index, 1, ByteBuffer.wrap(in.getBlob()));
                if (index == checkpointAt) {
                    rig.replica.restore(rig.replica.checkpoint());
                }
            }
        }
        assertAllIsKept();

        rig.replica.onLeader(2);
        for (int second = 1; second <= 10; second++) {
            rig.nowMs += 1_000;
            send(second, fixes(second));
        }
        assertAllIsKept();

        long suppressed = tracks().id(onlyRow(row -> tracks().suppressedFor(row) == idOf(3)));
        var undo = new Correction(
                Correction.Action.UNDO, new Correction.Target(suppressed, 0), Correction.Target.NONE, null);
        send(11, undo.toObservation("test", 9, rig.nowMs, latE7(3), 242_000_000));
        for (int second = 12; second <= 15; second++) {
            rig.nowMs += 1_000;
            send(second, fixes(second));
        }
        onlyRow(row -> tracks().isOnScreen(row) && tracks().identity(row) == identityOf(3));
    }

    private void assertAllIsKept() {
        TrackRows rows = tracks();
        assertThat(IntStream.range(0, rows.size()).filter(rows::isOnScreen).mapToObj(rows::id))
                .containsExactlyInAnyOrder(idOf(1), idOf(2), idOf(5), idOf(7));
        int casualty = onlyRow(row -> rows.id(row) == idOf(1));
        assertThat(Condition.emergency(rows.condition(casualty))).isEqualTo(Emergency.DISTRESS);
        int renamed = onlyRow(row -> rows.answersTo(row, identityOf(2)));
        assertThat(rows.identity(renamed)).isEqualTo(Identity.keyOf("mmsi:240002999"));
        assertThat(rows.followsRemoved(onlyRow(row -> rows.suppressedFor(row) == idOf(3))))
                .isTrue();
        assertThat(rows.mergedInto(onlyRow(row -> rows.suppressedFor(row) == idOf(4))))
                .isEqualTo(idOf(5));
        assertThat(rows.followsRemoved(onlyRow(row -> rows.suppressedFor(row) == idOf(6))))
                .isFalse();
    }

    private void send(long request, Observations batch) {
        rig.submit(request, batch);
        assertThat(rig.verdicts(2, request, batch.size())).containsOnly(Verdict.SAVED);
    }

    private Observations fixes(int second) {
        var batch = new Observations();
        for (int ship = 1; ship <= 6; ship++) {
            int row = batch.add("ais", 10_000 + 10L * second + ship, rig.nowMs, latE7(ship), 242_000_000);
            batch.errM[row] = 8;
            batch.speedMps[row] = 0;
            batch.identity[row] = identityOf(ship);
        }
        return batch;
    }

    private TrackRows tracks() {
        return rig.replica.snapshot().tracks();
    }

    private int onlyRow(IntPredicate test) {
        int[] rows = IntStream.range(0, tracks().size()).filter(test).toArray();
        assertThat(rows).hasSize(1);
        return rows[0];
    }

    private static long idOf(int ship) {
        return (long) ship << ShardConfig.SHARD_BITS;
    }

    private static long identityOf(int ship) {
        return Identity.keyOf("mmsi:24000200" + ship);
    }

    private static int latE7(int ship) {
        return 380_000_000 + ship * 20_000;
    }
}
