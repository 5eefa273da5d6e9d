package harborwatch.alerts;

import static harborwatch.alerts.Coast.north;
import static harborwatch.model.Emergency.DISTRESS;
import static harborwatch.model.Emergency.MAN_OVERBOARD;
import static harborwatch.model.Emergency.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import harborwatch.alerts.Coast.Ship;
import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Signal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An officer's call is kept as it was made, until a person closes it. Each test also runs with a takeover before every step. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class OfficersCallsTest {
    private static final String SHIP = "mmsi:240000123";
    private static final String NAMELESS = "";
    private static final long HOUR_MS = 3_600_000;

    private final Coast coast = new Coast();

    OfficersCallsTest(boolean forgets) {
        coast.forgets = forgets;
    }

    @Test
    void callsByPositionStayApartHoweverNearAndWhateverTheirKinds() {
        coast.tell(0, at(0, DISTRESS, "PETREL on fire"));
        act(Action.ACKNOWLEDGE, coast.only());
        coast.tell(0, at(20, NONE, "PAN-PAN engine"));
        act(Action.ACKNOWLEDGE, coast.active().getLast());
        coast.tell(0, at(40, NONE, "PAN-PAN rudder"));
        coast.pass(HOUR_MS);
        coast.tell(0, at(60, DISTRESS, "LUNA dismasted"));

        assertThat(coast.active())
                .extracting(Alert::text, Alert::place, alert -> alert.acknowledged() == null, Alert::isStale)
                .containsExactly(
                        tuple("PETREL on fire", north(0), false, false),
                        tuple("PAN-PAN engine", north(20), false, false),
                        tuple("PAN-PAN rudder", north(40), true, false),
                        tuple("LUNA dismasted", north(60), true, false));
    }

    @Test
    void noSensorThatIsOnlyNearJoinsMovesOrCancelsACall() {
        Ship echo = coast.ship(0, NAMELESS, 30);
        echo.reports("camera", DISTRESS);
        coast.step();
        coast.tell(0, at(0, DISTRESS, "swimmer"));
        Alert entered = coast.active().getLast();

        coast.ship(0, NAMELESS, -30).reports("camera", DISTRESS);
        coast.tell(0, sensors(Signal.Type.CALL, null, north(-100)));
        coast.tell(0, sensors(Signal.Type.CANCELLATION, null, north(0)));
        echo.cancels("camera");
        coast.pass(2_000);

        assertThat(entered).matches(alert -> alert.track() == 0 && "swimmer".equals(alert.text()));
        assertThat(coast.active()).contains(entered);
    }

    @Test
    void aSensorsNamelessCancellationDoesNotEndALoneCall() {
        coast.tell(0, at(0, DISTRESS, "swimmer"));

        coast.tell(0, sensors(Signal.Type.CANCELLATION, null, north(10)));

        assertThat(coast.only().isActive()).isTrue();
    }

    @Test
    void aCallForATrackBesideAMaydayLeavesThatWhereItIs() {
        coast.tell(0, at(0, MAN_OVERBOARD, "swimmer"));
        Ship boat = coast.ship(0, NAMELESS, 50);

        coast.tell(0, on(boat, NONE, "MARK searching"));

        assertThat(coast.active())
                .extracting(Alert::place, Alert::track)
                .containsExactly(tuple(north(0), 0L), tuple(north(50), boat.id));
    }

    @ParameterizedTest
    @ValueSource(strings = {SHIP, NAMELESS})
    void aTrackStaysInDistressThoughItReportsCalmlyForAnHour(String identity) {
        Ship ship = coast.ship(0, identity, 0);
        coast.tell(0, on(ship, DISTRESS, "sinking"));
        act(Action.ACKNOWLEDGE, coast.only());

        coast.pass(HOUR_MS);
        ship.sailsTo(100);
        coast.pass(1_000);

        assertThat(ship.emergency).isEqualTo(DISTRESS);
        assertThat(coast.only()).matches(alert -> alert.isActive() && !alert.isStale());
        act(Action.CLOSE, coast.only());
        assertThat(ship.emergency).isEqualTo(NONE);
    }

    @Test
    void theShipsCancellationIsOnlyNotedAndHerNextCallSounds() {
        Ship ship = coast.ship(0, SHIP, 0);
        coast.tell(0, on(ship, DISTRESS, "sinking"));
        act(Action.ACKNOWLEDGE, coast.only());

        assertThat(coast.tell(0, sensors(Signal.Type.CANCELLATION, SHIP, null)).result())
                .isEqualTo(Result.AMBIGUOUS);
        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.acknowledged() != null);
        assertThat(notes()).anyMatch(note -> note.contains("heard a cancellation"));

        coast.tell(0, sensors(Signal.Type.CALL, SHIP, null));
        assertThat(coast.only().acknowledged()).isNull();
    }

    @Test
    void aCallOutlastsItsTrackAndKeepsTheStatedPosition() {
        Ship ship = coast.ship(0, NAMELESS, 0);
        coast.tell(0, on(ship, DISTRESS, "sinking"));
        coast.pass(20_000);
        ship.sailsTo(300);
        coast.pass(1_000);

        ship.ends();
        coast.pass(HOUR_MS);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.isLost());
        assertThat(coast.only().place()).isEqualTo(north(0));
        assertThat(coast.only().lastSeen()).isEqualTo(north(300));
    }

    @Test
    void aPersonOverboardStaysWhereTheyFell() {
        Ship ferry = coast.ship(0, SHIP, 4_400);

        coast.tell(0, call(MAN_OVERBOARD, SHIP, north(0), "passenger", 0));
        coast.tell(0, call(MAN_OVERBOARD, SHIP, north(400), "her rescuer", 0));
        ferry.sailsTo(5_000);
        coast.pass(5_000);

        assertThat(coast.active())
                .extracting(Alert::place, Alert::track, Alert::identity)
                .containsExactly(tuple(north(0), 0L, SHIP), tuple(north(400), 0L, SHIP));
        assertThat(ferry.emergency).isEqualTo(NONE);
    }

    @Test
    void theGravestCallGivesTheWordsAndThePlaceAndTheOthersAreNoted() {
        Ship ship = coast.ship(0, SHIP, 0);
        coast.tell(0, on(ship, NONE, "PAN-PAN engine trouble"));
        ship.sailsTo(200);
        coast.tell(0, sensors(Signal.Type.CALL, SHIP, null));
        act(Action.ACKNOWLEDGE, coast.only());
        coast.tell(0, on(ship, DISTRESS, "now going"));
        assertThat(coast.only().acknowledged()).isNull();
        ship.sailsTo(400);
        coast.tell(0, on(ship, NONE, "MARK tug"));

        assertThat(coast.only()).extracting(Alert::text, Alert::place).containsExactly("now going", north(200));
        assertThat(String.join(" ", notes())).contains("engine trouble", "MARK tug", "39.1000,", "39.1036,");
    }

    @Test
    void twoCallsByOneIdentityFromPlacesFarApartAreTwoAlerts() {
        coast.tell(0, call(DISTRESS, SHIP, north(0), "first", 0));
        coast.tell(0, call(DISTRESS, SHIP, north(9_000), "second", 0));
        coast.tell(0, call(DISTRESS, SHIP, north(9_100), "second again", 0));
        coast.pass(2_000);

        assertThat(coast.active()).map(Alert::text).containsExactly("first", "second");
    }

    @Test
    void aNamedTrackIsTheOnlyCaller() {
        Ship namesake = coast.ship(0, SHIP, 0);
        Ship chosen = coast.ship(0, SHIP, 500);

        coast.tell(0, call(DISTRESS, SHIP, null, "on fire", chosen.id));
        coast.pass(30_000);

        assertThat(coast.only().track()).isEqualTo(chosen.id);
        assertThat(namesake.emergency).isEqualTo(NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {SHIP, NAMELESS})
    void aCallFindsItsTrackOnAShardThatWasSilent(String identity) {
        Ship neighbour = coast.ship(0, identity, 0);
        Ship chosen = coast.ship(1, identity, 100);

        coast.tell(0, new Hear(on(chosen, DISTRESS, "on fire").signal(), "anna", List.of(1)));
        coast.pass(2_000);

        assertThat(coast.only().track()).isEqualTo(chosen.id);
        assertThat(List.of(neighbour.emergency, chosen.emergency)).containsExactly(NONE, DISTRESS);
    }

    @Test
    void theIdentityCountsOnceNoShardHasTheTrack() {
        Ship ship = coast.ship(2, SHIP, 0);

        coast.tell(0, new Hear(call(DISTRESS, SHIP, north(0), "on fire", 999).signal(), "anna", List.of(1)));
        for (int second = 0; second < 10; second++) {
            coast.pass(1_000);
        }

        assertThat(coast.only().track()).isEqualTo(ship.id);
    }

    @Test
    void aCallStaysOnItsTrackWhenAnIdentityIsTakenBack() {
        Ship echo = coast.ship(0, NAMELESS, 0);
        echo.given = SHIP;
        coast.tell(0, call(DISTRESS, SHIP, north(0), "on fire", echo.id));

        echo.given = null;
        coast.pass(2_000);

        assertThat(coast.only()).matches(alert -> alert.track() == echo.id && alert.identity() == null);
        assertThat(echo.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void resendsToOtherShardsLeaveOneAlertAndNoneOnceThatIsClosed() {
        Hear call = at(0, DISTRESS, "raft");
        Hear neighbour = at(0, DISTRESS, "second raft");
        List.of(2, 0, 1, 2).forEach(shard -> coast.tell(shard, call));
        coast.pass(1_000);
        assertThat(coast.active()).hasSize(1);

        act(Action.CLOSE, coast.active().getFirst());
        coast.pass(1_000);

        assertThat(List.of(0, 1, 2))
                .map(shard -> coast.tell(shard, call).result())
                .containsOnly(Result.OVER);
        assertThat(coast.tell(0, neighbour).result()).isEqualTo(Result.LISTED);
        assertThat(coast.active()).map(Alert::text).containsExactly("second raft");
    }

    @Test
    void aCallByIdentityAloneHasAnAlertForEachNamesakeAndACloseEndsOnlyOne() {
        coast.ship(0, SHIP, 0);
        Ship far = coast.ship(0, SHIP, 50_000);
        coast.tell(0, call(DISTRESS, SHIP, null, "on fire", 0));

        act(Action.CLOSE, coast.active().getFirst());
        coast.pass(30_000);

        assertThat(coast.active()).map(Alert::track).containsExactly(far.id);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoredCallIsStillAnOfficers(boolean hasCases) {
        coast.tell(0, at(0, DISTRESS, "raft"));
        Coast spare = coast.restoredAfter(HOUR_MS, hasCases);
        spare.pass(1_000);

        spare.tell(
                0,
                new Hear(
                        new Signal(
                                Signal.Type.CANCELLATION, NONE, "dsc", null, spare.nowMs, spare.nowMs, north(0), null),
                        "feed"));
        spare.pass(HOUR_MS);

        assertThat(spare.only()).matches(alert -> alert.isActive() && !alert.isStale());
    }

    @Test
    void callsForTwoBoatsStayTwoAlertsIfTheirTracksAreMerged() {
        Ship first = coast.ship(0, NAMELESS, 0);
        Ship second = coast.ship(0, NAMELESS, 30);
        coast.tell(0, on(first, DISTRESS, "on fire"));
        coast.tell(0, on(second, MAN_OVERBOARD, "skipper gone"));

        second.mergesInto(first);
        coast.step();
        assertThat(first.emergency).isEqualTo(MAN_OVERBOARD);
        act(Action.CLOSE, coast.active().getLast());

        assertThat(coast.active()).map(Alert::text).containsExactly("on fire");
        assertThat(first.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void theWordsThatAreShownKeepTheirOfficersName() {
        Ship ship = coast.ship(0, SHIP, 0);
        coast.tell(0, on(ship, DISTRESS, "on fire"));

        coast.tell(
                0,
                new Hear(
                        new Signal(
                                Signal.Type.CALL,
                                DISTRESS,
                                "officer:Boris",
                                SHIP,
                                coast.nowMs,
                                coast.nowMs,
                                null,
                                "4 aboard"),
                        "boris"));

        assertThat(coast.only()).extracting(Alert::sensor, Alert::text).containsExactly("officer:Anna", "on fire");
        assertThat(notes()).contains("officer:Boris heard: 4 aboard");
    }

    @Test
    void aSensorsCallThatJoinsAnOfficersMarkReachesANamesakeAsTheSensors() {
        coast.ship(0, SHIP, 0);
        coast.tell(0, call(NONE, SHIP, null, "MARK", 0));
        coast.tell(0, sensors(Signal.Type.CALL, SHIP, null));

        Ship namesake = coast.ship(1, SHIP, 50_000);
        coast.pass(20_000);

        assertThat(coast.active())
                .filteredOn(alert -> alert.track() == namesake.id)
                .map(Alert::sensor)
                .containsExactly("dsc");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMarkDoesNotSilenceTheShipsNextCall(boolean hasCancelled) {
        coast.ship(0, SHIP, 0);
        coast.tell(0, sensors(Signal.Type.CALL, SHIP, null));
        coast.tell(0, call(NONE, SHIP, null, "MARK lifeboat asked for", 0));
        act(Action.ACKNOWLEDGE, coast.only());
        Hear late = sensors(Signal.Type.CANCELLATION, SHIP, null);
        coast.pass(hasCancelled ? 3_000 : HOUR_MS);

        coast.tell(0, sensors(Signal.Type.CALL, SHIP, null));
        if (hasCancelled) {
            coast.tell(0, late);
        }

        assertThat(coast.only().acknowledged()).isNull();
        act(Action.ACKNOWLEDGE, coast.only());
        coast.tell(0, sensors(Signal.Type.CALL, SHIP, null));
        assertThat(coast.only().acknowledged()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdentityThatIsTakenBackLeavesBothCallsAsTheyWere(boolean isIdentifiedFirst) {
        Ship skiff = coast.ship(0, NAMELESS, 0);
        coast.tell(0, on(skiff, NONE, "PAN-PAN engine"));
        skiff.given = isIdentifiedFirst ? SHIP : null;
        coast.tell(0, call(DISTRESS, SHIP, north(800), "sinking", 0));
        skiff.given = SHIP;
        coast.pass(2_000);
        assertThat(skiff.emergency).isEqualTo(DISTRESS);

        skiff.given = null;
        coast.pass(2_000);

        assertThat(coast.active())
                .extracting(Alert::text, Alert::emergency, Alert::place, Alert::track, Alert::identity)
                .containsExactly(
                        tuple("PAN-PAN engine", NONE, north(0), skiff.id, null),
                        tuple("sinking", DISTRESS, north(800), 0L, SHIP));
        assertThat(skiff.emergency).isEqualTo(NONE);
    }

    @Test
    void aCallGoesBackToItsBoatWhenAMergeIsUndone() {
        Ship skiff = coast.ship(0, NAMELESS, 0);
        Ship trawler = coast.ship(0, SHIP, 200);
        coast.tell(0, on(skiff, NONE, "PAN-PAN engine"));
        Ship hidden = skiff.isSuppressedFor(trawler);
        coast.pass(2_000);
        coast.tell(0, on(trawler, NONE, "PAN-PAN injured man"));
        assertThat(coast.active()).map(Alert::track).containsOnly(trawler.id);

        hidden.suppressedFor = 0;
        coast.pass(2_000);

        assertThat(coast.active())
                .extracting(Alert::text, Alert::track, Alert::identity)
                .containsExactly(
                        tuple("PAN-PAN engine", hidden.id, null), tuple("PAN-PAN injured man", trawler.id, SHIP));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShipBetweenTwoRaftsThatBearHerIdentityDoesNotMergeTheirCalls(boolean isTrackedFirst) {
        if (isTrackedFirst) {
            coast.ship(0, SHIP, 1_500);
        }
        coast.tell(0, call(DISTRESS, SHIP, north(0), "first raft", 0));
        coast.tell(0, call(DISTRESS, SHIP, north(3_000), "second raft", 0));
        if (!isTrackedFirst) {
            coast.ship(0, SHIP, 1_500);
        }
        coast.pass(2_000);
        coast.tell(0, call(DISTRESS, SHIP, north(3_005), "second raft again", 0));

        assertThat(coast.active())
                .extracting(Alert::text, Alert::place)
                .containsExactly(tuple("first raft", north(0)), tuple("second raft", north(3_005)));
    }

    @Test
    void aCallGoesBackToItsBoatIfThatIsShownAgainOnAnotherShard() {
        Ship skiff = coast.ship(0, NAMELESS, 0);
        coast.tell(0, on(skiff, NONE, "PAN-PAN engine"));
        Ship hidden = skiff.isSuppressedFor(coast.ship(0, SHIP, 200));
        coast.pass(2_000);

        hidden.crossesTo(1);
        hidden.suppressedFor = 0;
        coast.pass(3_000);

        assertThat(coast.only().track()).isEqualTo(hidden.id);
    }

    private List<String> notes() {
        return coast.only().notes().stream().map(Alert.Note::text).toList();
    }

    private void act(Action action, Alert seen) {
        coast.tell(0, new Act(action, seen.id(), seen.version(), "north", null));
    }

    private Hear at(double northM, Emergency kind, String words) {
        return call(kind, null, north(northM), words, 0);
    }

    private Hear on(Ship ship, Emergency kind, String words) {
        return call(kind, ship.identity.isEmpty() ? null : ship.identity, ship.place, words, ship.id);
    }

    private Hear call(Emergency kind, @Nullable String identity, @Nullable Place place, String words, long track) {
        Signal.Type type = kind == NONE ? Signal.Type.MENTION : Signal.Type.CALL;
        return new Hear(
                new Signal(type, kind, "officer:Anna", identity, coast.nowMs, coast.nowMs, place, words, track),
                "anna");
    }

    private Hear sensors(Signal.Type type, @Nullable String identity, @Nullable Place place) {
        Emergency kind = type == Signal.Type.CALL ? DISTRESS : NONE;
        return new Hear(new Signal(type, kind, "dsc", identity, coast.nowMs, coast.nowMs, place, null), "feed");
    }
}
