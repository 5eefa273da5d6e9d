package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Upkeep that never ends, as on a core that is far too slow for its tracks. */
class UpkeepTimeTest {
    private long nowMs;

    @Test
    void overdueReviewsGetMoreTimeButMakeNoStepLong() {
        var time = UpkeepTime.forReviews(() -> nowMs);

        assertThat(spend(time.beginNow())).isEqualTo(100);
        for (int step = 0; step < 50; step++) {
            assertThat(spend(time.beginNow())).isBetween(150L, 310L);
        }
    }

    @Test
    void showingGetsItsTimeHoweverLongTheRowsTookAndNoMore() {
        var time = UpkeepTime.forShowing(() -> nowMs);

        for (int step = 0; step < 10; step++) {
            BooleanSupplier hasTime = time.beginWhenAsked();
            nowMs += 400;
            assertThat(spend(hasTime)).isBetween(100L, 110L);
        }
    }

    private long spend(BooleanSupplier hasTime) {
        long fromMs = nowMs;
        while (hasTime.getAsBoolean() && nowMs < fromMs + 10_000) {
            nowMs++;
        }
        return nowMs - fromMs;
    }
}
