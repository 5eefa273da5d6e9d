package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.testing.KnownBug;
import harborwatch.tracking.Encounter.Craft;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Craft keep their own tracks and names as they meet and part. Each story returns for how many seconds one had none. */
class EncountersTest {
    private static final String MMSI = "mmsi:240000001";
    private static final String DRONE = "uas:patrol";

    @Test
    void aBoatIsShownWhileADroneFollowsIt() {
        assertShown(sea -> droneFollowsBoat(sea, 40));
    }

    @Test
    void aDroneAndTheHelicopterAboveItAreBothShown() {
        assertShown(sea -> droneHoversBelowHelicopter(sea, 10));
    }

    @Test
    void aBoatIsShownAtAnchorNearAYachtWithNoEcho() {
        assertShown(sea -> boatAnchorsNearYacht(sea, 170));
    }

    @Test
    void aShipThatTurnsIntoAShadowLeavesHerNeighbourNameless() {
        assertShown(sea -> shipTurnsAwayFromBoat(sea, false));
    }

    @Test
    void aBoardedShipIsNamelessOnceTheBoatHasLeft() {
        assertShown(sea -> boatVisitsShip(sea, 25));
    }

    @Test
    void aFerryIsShownAtRestByHerFirstFixAtTheOtherBerth() {
        assertShown(sea -> ferryCrosses(sea, 180));
    }

    @Test
    void aShipIsStillShownAfterATakeoverWhileABoatLiesAlongside() {
        assertShown(sea -> {
            Craft ship = sea.launch(0, 0, 4, 0);
            Craft boat = sea.launch(0, -330, 4, 3).sending(MMSI, 10).withNoEcho();
            sea.play(100);
            boat.steer(4, 0, 5);
            sea.play(90);
            sea.desk.failOver(0);
            return sea.secondsWith(150, () -> !ship.isShown());
        });
    }

    @Test
    void aShipIsShownWhenABoatCreepsUpToIt() {
        assertShown(sea -> {
            Craft ship = sea.launch(0, 0, 4, 0);
            Craft boat = sea.launch(0, -330, 4, 1).sending(MMSI, 10).withNoEcho();
            sea.play(300);
            boat.steer(4, 0, 5);
            return sea.secondsWith(150, () -> !ship.isShown());
        });
    }

    @Test
    void aDroneWhoseTwoTranspondersDifferInHeightIsLiveOnce() {
        assertShown(sea -> {
            sea.launch(0, 0, 10, 0).sending(DRONE, 1).flying(Kind.DRONE, 100);
            sea.launch(0, 0, 10, 0)
                    .sending("icao:46b801", 1)
                    .flying(Kind.AIRCRAFT, 230)
                    .withNoEcho();
            return sea.secondsWith(100, () -> sea.desk.liveRows().size() > 1);
        });
    }

    @Test
    void soIsOneThatGetsAnEchoAsTheBoatBelowLosesItsOwn() {
        assertShown(sea -> {
            Craft boat = sea.launch(0, 0, 6, 0);
            Craft drone = sea.launch(-920, 0, 20, 0)
                    .sending(DRONE, 1)
                    .flying(Kind.DRONE, 120)
                    .withNoEcho();
            sea.play(60);
            drone.steer(6, 0, 10);
            sea.play(60);
            boat.givesEcho = false;
            drone.givesEcho = true;
            return sea.secondsWith(150, () -> sea.desk.liveRows().size() > 1);
        });
    }

    @KnownBug("craft-side-by-side-are-one-or-two")
    @Test
    void aDroneThatIsFirstHeardWellBelowAHelicopterIsShown() {
        assertShown(sea -> {
            sea.launch(0, 0, 0, 0)
                    .sending("icao:46b801", 1)
                    .flying(Kind.AIRCRAFT, 250)
                    .withNoEcho();
            sea.play(20);
            Craft drone = sea.launch(0, 0, 0, 0)
                    .sending(DRONE, 1)
                    .flying(Kind.DRONE, 80)
                    .withNoEcho();
            return sea.secondsWith(100, () -> !drone.isShown());
        });
    }

    @Test
    void lateFixesThatCatchUpWithTheirShipAreNoSecondCraft() {
        assertShown(sea -> {
            Craft ship = sea.launch(0, 0, 8, 0).sending(MMSI, 10).lateBy(45);
            sea.play(200);
            ship.steer(0, 0, 60);
            sea.play(150);
            return sea.secondsWith(
                    100,
                    () -> sea.desk.liveRows().size()
                                    + sea.desk.unconfirmedRows().size()
                            > 1);
        });
    }

    @Test
    void aShipThatHoistsABoatAboardAsSheLeavesAShadowIsLiveOnce() {
        assertShown(sea -> {
            shipHoistsBoat(sea);
            return sea.secondsWith(100, () -> sea.desk.liveRows().size() != 1);
        });
    }

    @KnownBug("craft-side-by-side-are-one-or-two")
    @Test
    void andTheBoatLeavesTheScreen() {
        assertShown(sea -> {
            shipHoistsBoat(sea);
            return sea.secondsWith(100, () -> !sea.desk.unconfirmedRows().isEmpty());
        });
    }

    @Test
    void aBoatIsShownWhileADroneThatItLaunchedHoversOverIt() {
        assertShown(sea -> {
            Craft boat = sea.launch(0, 0, 0, 0);
            sea.play(60);
            sea.launch(0, 0, 0, 0).sending(DRONE, 1).flying(Kind.DRONE, 30).withNoEcho();
            return sea.secondsWith(100, () -> !boat.isShown());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20})
    void aHoveringDroneThatIsHeardLateIsLiveOnceAsItFliesOff(int speedMps) {
        assertThat(IntStream.range(0, 20).map(seed -> {
                    var sea = new Encounter(seed);
                    Craft drone = sea.launch(0, 0, 0, 0);
                    sea.play(60);
                    drone.sending(DRONE, 1).flying(Kind.DRONE, 30);
                    BooleanSupplier isTwice = () -> sea.desk.liveRows().size() > 1;
                    int seconds = sea.secondsWith(40, isTwice);
                    drone.steer(speedMps, 0, 8);
                    seconds += sea.secondsWith(40, isTwice);
                    drone.steer(0, speedMps, 8);
                    return seconds + sea.secondsWith(60, isTwice);
                }))
                .allMatch(seconds -> seconds <= 10);
    }

    @KnownBug("ship-replaced-during-outage")
    @Test
    void aNewcomerOnTheBerthOfAShipThatLeftInAnOutageIsNotLiveUnderHerName() {
        var sea = new Encounter(1);
        Craft ship = sea.launch(0, 0, 0, 0).sending(MMSI, 180);
        sea.play(200);

        sea.desk.failOver(120_000);
        ship.sending(MMSI, 0).withNoEcho();
        sea.launch(0, 0, 0, 0);
        sea.play(30);

        assertThat(sea.desk.liveRows()).allMatch(row -> sea.desk.picture.rows().identity(row) == Identity.NONE);
    }

    @Test
    void allAreShownIfTheyKeepWellApartOrAreReportedMore() {
        assertShown(sea -> droneFollowsBoat(sea, 600));
        assertShown(sea -> droneHoversBelowHelicopter(sea, 600));
        assertShown(sea -> boatAnchorsNearYacht(sea, 500));
        assertShown(sea -> shipTurnsAwayFromBoat(sea, true));
        assertShown(sea -> boatVisitsShip(sea, 400));
        assertShown(sea -> ferryCrosses(sea, 60));
    }

    private static void assertShown(ToIntFunction<Encounter> story) {
        assertThat(IntStream.range(0, 6).map(seed -> story.applyAsInt(new Encounter(seed))))
                .allMatch(seconds -> seconds <= 20);
    }

    private static int droneFollowsBoat(Encounter sea, double asternM) {
        Craft boat = sea.launch(0, 0, 6, 0);
        Craft drone = sea.launch(-900 - asternM, 0, 20, 0)
                .sending(DRONE, 1)
                .flying(Kind.DRONE, 120)
                .withNoEcho();
        sea.play(60);
        drone.steer(6, 0, 10);
        return sea.secondsWith(200, () -> !boat.isShown());
    }

    private static int droneHoversBelowHelicopter(Encounter sea, double asideM) {
        Craft helicopter = sea.launch(0, 0, 0, 0)
                .sending("icao:46b801", 1)
                .flying(Kind.AIRCRAFT, 250)
                .withNoEcho();
        Craft drone = sea.launch(-645, asideM, 10, 0)
                .sending(DRONE, 1)
                .flying(Kind.DRONE, 80)
                .withNoEcho();
        sea.play(60);
        drone.steer(0, 0, 10);
        return sea.secondsWith(200, () -> !drone.isShown() || !helicopter.isShown());
    }

    private static int boatAnchorsNearYacht(Encounter sea, double apartM) {
        sea.launch(0, 0, 0, 0).sending(MMSI, 180).withNoEcho();
        Craft boat = sea.launch(apartM, -440, 0, 4);
        sea.play(100);
        boat.steer(0, 0, 20);
        return sea.secondsWith(500, () -> !boat.isShown());
    }

    private static int shipTurnsAwayFromBoat(Encounter sea, boolean staysInSight) {
        Craft ship = sea.launch(0, 0, 5, 0).sending(MMSI, 10);
        Craft boat = sea.launch(-60, -60, 5, 0);
        sea.play(200);
        ship.steer(2.5, 4.3, 20);
        sea.play(10);
        ship.givesEcho = staysInSight;
        return sea.secondsWith(200, () -> !boat.isShown());
    }

    private static int boatVisitsShip(Encounter sea, double abeamM) {
        Craft ship = sea.launch(0, 0, 4, 0);
        Craft boat = sea.launch(0, -306 - abeamM, 4, 3).sending(MMSI, 10).withNoEcho();
        sea.play(100);
        boat.steer(4, 0, 5);
        sea.play(180);
        boat.steer(1, -8, 20);
        sea.play(60);
        return sea.secondsWith(150, () -> !ship.isShown());
    }

    private static void shipHoistsBoat(Encounter sea) {
        Craft ship = sea.launch(0, 0, 4, 0).sending(MMSI, 10).withNoEcho();
        Craft boat = sea.launch(0, -306, 4, 3);
        sea.play(100);
        boat.steer(4, 0, 5);
        sea.play(30);
        boat.givesEcho = false;
        ship.givesEcho = true;
    }

    /** The radar cannot tell her from the quays. */
    private static int ferryCrosses(Encounter sea, int intervalS) {
        Craft ferry = sea.launch(0, 0, 0, 0).sending(MMSI, intervalS).withNoEcho();
        sea.play(185);
        ferry.steer(5, 0, 15);
        ferry.givesEcho = true;
        sea.play(90);
        ferry.steer(0, 0, 15);
        sea.play(10);
        ferry.givesEcho = false;
        sea.play(80);
        return sea.secondsWith(150, () -> !ferry.isShownAtRest());
    }
}
