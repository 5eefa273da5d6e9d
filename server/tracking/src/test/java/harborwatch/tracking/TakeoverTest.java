package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A takeover changes nothing that an officer sees. */
class TakeoverTest {
    private static final int SHIPS = 12;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void theSameShipsAreOnTheScreenUnderTheSameIdsWheneverTakeoversCome(int seed) {
        Set<Integer> takeovers =
                new Random(seed * 7919L).ints(4, 30, 330).boxed().collect(Collectors.toSet());

        assertThat(anchorage(takeovers)).containsExactlyElementsOf(anchorage(Set.of()));
    }

    /** Ships send a fix every three minutes, some from the second round on. The radar loses some, and never sees others. */
    private static List<Set<Long>> anchorage(Set<Integer> takeovers) {
        var desk = new Desk();
        var random = new Random(1);
        var screens = new ArrayList<Set<Long>>();
        desk.play(0, 360, second -> {
            if (takeovers.contains(second)) {
                desk.failOver(0);
            }
            for (int ship = 0; ship < SHIPS; ship++) {
                if (second % 2 == 0 && (ship % 3 == 0 || (ship % 3 == 1 && second < 220))) {
                    desk.report("radar", 450 * ship + 10 * random.nextGaussian(), 10 * random.nextGaussian());
                    desk.stateError(15);
                }
                if (second == 190 || (second == 10 && ship % 2 == 0)) {
                    anchor(desk, ship, 450 * ship, 0);
                }
            }
            if (second % 20 == 19) {
                screens.add(onScreen(desk));
            }
        });
        assertThat(screens.getLast()).hasSize(SHIPS);
        return screens;
    }

    /** A scan that misses a boat can put it in doubt with no takeover too, so a second for each is allowed. */
    @ParameterizedTest
    @CsvSource({"45,1,0", "70,1,0", "60,0.9,30", "70,0.9,30"})
    void boatsThatPassShipsAtAnchorAreDoubtedNoMoreAfterATakeover(int takeoverS, double detection, int slackS) {
        assertThat(secondsOfDoubt(takeoverS, detection)).isLessThanOrEqualTo(secondsOfDoubt(-1, detection) + slackS);
    }

    /** Summed over thirty pairs, of which the boat comes abeam at second 75. */
    private static int secondsOfDoubt(int takeoverS, double detection) {
        var desk = new Desk();
        var random = new Random(1);
        int seconds = 0;
        for (int second = 0; second < 85; second++) {
            if (second == takeoverS) {
                desk.failOver(0);
            }
            for (int pair = 0; pair < 30; pair++) {
                double northM = 3_000 * pair;
                if (second % 3 == 0 && isSeen(second, 2 * pair, detection)) {
                    plot(desk, random, 0, northM, second / 3);
                }
                if (second % 3 == 0 && isSeen(second, 2 * pair + 1, detection)) {
                    plot(desk, random, 4 * (second - 75), northM + 60 + 2 * pair, second / 3);
                }
                if (second % 10 == 0 && second <= 20) {
                    desk.fix("ais", "mmsi:" + (240_000_000 + pair), 0, northM, 0, Float.NaN);
                    desk.stateError(10);
                }
            }
            desk.play(0, 1, _ -> {});
            long boats = desk.liveRows().stream()
                    .filter(row -> desk.picture.rows().identity(row) == Identity.NONE)
                    .count();
            seconds += second >= 45 ? Math.max(0, 30 - (int) boats) : 0;
        }
        return seconds;
    }

    private static boolean isSeen(int second, int object, double detection) {
        return second < 30 || new SplittableRandom(100L * second + object).nextDouble() < detection;
    }

    private static void plot(Desk desk, Random random, double eastM, double northM, int scan) {
        Observations rows =
                desk.report("radar", eastM + 12 * random.nextGaussian(), northM + 12 * random.nextGaussian());
        rows.scan[rows.size() - 1] = scan;
        desk.stateError(15);
    }

    @Test
    void silenceBeforeATakeoverIsNoOutage() {
        var desk = new Desk();
        IntStream.range(0, SHIPS).forEach(ship -> anchor(desk, ship, 3_000 * ship, 0));
        desk.play(0, 45, _ -> {});

        desk.failOver(300);
        desk.play(45, 65, _ -> {});

        assertThat(desk.liveRows()).hasSize(SHIPS);
    }

    @Test
    void aSecondTakeoverDoesNotCountAnOutageAsSilence() {
        var desk = new Desk();
        IntConsumer radar = _ -> desk.report("radar", 0, 5_000);
        anchor(desk, 0, 0, 0);
        desk.play(0, 20, radar);
        Set<Long> before = onScreen(desk);

        desk.failOver(3_600_000);
        desk.play(0, 2, _ -> {});
        desk.failOver(300);
        desk.play(0, 20, radar);

        assertThat(onScreen(desk)).isEqualTo(before).hasSize(2);
    }

    @Test
    void aWorkerThatIsNearlyFullEndsNoShip() {
        var desk = new Desk();
        int ships = 402_000;
        for (int ship = 0; ship < ships; ship++) {
            anchor(desk, ship, 270 * (ship % 640), 270 * (ship / 640));
            if (ship % 1_000 == 0) {
                desk.step(50);
            }
        }
        desk.play(0, 10, _ -> {});
        assertThat(desk.liveRows().size()).isEqualTo(ships);

        desk.failOver(300);
        desk.play(0, 15, _ -> {});

        assertThat(desk.liveRows().size()).isEqualTo(ships);
    }

    @Test
    void aShipWithOneFixIsNoLongerAGhostOfDistantNeighboursOnceTheyHaveBeenAsked() {
        var desk = new Desk(391_000_000, 232_000_000, 2, (latE7, _) -> latE7 > 391_400_000 ? 1 : 0);
        var ghosts = new ArrayList<byte[]>();
        desk.onlooker = step -> ghosts.addAll(step.ghosts().values());
        anchor(desk, 0, 0, 0);
        desk.play(0, 30, _ -> {});
        assertThat(ghosts).isNotEmpty();

        ghosts.clear();
        desk.play(30, 90, _ -> {});

        assertThat(ghosts).isEmpty();
        assertThat(desk.liveRows()).hasSize(1);
    }

    private static void anchor(Desk desk, int ship, double eastM, double northM) {
        Observations rows = desk.report("ais", eastM, northM);
        desk.name("mmsi:" + (240_000_000 + ship));
        desk.stateError(10);
        rows.speedMps[rows.size() - 1] = 0;
        rows.kind[rows.size() - 1] = Kind.VESSEL.code();
    }

    private static Set<Long> onScreen(Desk desk) {
        TrackRows rows = desk.picture.rows();
        return IntStream.range(0, rows.size())
                .filter(rows::isOnScreen)
                .mapToObj(rows::id)
                .collect(Collectors.toSet());
    }
}
