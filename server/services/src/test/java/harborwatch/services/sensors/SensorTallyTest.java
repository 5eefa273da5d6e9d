package harborwatch.services.sensors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import harborwatch.tracking.SensorEstimate;
import java.util.List;
import org.junit.jupiter.api.Test;

class SensorTallyTest {
    private static final long START = 1_799_100_000_000L;

    @Test
    void theTalliesOfSeveralNodesAddUpAndFadeInSilence() {
        var first = new SensorTally();
        var second = new SensorTally();
        long now = START;
        for (; now < START + 100_000; now += 100) {
            first.onReports(30, 30 * 100, false, now);
            second.onReports(10, 10 * 500, false, now);
        }
        second.onRefused(1, Verdict.LATE, "newer", now);
        first.onRefused(1, Verdict.LATE, "older", now - 1);

        var sum = new SensorTally();
        for (SensorTally tally : List.of(second, first)) {
            var out = new ByteWriter();
            tally.write(out);
            sum.add(new ByteReader(out.view()));
        }

        SensorHealth.Traffic traffic = sum.traffic(now);
        assertThat(traffic.rate()).isCloseTo(400, within(5.0));
        assertThat(traffic.latenessMs()).isEqualTo(200);
        assertThat(traffic.received()).isEqualTo(40_000);
        assertThat(traffic.refused()).containsEntry("late", 2L).containsEntry("invalid", 0L);
        assertThat(traffic.lastRefusal()).isEqualTo("newer");
        assertThat(sum.traffic(now + 120_000).rate()).isZero();
        assertThat(sum.traffic(now + 120_000).silentMs()).isEqualTo(120_100);
    }

    @Test
    void workersEstimatesAreWeightedAndUnknownOnesLeftOut() {
        var health = SensorHealth.of(
                "radar",
                new SensorTally().traffic(START),
                List.of(
                        new SensorEstimate("radar", 3, 100, Float.NaN, Float.NaN),
                        new SensorEstimate("radar", 1, 200, 40, Float.NaN)));
        assertThat(health.clockOffsetMs()).isEqualTo(125);
        assertThat(health.rangeBiasM()).isEqualTo(40);
        assertThat(health.bearingBiasDeg()).isNull();
    }
}
