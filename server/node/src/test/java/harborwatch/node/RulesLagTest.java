package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RulesLagTest {
    private final RulesLag lag = new RulesLag();

    @Test
    void aNodeThatLacksRulesForLongStandsAsideUntilItHasThem() {
        lag.review(5, 6, 0);
        lag.review(5, 9, 31_000);
        assertThat(lag.isLong()).isTrue();

        lag.review(9, 9, 32_000);
        assertThat(lag.isLong()).isFalse();
    }

    @Test
    void oneThatIsAlwaysJustBehindDoesNot() {
        for (long second = 0; second < 100; second++) {
            lag.review(second, second + 3, 1_000 * second);
            assertThat(lag.isLong()).isFalse();
        }
    }

    @Test
    void norDoesOneThatLacksWhatNoLivingNodeHas() {
        lag.review(5, 6, 0);
        lag.review(5, 5, 31_000);

        assertThat(lag.isLong()).isFalse();
    }
}
