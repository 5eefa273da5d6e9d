package harborwatch.stream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrowdingTest {
    private long nowMs;
    private double stretch = 1;
    private int tasks;
    private final Crowding crowding = new Crowding(
            () -> {
                tasks++;
                return stretch;
            },
            Runnable::run,
            () -> nowMs);

    @Test
    void aShortageIsKnownWithinHalfASecondAndThenCostsAboutATaskASecond() {
        assertThat(askFor(1_000)).isEqualTo(1);
        stretch = 5;
        assertThat(askFor(600)).isGreaterThan(3);

        tasks = 0;
        assertThat(askFor(10_000)).isBetween(4.9, 5.0);
        assertThat(tasks).isLessThan(15);
    }

    @Test
    void oneTaskThatMetAPauseIsSoonForgotten() {
        stretch = 100;
        assertThat(askFor(1)).isLessThan(3);
        stretch = 1;
        assertThat(askFor(1_200)).isLessThan(1.3);
    }

    @Test
    void anOldShortageDoesNotCount() {
        stretch = 5;
        askFor(5_000);
        stretch = 1;
        nowMs += 10_000;

        assertThat(askFor(1)).isEqualTo(1);
    }

    private double askFor(long ms) {
        double last = 0;
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
            last = crowding.getAsDouble();
        }
        return last;
    }
}
