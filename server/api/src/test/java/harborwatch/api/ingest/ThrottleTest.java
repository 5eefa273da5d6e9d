package harborwatch.api.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private final Throttle throttle = new Throttle(0);
    private long now = 60_000;
    private int floodAdmitted;
    private int modestAdmitted;

    @Test
    void aPauseATakeoverAndQuickSheddingRefuseNothing() {
        runOneSecond();
        throttle.onLag(5_000, now);
        throttle.onLag(0, now);
        throttle.onAnswer(1_900, 0, now);
        throttle.onAnswer(1_100, 0.9, now);
        runOneSecond();
        assertThat(floodAdmitted).isEqualTo(200);
    }

    @Test
    void aColdStartRefusesNothing() {
        now = 0;
        runOneSecond();
        runOneSecond();
        throttle.onAnswer(2_000, 0.9, now);
        runOneSecond();
        assertThat(floodAdmitted).isEqualTo(200);
    }

    @Test
    void slowSheddingCutsTheFloodOnceSparesALargerButRarerRequestAndWearsOff() {
        IntStream.range(0, 3).forEach(second -> runOneSecond());
        IntStream.range(0, 30).forEach(answer -> throttle.onAnswer(2_000, 0.8, now));
        runOneSecond();
        runOneSecond();
        assertThat(floodAdmitted).isBetween(50, 100);
        assertThat(modestAdmitted).isEqualTo(2);
        IntStream.range(0, 5).forEach(second -> runOneSecond());
        assertThat(floodAdmitted).isEqualTo(200);
    }

    @Test
    void aLoopThatStaysBehindKeepsCutting() {
        for (int second = 0; second < 5; second++) {
            runOneSecond();
            throttle.onLag(400, now);
        }
        runOneSecond();
        assertThat(floodAdmitted).isLessThan(170);
        assertThat(modestAdmitted).isEqualTo(2);
    }

    @Test
    void aFloodThatIsCutBelowAModestSendersRateDoesNotTakeItAlong() {
        for (int second = 0; second < 10; second++) {
            runOneSecond();
            runOneSecond();
            throttle.onAnswer(1_600, 0.9, now);
        }
        runOneSecond();
        assertThat(floodAdmitted).isLessThan(5);
        assertThat(modestAdmitted).isEqualTo(2);
    }

    @Test
    void equallyLoudSendersAreAllCut() {
        IntStream.range(0, 100).forEach(sender -> throttle.admits(sender, 1_000_000, now));
        throttle.onAnswer(2_000, 0.9, now);
        assertThat(IntStream.range(0, 100)).noneMatch(sender -> throttle.admits(sender, 1_000_000, now));
    }

    private void runOneSecond() {
        floodAdmitted = 0;
        modestAdmitted = 0;
        for (long end = now + 1_000; now < end; now += 5) {
            floodAdmitted += throttle.admits(1, 70_000, now) ? 1 : 0;
            modestAdmitted += now % 500 == 0 && throttle.admits(2, 300_000, now) ? 1 : 0;
        }
    }
}
