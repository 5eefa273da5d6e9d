package harborwatch.services.sensors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SensorHabitsTest {
    @Test
    void silenceIsJudgedByEachSensorsOwnRhythm() {
        assertThat(faults(heardEvery(5_000, 100), 20_000, 0, 0.1)).containsExactly("silent");
        assertThat(faults(heardEvery(180_000, 100), 400_000, 0, 0.1)).isEmpty();
        assertThat(faults(heardEvery(180_000, 100), 600_000, 0, 0.1)).containsExactly("silent");
    }

    @Test
    void aFewSecondsOfSteadyReportsAreARhythmButOneFlushIsNot() {
        var steady = new SensorTally();
        var flush = new SensorTally();
        for (int report = 0; report < 12; report++) {
            steady.onReports(1, 0, false, 1_000 + 1_000 * report);
            flush.onReports(1, 0, false, 1_000 + 100 * report);
        }

        assertThat(SensorHabits.first(7_000)
                        .after(12_000, steady.traffic(12_000).bursts(), null, null)
                        .silenceMs())
                .isEqualTo(15_000);
        assertThat(SensorHabits.first(1_000)
                        .after(2_100, flush.traffic(12_000).bursts(), null, null)
                        .silenceMs())
                .isEqualTo(600_000);
    }

    @Test
    void anOutageDoesNotBecomeAHabit() {
        SensorHabits before = heardEvery(5_000, 100);

        assertThat(before.after(before.lastHeard() + 86_400_000, 0, null, null).silenceMs())
                .isEqualTo(15_000);
    }

    @ParameterizedTest
    @CsvSource({"5000, 2", "5000, 12", "5000, 100", "20000, 5", "180000, 4"})
    void norDoOutagesThatKeepComing(long gapMs, int gapsBetween) {
        var random = new Random(gapMs + gapsBetween);
        SensorHabits habits = heardEvery(gapMs, 10);
        for (int outage = 0; outage < 200; outage++) {
            habits = habits.after(habits.lastHeard() + gapMs * random.nextInt(3, 60), 0, null, null);
            for (int gap = 0; gap < gapsBetween; gap++) {
                habits = habits.after(habits.lastHeard() + gapMs, 0, null, null);
            }
            assertThat(faults(habits, 3 * gapMs + 1_000, 0, 0.1)).containsExactly("silent");
        }
    }

    @Test
    void aReceiverThatIsLeftWithAFewShipsAtAnchorIsSoonKnownForQuiet() {
        for (long[] gapsMs : new long[][] {{180_000}, {10_000, 170_000}, {15_000, 20_000, 145_000}}) {
            SensorHabits habits = heardEvery(5_000, 100);
            for (int gap = 0; gap < 8 * gapsMs.length; gap++) {
                habits = habits.after(habits.lastHeard() + gapsMs[gap % gapsMs.length], 0, null, null);
            }
            assertThat(faults(habits, 200_000, 0, 0.1)).isEmpty();
        }
    }

    @Test
    void aReceiverThatHearsShipsAtRandomIsSeldomFlagged() {
        var random = new Random(1);
        SensorHabits habits = heardEvery(5_000, 100);
        int flagged = 0;
        for (int gap = 0; gap < 5_000; gap++) {
            long gapMs = 5_000 + (long) (60_000 * random.nextExponential());
            flagged += gap > 20 && gapMs > habits.silenceMs() ? 1 : 0;
            habits = habits.after(habits.lastHeard() + gapMs, 0, null, null);
        }
        assertThat(flagged).isLessThan(10);
    }

    @Test
    void aDelayAndAKnockAreFaultsOnceTheUsualBiasIsKnown() {
        SensorHabits restarted = SensorHabits.decode(heardEvery(5_000, 100).encode());

        assertThat(faults(restarted, 0, 12_000, 0.8)).containsExactly("delayed", "bias_changed");
        assertThat(faults(restarted, 0, 500, 0.2)).isEmpty();
        assertThat(faults(heardEvery(5_000, 10), 0, 500, 0.8)).isEmpty();
    }

    private static SensorHabits heardEvery(long gapMs, int times) {
        SensorHabits habits = SensorHabits.first(1_000);
        for (int time = 0; time < times; time++) {
            habits = habits.after(habits.lastHeard() + gapMs, 0, 3.0, 0.1);
        }
        return habits;
    }

    private static List<String> faults(SensorHabits habits, long silentMs, long latenessMs, double bearingBiasDeg) {
        var traffic = new SensorHealth.Traffic(1, latenessMs, habits.lastHeard(), silentMs, 1, 1, Map.of(), null, null);
        return habits.faults(new SensorHealth("radar", traffic, null, 3.0, bearingBiasDeg));
    }
}
