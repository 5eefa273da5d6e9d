package harborwatch.feeds.ais;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.feeds.Heard;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

        assertThat(new LinkClock(_ -> null).isFirstBurstGaining(burst)).isTrue();
        assertThat(new LinkClock(_ -> atNoon).isFirstBurstGaining(burst)).isFalse();
    }

    @Test
    void norIsItHeldUntilWhatMayHaveComeInTimeIsLate() {
        List<LinkClock.Arrival> older = burst.stream()
                .map(each -> new LinkClock.Arrival(each.fix(), each.atMs() + 4_000))
                .toList();

        assertThat(new LinkClock(_ -> null).isFirstBurstGaining(older)).isFalse();
    }
}
