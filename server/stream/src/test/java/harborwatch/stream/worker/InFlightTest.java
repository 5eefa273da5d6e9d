package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InFlightTest {
    private static final long TERM = 5;

    @Test
    void aFarLogGetsARecordOnEveryBeatAndNoReportTwice() {
        var rig = new ShardRig();
        rig.replica.onLeader(TERM);
        var underWay = new ArrayDeque<Map.Entry<Integer, ByteBuffer>>();
        long index = 0;

        for (int beat = 0; beat < 220; beat++) {
            if (beat < 200) {
                rig.submit(beat, rig.reports("radar", beat / 2, 1, beat % 2 * 25L));
            }
            rig.tick();
            if (beat > 120 && beat < 200) {
                assertThat(rig.appended).as("beat %d", beat).hasSize(1);
            }
            while (!rig.appended.isEmpty()) {
                underWay.add(Map.entry(beat + 6, rig.appended.remove()));
            }
            while (!underWay.isEmpty() && underWay.element().getKey() <= beat) {
                rig.replica.onCommitted(index++, TERM, underWay.remove().getValue());
            }
        }

        assertThat(rig.appliedObservations()).isEqualTo(100);
    }

    @Test
    void oneQuickCommitShowsThatALogIsNear() {
        var inFlight = new InFlight(25);
        inFlight.onCommit(150, 0);
        inFlight.onCommit(150, 2_000);
        assertThat(inFlight.most()).isEqualTo(10);

        inFlight.onCommit(5, 2_100);

        assertThat(inFlight.most()).isOne();
    }
}
