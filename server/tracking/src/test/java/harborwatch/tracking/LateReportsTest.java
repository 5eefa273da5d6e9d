package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.testing.KnownBug;
import harborwatch.tracking.geometry.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LateReportsTest {
    private static final int CORNER_S = 52;

    private Desk desk = new Desk();
    private final Random random = new Random(16);
    private DoubleUnaryOperator east = second -> 8 * Math.min(second, CORNER_S);
    private DoubleUnaryOperator north = second -> 8 * Math.max(second - CORNER_S, 0);

    enum Order {
        OLDEST_FIRST,
        NEWEST_FIRST,
        MIXED,
        ALL_AT_ONCE
    }

    static Stream<Arguments> flushes() {
        return Stream.of(Order.values())
                .flatMap(order -> Stream.of(Arguments.of(order, true), Arguments.of(order, false)));
    }

    @ParameterizedTest
    @MethodSource("flushes")
    void aTurnInASilenceReachesTheTrail(Order order, boolean named) {
        desk.play(0, 41, second -> reportEveryOther(second, named));
        desk.play(41, 62, _ -> {});
        desk.play(62, 66, second -> reportEveryOther(second, named));
        flush(order, 42, 62, named, 66);
        desk.play(69, 85, second -> reportEveryOther(second, named));

        assertThat(desk.liveRows()).hasSize(1);
        var trail = desk.revisedTrails.getOrDefault(
                desk.picture.rows().id(desk.liveRows().getFirst()), Collections.emptyNavigableMap());
        assertFollowsTheCourse(trail, 45, 59);
        desk.assertAllApplied();
    }

    @ParameterizedTest
    @MethodSource("flushes")
    void anObjectThatOnlyALateFeedSawGetsATrailAndIsNeverLive(Order order, boolean named) {
        desk.play(0, 66, second -> desk.report("feed", 50_000, 0));
        flush(order, 40, 58, named, 66);
        desk.play(69, 80, _ -> {});

        assertThat(desk.everLive).as("the buoy").hasSize(1);
        assertThat(desk.revisedTrails.values()).anySatisfy(trail -> assertFollowsTheCourse(trail, 42, 54));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBacklogThatCarriesATrackOnInOneStepLeavesItsWayInTheTrail(boolean named) {
        desk.play(0, 41, second -> reportEveryOther(second, named));
        desk.play(41, 66, _ -> {});
        IntStream.range(42, 66).forEach(second -> reportEveryOther(second, named));
        desk.play(66, 72, second -> reportEveryOther(second, named));

        assertThat(desk.revisedTrails.values())
                .singleElement()
                .satisfies(trail -> assertFollowsTheCourse(trail, 45, 59));
    }

    @ParameterizedTest
    @CsvSource({"2,false", "6,false", "10,false", "2,true", "6,true", "10,true"})
    void aBacklogIsInTheTrailThoughItsTrackerIsReplacedAtOnce(int everyS, boolean comesAfterALiveFix) {
        desk.play(0, 41, second -> reportEveryOther(second, true));
        desk.play(41, 66, _ -> {});
        desk.play(
                66,
                67,
                second -> IntStream.of(second).filter(_ -> comesAfterALiveFix).forEach(_ -> report(second, true)));
        IntStream.iterate(42, second -> second < 65, second -> second + everyS).forEach(second -> report(second, true));
        desk.step();
        desk.failOver(0);
        desk.play(68, 75, second -> reportEveryOther(second, true));

        assertThat(desk.revisedTrails.values())
                .singleElement()
                .satisfies(trail -> assertFollowsTheCourse(trail, 51, 55));
    }

    @Test
    void aBacklogIsInTheTrailThoughItsCellMovesInTheSameStep() {
        int[] owner = {0};
        desk = new Desk(391_000_000, 232_000_000, 2, (_, _) -> owner[0]);
        desk.play(0, 41, second -> reportEveryOther(second, true));
        desk.play(41, 66, _ -> {});
        IntStream.of(42, 48, 54, 60).forEach(second -> report(second, true));
        desk.deliver();
        owner[0] = 1;
        desk.moveAll(0, 1);
        desk.play(66, 75, second -> reportEveryOther(second, true));

        assertThat(desk.revisedTrails.values())
                .singleElement()
                .satisfies(trail -> assertFollowsTheCourse(trail, 45, 55));
    }

    @KnownBug("nameless-backlog-lost-in-takeover")
    @Test
    void soAreAFewLatePlotsThatFitNoTrack() {
        sendAFewLatePlots();
        desk.failOver(0);
        desk.play(66, 75, _ -> {});

        assertThat(desk.revisedTrails).hasSize(1);
    }

    @Test
    void withNoTakeoverThoseGetATrail() {
        sendAFewLatePlots();
        desk.play(66, 75, _ -> {});

        assertThat(desk.revisedTrails).hasSize(1);
    }

    @Test
    void aBacklogIsNotTakenForItsSensorsUsualDelay() {
        desk.play(0, 46, _ -> {});
        IntStream.range(20, 39).forEach(second -> reportEveryOther(second, true));
        desk.play(46, 55, _ -> {});

        assertThat(desk.everLive).isEmpty();
    }

    @Test
    void anAircraftsBacklogDoesNotShowItWhereItWas() {
        desk.play(0, 30, second -> desk.report("radar", 50_000, 0));
        for (int second = 2; second < 12; second++) {
            Observations batch = desk.report("radar", 200 * second, 0);
            batch.time[batch.size() - 1] = Desk.START_MS + 1_000L * second;
            batch.kind[batch.size() - 1] = Kind.AIRCRAFT.code();
            batch.setIdentity(batch.size() - 1, "icao:4ca7b4");
            desk.step();
        }
        desk.play(33, 40, _ -> {});

        assertThat(desk.everLive).as("the buoy").hasSize(1);
        assertThat(desk.revisedTrails).hasSize(1);
    }

    @Test
    void aBacklogGivesANewTrackItsVelocity() {
        east = second -> 8 * second;
        north = _ -> 0;
        desk.play(0, 20, _ -> {});
        desk.play(20, 21, second -> report(second, true));
        int row = desk.liveRows().getFirst();
        assertThat(desk.picture.rows().eastMps(row)).isZero();

        IntStream.of(17, 14, 11, 8).forEach(second -> report(second, true));
        desk.play(21, 24, _ -> {});

        assertThat(desk.picture.rows().eastMps(row)).isBetween(6f, 10f);
    }

    @Test
    void aFeedThatIsAlwaysLateIsSoonBelieved() {
        desk.play(0, 20, _ -> {});
        desk.play(20, 36, second -> reportEveryOther(second - 20, false));

        assertThat(desk.liveRows()).hasSize(1);
    }

    /** Sends a backlog within three seconds, beside the live reports if the object is being tracked. */
    private void flush(Order order, int fromS, int toS, boolean named, int nowS) {
        boolean tracked = fromS > 40;
        var seconds = new ArrayList<>(IntStream.range(fromS, toS)
                .filter(second -> second % 2 == 0)
                .boxed()
                .toList());
        if (order == Order.MIXED) {
            Collections.shuffle(seconds, random);
        }
        List<Integer> backlog = order == Order.NEWEST_FIRST ? seconds.reversed() : seconds;
        for (int step = 0; step < 12; step++) {
            if (tracked && step % 4 == 0) {
                reportEveryOther(nowS + step / 4, named);
            }
            while (!backlog.isEmpty()) {
                report(backlog.removeFirst(), named);
                if (order != Order.ALL_AT_ONCE) {
                    break;
                }
            }
            desk.step();
        }
    }

    private void sendAFewLatePlots() {
        desk.play(0, 66, second -> desk.report("feed", 50_000, 0));
        IntStream.of(42, 44, 46, 48, 50).forEach(second -> report(second, false));
        desk.step();
    }

    private void reportEveryOther(int second, boolean named) {
        if (second % 2 == 0) {
            report(second, named);
        }
    }

    private void report(int second, boolean named) {
        Observations batch = desk.report(
                "feed",
                east.applyAsDouble(second) + 3 * random.nextGaussian(),
                north.applyAsDouble(second) + 3 * random.nextGaussian());
        int row = batch.size() - 1;
        batch.time[row] = Desk.START_MS + 1_000L * second;
        batch.errM[row] = 5;
        if (named) {
            batch.setIdentity(row, "mmsi:240000123");
        }
    }

    private void assertFollowsTheCourse(NavigableMap<Long, Position> trail, int fromS, int toS) {
        for (long timeMs = Desk.START_MS + 1_000L * fromS; timeMs <= Desk.START_MS + 1_000L * toS; timeMs += 1_000) {
            assertThat(trail.subMap(timeMs - 3_100, timeMs + 3_100))
                    .as("points near second %d", (timeMs - Desk.START_MS) / 1_000)
                    .isNotEmpty();
        }
        trail.forEach((timeMs, position) -> {
            double second = (timeMs - Desk.START_MS) * 1e-3;
            assertThat(desk.missM(position, east.applyAsDouble(second), north.applyAsDouble(second)))
                    .as("the error at second %.0f", second)
                    .isLessThan(20);
        });
    }
}
