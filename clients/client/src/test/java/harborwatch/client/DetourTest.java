package harborwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class DetourTest {
    @Test
    void isKeptWhileItIsFarQuicker() {
        assertThat(shareOfDetours(_ -> 900, 60)).isGreaterThan(0.9);
    }

    @Test
    void isOnlyTriedNowAndThenIfTheWorkerItselfIsSlow() {
        assertThat(shareOfDetours(_ -> 900, 920)).isBetween(0.01, 0.06);
    }

    @Test
    void isNotTakenForATakeover() {
        assertThat(shareOfDetours(now -> now % 10_000 < 1_200 ? 900 : 40, 60)).isZero();
    }

    @Test
    void isTriedWithOneRequestAtATime() {
        var detour = new Detour();
        detour.onAnswer(false, 900, 0);
        detour.onAnswer(false, 900, 1_600);

        assertThat(detour.isTaken(1_600)).isTrue();
        assertThat(detour.isTaken(1_610)).isFalse();
    }

    private static double shareOfDetours(LongUnaryOperator directMsAt, long detourMs) {
        var detour = new Detour();
        int taken = 0;
        for (long now = 0; now < 100_000; now += 100) {
            boolean isTaken = detour.isTaken(now);
            detour.onAnswer(isTaken, isTaken ? detourMs : directMsAt.applyAsLong(now), now);
            taken += isTaken ? 1 : 0;
        }
        return taken / 1_000.0;
    }
}
