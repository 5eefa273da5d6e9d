package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A crowded anchorage, laid out and watched otherwise than in the simulator, and ships that move in and out of it. */
class CensusTest {
    private static final int SHIPS = 200;
    private static final double SIDE_M = 760;
    private static final double CLEARANCE_M = 40;
    private static final double ALONG_M = 10;
    private static final double ACROSS_M = 28;
    private static final int RADARS = 6;
    private static final int PERIOD_S = 2;
    /** In these a boat once took the named ship's track with it. */
    private static final List<Integer> CARRIED_OFF_LAYOUTS = List.of(2, 22, 26);

    private final Desk desk = new Desk();
    private final List<Ship> ships = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);

    private static final class Ship {
        double east;
        double north;

        Ship(double east, double north) {
            this.east = east;
            this.north = north;
        }
    }

    /** The counts of one layout vary too much to say anything: any change of the tracker draws them anew. */
    @Test
    void ninetyNinePercentHaveOneTrackHalfAMinuteAfterAColdStart() {
        int layouts = 24;
        long missingOrDoubled = 0;
        long notLiveOnce = 0;
        for (int seed = 1; seed <= layouts; seed++) {
            var layout = new CensusTest();
            layout.anchor(seed);

            layout.watch(0, 30, _ -> {});

            assertThat(layout.desk.liveRows()).hasSizeLessThanOrEqualTo(SHIPS);
            for (Ship ship : layout.ships) {
                int live = layout.tracksOn(ship, 15).size();
                missingOrDoubled += live > 1 || !layout.isOnScreen(ship, 15) ? 1 : 0;
                notLiveOnce += live != 1 ? 1 : 0;
            }
            layout.desk.assertAllApplied();
        }
        assertThat(missingOrDoubled).isLessThanOrEqualTo(layouts * SHIPS / 200);
        assertThat(notLiveOnce).isLessThanOrEqualTo(3 * layouts * SHIPS / 100);
    }

    /** In one layout of fifty it takes longer, and any change of the tracker draws anew which those are. */
    @Test
    void aShipThatVanishesLosesItsTrackWithinTenSeconds() {
        int layouts = 24;
        int lingering = 0;
        int live = 0;
        for (int seed = 1; seed <= layouts; seed++) {
            var layout = new CensusTest();
            Ship gone = layout.vanish(seed);

            int lingers = layout.isOnScreen(gone, 20) ? 1 : 0;
            lingering += lingers;
            live += layout.desk.liveRows().size();
            assertThat(layout.desk.liveRows()).hasSizeLessThanOrEqualTo(SHIPS - 1 + lingers);
            assertThat(layout.desk.liveRows().size()
                            + layout.desk.unconfirmedRows().size()
                            - lingers)
                    .isBetween(SHIPS - 3, SHIPS - 1);
            if (lingers > 0) {
                layout.watch(50, 70, _ -> {});
                assertThat(layout.isOnScreen(gone, 20)).isFalse();
            }
        }
        assertThat(lingering).isLessThanOrEqualTo(2);
        assertThat(live).isGreaterThanOrEqualTo(layouts * (SHIPS - 4));
    }

    @KnownBug("g8-vanished-ship-lingers")
    @Test
    void soDoesOneWhoseNeighboursPlotsHappenToFallOnItsBerth() {
        for (int seed = 513; seed <= 2_000; seed++) {
            var layout = new CensusTest();
            assertThat(layout.isOnScreen(layout.vanish(seed), 20)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNamelessBoatKeepsItsTrackThroughTheAnchorage(int seed) {
        anchor(seed);
        var boat = new Ship(-SIDE_M / 2 - 200, 0);
        ships.add(boat);
        watch(0, 30, _ -> boat.east += 5);
        List<Long> track = tracksOn(boat, 30);
        var shownAs = new ArrayList<Long>();

        watch(30, 220, _ -> {
            boat.east += 5;
            shownAs.addAll(tracksOn(boat, 30));
        });

        assertThat(tracksOn(boat, 30)).hasSize(1).isEqualTo(track);
        assertThat(shownAs).filteredOn(track::contains).hasSizeGreaterThan(170);
        assertThat(desk.liveRows().size() + desk.unconfirmedRows().size()).isEqualTo(SHIPS + 1);
        assertThat(desk.liveRows()).hasSizeBetween(SHIPS - 4, SHIPS + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aShipThatWeighsAnchorIsFollowedOut(int seed) {
        anchor(seed);
        var leaver = new Ship(100, 0);
        ships.add(leaver);
        watch(0, 40, _ -> {});
        List<Long> track = tracksOn(leaver, 20);
        var shownAs = new ArrayList<Long>();
        var onScreenAs = new ArrayList<Long>();

        watch(40, 160, second -> {
            leaver.east += Math.min(4, 0.1 * (second - 40));
            shownAs.addAll(tracksOn(leaver, 30));
            onScreenAs.addAll(tracksOn(leaver, 30));
            onScreenAs.addAll(idsOn(desk.unconfirmedRows(), leaver, 30));
        });

        assertThat(tracksOn(leaver, 30)).hasSize(1).isEqualTo(track);
        assertThat(onScreenAs).filteredOn(track::contains).hasSizeGreaterThan(105);
        assertThat(shownAs).filteredOn(track::contains).hasSizeGreaterThan(90);
        assertThat(desk.liveRows().size() + desk.unconfirmedRows().size()).isEqualTo(SHIPS + 1);
        assertThat(desk.liveRows()).hasSizeBetween(SHIPS - 4, SHIPS + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void shipsSideBySideStayShownIfEachReportsItself(int seed) {
        anchor(seed);
        Ship outer = ships.getFirst();

        watch(0, 90, second -> {
            if (second % 10 == 0) {
                fixAtAnchor("mmsi:240000001", outer.east + 6, outer.north);
                fixAtAnchor("mmsi:240000002", outer.east - 6, outer.north);
            }
        });

        assertThat(tracksOn(outer, 20)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNewWorkersCensusKeepsTheTracksItWasLeft(int seed) {
        anchor(seed);
        watch(0, 50, _ -> {});
        int before = desk.everLive.size();

        desk.failOver(0);
        watch(50, 90, _ -> {});

        assertThat(desk.everLive).hasSizeLessThanOrEqualTo(before + SHIPS / 100);
        assertThat(desk.liveRows()).hasSizeBetween(SHIPS - 2, SHIPS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theNextShipAtABerthIsNotShownBesideTheLast(int seed) {
        anchor(seed);
        watch(0, 30, _ -> {});
        Ship berth = ships.getFirst();
        watch(30, 50, _ -> fixAtAnchor("mmsi:240000001", berth.east, berth.north));
        ships.remove(berth);
        watch(50, 90, _ -> {});

        ships.add(berth);
        watch(90, 150, _ -> fixAtAnchor("mmsi:240000002", berth.east, berth.north));

        assertThat(tracksOn(berth, 20)).hasSize(1);
    }

    static IntStream layouts() {
        return IntStream.rangeClosed(1, 26);
    }

    @ParameterizedTest
    @MethodSource("layouts")
    void aNameThatABoatCarriesOffGoesBackToItsBerth(int seed) {
        anchor(seed);
        var named = new Ship(0, 22);
        ships.add(named);
        List<Ship> boats = List.of(new Ship(-200, 0), new Ship(-260, 0), new Ship(-320, 0));
        ships.addAll(boats);
        var farthestM = new DoubleSummaryStatistics();
        var onScreenS = new HashSet<Integer>();
        var liveS = new ArrayList<Integer>();

        watch(0, 150, second -> {
            boats.forEach(boat -> boat.east += 3);
            if (second % 60 == 0 || second == 40) {
                fixAtAnchor("mmsi:240000001", named.east, named.north);
            }
            var rows = desk.picture.rows();
            for (int row = 0; row < rows.size(); row++) {
                if (rows.isOnScreen(row) && rows.identity(row) != Identity.NONE) {
                    onScreenS.add(second);
                    farthestM.accept(desk.missM(row, named.east, named.north));
                    if (!rows.isUnconfirmed(row)) {
                        liveS.add(second);
                    }
                }
            }
        });

        assertThat(onScreenS).hasSizeGreaterThan(135);
        assertThat(liveS).hasSizeGreaterThan(CARRIED_OFF_LAYOUTS.contains(seed) ? 100 : 75);
        assertThat(farthestM.getMax()).isLessThan(70);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aNameStaysNearItsBerthUntilTheNextFixThoughBoatsPassCloser(int seed) {
        anchor(seed);
        var named = new Ship(0, 15);
        List<Ship> boats = List.of(new Ship(-150, 0), new Ship(-210, 0), new Ship(-270, 0));
        ships.add(named);
        ships.addAll(boats);
        var missesM = new ArrayList<Double>();

        watch(0, 110, second -> {
            boats.forEach(boat -> boat.east += 3);
            if (second == 0 || second == 35) {
                fixAtAnchor("mmsi:240000001", named.east, named.north);
            }
            desk.liveRows().stream()
                    .filter(row -> second > 35 && desk.picture.rows().identity(row) != Identity.NONE)
                    .forEach(row -> missesM.add(desk.missM(row, named.east, named.north)));
        });

        assertThat(Collections.max(missesM)).isLessThan(70);
    }

    /** Returns a ship that the radars have watched for 40 s, and that has now been gone for 10 s. */
    private Ship vanish(int seed) {
        anchor(seed);
        watch(0, 40, _ -> {});
        Ship gone = ships.removeFirst();
        watch(40, 50, _ -> {});
        return gone;
    }

    /** At random, but clear of each other and of a fairway along the middle. */
    private void anchor(int seed) {
        random = new SplittableRandom(seed);
        ships.add(new Ship(0, 150));
        while (ships.size() < SHIPS) {
            var ship = new Ship(random.nextDouble(-SIDE_M / 2, SIDE_M / 2), random.nextDouble(-SIDE_M / 2, SIDE_M / 2));
            if (Math.abs(ship.north) > CLEARANCE_M
                    && ships.stream()
                            .allMatch(other ->
                                    Math.hypot(other.east - ship.east, other.north - ship.north) > CLEARANCE_M)) {
                ships.add(ship);
            }
        }
    }

    private void watch(int fromS, int toS, IntConsumer world) {
        desk.play(fromS, toS, second -> {
            world.accept(second);
            for (int radar = second % PERIOD_S; radar < RADARS; radar += PERIOD_S) {
                scan(radar, second / PERIOD_S);
            }
        });
    }

    private void scan(int radar, int number) {
        double axisDeg = 180.0 * radar / RADARS;
        double sine = Math.sin(Math.toRadians(axisDeg));
        double cosine = Math.cos(Math.toRadians(axisDeg));
        for (Ship ship : ships) {
            double across = ACROSS_M * random.nextGaussian();
            double along = ALONG_M * random.nextGaussian();
            if (random.nextDouble() < 0.8) {
                Observations rows = desk.report(
                        "radar-" + radar,
                        ship.east + across * sine + along * cosine,
                        ship.north + across * cosine - along * sine);
                int row = rows.size() - 1;
                rows.scan[row] = number;
                rows.errM[row] = (float) ACROSS_M;
                rows.errMinorM[row] = (float) ALONG_M;
                rows.errAxisDeg[row] = (float) axisDeg;
            }
        }
    }

    private void fixAtAnchor(String identity, double east, double north) {
        Observations rows = desk.report("ais", east + random.nextGaussian(), north + random.nextGaussian());
        int row = rows.size() - 1;
        rows.setIdentity(row, identity);
        rows.speedMps[row] = 0;
        rows.errM[row] = 5;
    }

    private boolean isOnScreen(Ship ship, double withinM) {
        return !tracksOn(ship, withinM).isEmpty()
                || desk.unconfirmedRows().stream().anyMatch(row -> desk.missM(row, ship.east, ship.north) < withinM);
    }

    private List<Long> tracksOn(Ship ship, double withinM) {
        return idsOn(desk.liveRows(), ship, withinM);
    }

    private List<Long> idsOn(List<Integer> rows, Ship ship, double withinM) {
        return rows.stream()
                .filter(row -> desk.missM(row, ship.east, ship.north) < withinM)
                .map(row -> desk.picture.rows().id(row))
                .toList();
    }
}
