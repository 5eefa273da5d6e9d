package harborwatch.feeds.ais;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LinkClockTest {
    /** Ten ships sail north at 10 m/s, and 20 s of their reports come in one. */
    private final List<LinkClock.Arrival> burst = IntStream.rangeClosed(1, 20)
            .mapToObj(second -> new LinkClock.Arrival(
                    new AisClock.Fix(1 + second % 10, second, 39 + 10.0 * second / Units.DEGREE_OF_LATITUDE, 23, 10, 0),
                    Heard.NOON + 24_000 + 50L * second))
            .toList();

    @Test
    void aFirstBacklogIsHeldOnlyIfNoShipCanTellItsMinute() {
        var atNoon = new Sighting(Heard.NOON, Degrees.toE7(39), Degrees.toE7(23), 5, 10, 0, Kind.VESSEL, 0, null);

        assertThat(new LinkClock(_ -> null).lacksMinute(burst)).isTrue();
        assertThat(new LinkClock(_ -> atNoon).lacksMinute(burst)).isFalse();
    }

    /** Relays scatter the seconds of a live link. That must not pass for a backlog, and keep its ships off the screen. */
    @ParameterizedTest(name = "a report every {0} ms, up to {1} ms late")
    @CsvSource({
        "20, 1000",
        "20, 15000",
        "20, 60000",
        "300, 3000",
        "300, 15000",
        "300, 60000",
        "1500, 3000",
        "1500, 10000",
        "1500, 60000"
    })
    void aLiveLinkIsSoonLetGo(int everyMs, int scatterMs) {
        var random = new SplittableRandom(1);
        for (int run = 0; run < 200; run++) {
            var clock = new LinkClock(_ -> null);
            var arrivals = new ArrayList<LinkClock.Arrival>();
            long fromMs = Heard.NOON + random.nextLong(Units.MINUTE);
            long atMs = fromMs;
            FirstBacklog.Verdict verdict = FirstBacklog.Verdict.WAIT;
            while (verdict == FirstBacklog.Verdict.WAIT) {
                int second = (int) ((atMs - random.nextLong(scatterMs)) / 1000 % 60);
                arrivals.add(
                        new LinkClock.Arrival(new AisClock.Fix(1 + random.nextInt(200), second, 39, 23, 0, 0), atMs));
                long gapMs = (long) (everyMs * random.nextExponential());
                if (gapMs >= 300 || arrivals.size() % 50 == 0) {
                    verdict = clock.judgeFirst(arrivals, gapMs / 300 * 300);
                }
                assertThat(atMs - fromMs).isLessThan(20_000);
                atMs += gapMs;
            }
            assertThat(verdict).isEqualTo(FirstBacklog.Verdict.DATE);
        }
    }

    /** Its first report is 27 s old, or 87 s, and only a pause tells which. */
    @Test
    void aQuickOneIsHeldUntilItsFirstPause() {
        List<LinkClock.Arrival> older = burst.stream()
                .map(each -> new LinkClock.Arrival(each.fix(), each.atMs() + 4_000))
                .toList();

        assertThat(new LinkClock(_ -> null).judgeFirst(older, 0)).isEqualTo(FirstBacklog.Verdict.WAIT);
        assertThat(new LinkClock(_ -> null).judgeFirst(older, 300)).isEqualTo(FirstBacklog.Verdict.DATE);
    }
}
