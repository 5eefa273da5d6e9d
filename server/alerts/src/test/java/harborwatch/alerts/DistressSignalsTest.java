package harborwatch.alerts;

import static harborwatch.model.Emergency.DISTRESS;
import static harborwatch.model.Emergency.NONE;
import static harborwatch.model.alert.Signal.Type.CALL;
import static harborwatch.model.alert.Signal.Type.CANCELLATION;
import static harborwatch.model.alert.Signal.Type.MENTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import harborwatch.alerts.Coast.Ship;
import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import harborwatch.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one signal or action may do to the alert of another. Each test also runs with a takeover before every step. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class DistressSignalsTest {
    private static final String SHIP = "mmsi:240000123";
    private static final long MINUTE_MS = 60_000;

    private final Coast coast = new Coast();

    DistressSignalsTest(boolean forgets) {
        coast.forgets = forgets;
    }

    @Test
    void aTextSoundsAStaleEmergencyAgainAndDoesNotEndIt() {
        say(CALL, "dsc", 0);
        act(Action.ACKNOWLEDGE, coast.only());
        coast.pass(16 * MINUTE_MS);

        Hear text = text("PLEASE CALL ME");
        coast.tell(0, text);
        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.acknowledged() == null);
        assertThat(coast.only().text()).isEqualTo("PLEASE CALL ME");

        act(Action.ACKNOWLEDGE, coast.only());
        coast.tell(0, text);
        assertThat(coast.only().acknowledged()).isNotNull();
    }

    @Test
    void aCautionEndsNoWarning() {
        coast.tell(0, text("TAKING WATER"));
        act(Action.ACKNOWLEDGE, coast.only());

        coast.tell(0, text("PLEASE CALL ME"));

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.priority() == Priority.WARNING);
    }

    @Test
    void aCloseCoversNeitherWordsNorAKindThatItsOfficerNeverSaw() {
        Hear fire = text("FIRE IN ENGINE ROOM");
        var overboard = new Signal(CALL, Emergency.MAN_OVERBOARD, "ais", SHIP, coast.nowMs, coast.nowMs, null, null);
        coast.pass(10_000);
        say(CALL, "ais", 0);

        for (Hear delayed : List.of(fire, new Hear(overboard, "feed"))) {
            act(Action.CLOSE, coast.active().getFirst());
            assertThat(coast.tell(0, delayed).result()).isEqualTo(Result.LISTED);
        }
    }

    @Test
    void aShelvingCoversNoNewWords() {
        coast.tell(0, text("MAN OVERBOARD DRILL AT 1000"));
        coast.tell(0, new Act(Action.SHELVE, coast.only().id(), 1, "north", null, coast.nowMs + MINUTE_MS));

        coast.tell(0, text("FIRE"));

        assertThat(coast.active())
                .singleElement()
                .matches(alert -> alert.shelved() == null && "FIRE".equals(alert.text()));
    }

    @Test
    void anOldShelveDoesNotUndoTheEndOfAShelving() {
        coast.tell(0, text("FIRE"));
        var shelve = new Act(Action.SHELVE, coast.only().id(), 1, "north", null, coast.nowMs + MINUTE_MS);
        coast.tell(0, shelve);
        assertThat(coast.tell(0, shelve).result()).isEqualTo(Result.DONE);
        act(Action.SHELVE, coast.only());

        assertThat(coast.tell(0, shelve).result()).isEqualTo(Result.ESCALATED);
        assertThat(coast.only().shelved()).isNull();
    }

    @Test
    void aListedCasualtyIsShownAtItsNewestGoodPosition() {
        sayAt(CALL, SHIP, rough(18_000), -10 * MINUTE_MS);
        sayAt(CALL, SHIP, Coast.north(0), -MINUTE_MS);
        sayAt(CALL, SHIP, Coast.north(500), -5 * MINUTE_MS);
        sayAt(CALL, SHIP, rough(9_000), 0);

        assertThat(coast.only().place()).isEqualTo(Coast.north(0));
        assertThat(coast.only().notes())
                .filteredOn(note -> note.text().contains("gave the position"))
                .hasSize(3);
    }

    @Test
    void anAlertKnowsEveryPlaceThatItsCasualtyHasCalledFrom() {
        List<Integer> ranges = List.of(0, 9_000, 36_000, 18_000);
        ranges.forEach(rangeM -> sayAt(CALL, SHIP, Coast.north(rangeM), (rangeM - 36_000) * 1_000L));

        assertThat(coast.only().place()).isEqualTo(Coast.north(36_000));
        assertThat(List.of(0, 9_000, 18_000))
                .map(rangeM -> Coast.north(rangeM))
                .allMatch(place -> coast.only().otherPlaces().stream()
                        .anyMatch(box -> box.contains(place.latE7(), place.lonE7())));
    }

    @Test
    void aLostCasualtyIsShownWhereItsTrackEnded() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.pass(10 * MINUTE_MS);
        ship.sailsTo(3_000);
        coast.pass(1_000);

        ship.ends();
        coast.step();

        assertThat(coast.only().place()).isEqualTo(Coast.north(3_000));
    }

    @Test
    void aFarNamesakeNeverComesWithinReachOfAListedCall() {
        Ship namesake = coast.ship(1, SHIP, 16_000);
        sayAt(CALL, SHIP, Coast.north(0), 0);
        coast.pass(180 * MINUTE_MS);

        namesake.reports("ais", NONE);
        coast.pass(MINUTE_MS);

        assertThat(coast.only().track()).isZero();
    }

    @Test
    void norDoesItsCancellationOfACasualtyThatSailsOn() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();
        coast.ship(1, SHIP, 5_000).cancels("ais");
        coast.pass(120 * MINUTE_MS);

        ship.sailsTo(100);
        coast.step();
        ship.crossesTo(2);
        coast.step();

        assertThat(coast.only().isActive()).isTrue();
    }

    @Test
    void aFastClocksCancellationEndsNoLaterCallOfThatSensorHoweverLateItComes() {
        long cancelledMs = coast.nowMs + 4_000;
        coast.pass(1_000);
        say(CALL, "fast", 4_000);
        coast.pass(5_000);

        say(CANCELLATION, "fast", cancelledMs - coast.nowMs);

        assertThat(coast.only().isActive()).isTrue();
    }

    @Test
    void norDoesItPutAnothersLaterCallInDoubt() {
        long cancelledMs = coast.nowMs + 4_000;
        say(CANCELLATION, "fast", 4_000);
        coast.pass(1_000);
        say(CALL, "dsc", 0);
        coast.pass(5_000);

        say(CANCELLATION, "fast", cancelledMs - coast.nowMs);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.doubt() == null);
    }

    @Test
    void aSensorsLastCallIsOverIfItsCancellationOvertakesItThoughItsClockIsALittleAhead() {
        say(CALL, "ais", 200);
        coast.pass(1_000);
        long lastCallMs = coast.nowMs + 100;
        say(CANCELLATION, "ais", 200);
        coast.pass(1_000);

        say(CALL, "ais", lastCallMs - coast.nowMs);

        assertThat(coast.only().isActive()).isFalse();
    }

    @Test
    void aClockThatWasFastHidesNoCallOnceItIsCorrected() {
        say(CALL, "dsc", 60 * MINUTE_MS);
        say(CANCELLATION, "dsc", 60 * MINUTE_MS);
        assertThat(coast.active()).isEmpty();

        assertThat(say(CALL, "dsc", 0)).isEqualTo(Result.LISTED);
    }

    @Test
    void aClockThatWasFastCancelsItsCallOnceItIsCorrected() {
        Hear call = word(CALL, "dsc", SHIP, null, 60 * MINUTE_MS);
        coast.tell(0, call);
        coast.pass(MINUTE_MS);

        assertThat(say(CANCELLATION, "dsc", 0)).isEqualTo(Result.OVER);
        assertThat(say(CALL, "dsc", call.signal().saidMs() - coast.nowMs)).isEqualTo(Result.OVER);
        assertThat(coast.only().isActive()).isFalse();
    }

    /** If the clock is still fast, it was made 5 s before the call, and has been 8 s on its way. */
    @Test
    void aCancellationThatMayBeOlderThanItsSensorsCallEndsNothingAndSaysSo() {
        say(CALL, "dsc", 8_000);
        coast.pass(3_000);
        long cancelledMs = coast.nowMs;

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(say(CANCELLATION, "dsc", cancelledMs - coast.nowMs)).isEqualTo(Result.AMBIGUOUS);
            coast.pass(5_000);
        }

        assertThat(coast.only().isActive()).isTrue();
        assertThat(coast.only().notes())
                .singleElement()
                .matches(note -> note.text().contains("cancellation"));
        assertThat(say(CANCELLATION, "dsc", 0)).isEqualTo(Result.OVER);
        assertThat(coast.active()).isEmpty();
    }

    @Test
    void aClockThatWasSecondsFastHidesNoCallOnceItIsCorrected() {
        say(CALL, "dsc", 8_000);
        say(CANCELLATION, "dsc", 8_000);
        coast.pass(1_000);

        assertThat(say(CALL, "dsc", 0)).isEqualTo(Result.LISTED);
        assertThat(coast.active()).map(Alert::priority).containsExactly(Priority.EMERGENCY);
    }

    @Test
    void aFastClocksRepeatsRaiseNothingThoughTheySeemToBeOnTime() {
        long firstMs = coast.nowMs + 4_000;
        say(CALL, "dsc", 4_000);
        say(CALL, "dsc", 4_000);
        say(CANCELLATION, "dsc", 4_000);

        while (coast.nowMs < firstMs + 3_000) {
            assertThat(say(CALL, "dsc", firstMs - coast.nowMs)).isEqualTo(Result.OVER);
        }
    }

    @Test
    void aCancellationThatWasDatedAheadEndsNoLaterCallWhenItsShipChangesShard() {
        Ship ship = coast.ship(0, SHIP, 0);
        say(CANCELLATION, "dsc", 60 * MINUTE_MS);
        coast.pass(5_000);
        say(CALL, "dsc", 0);
        coast.pass(3_000);

        ship.crossesTo(2);
        coast.pass(1_000);

        assertThat(coast.only().isActive()).isTrue();
    }

    @Test
    void aClockThatWasAnHourFastHidesNoCallOnceItIsSecondsFast() {
        say(CALL, "dsc", 60 * MINUTE_MS);
        say(CANCELLATION, "dsc", 60 * MINUTE_MS);
        coast.pass(10_000);

        assertThat(say(CALL, "dsc", 3_000)).isEqualTo(Result.LISTED);
    }

    @Test
    void aFastClocksResentCancellationEndsNoCallFromAnotherPlace() {
        sayAt(CALL, SHIP, Coast.north(0), 0);
        long cancelledMs = coast.nowMs + MINUTE_MS;
        say(CANCELLATION, "fast", MINUTE_MS);
        coast.pass(3_000);
        sayAt(CALL, SHIP, Coast.north(4_000), 0);

        assertThat(say(CANCELLATION, "fast", cancelledMs - coast.nowMs)).isEqualTo(Result.OVER);
        assertThat(coast.active()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNamesakeWhoseAlertHasEndedMayStillBeTheOneThatCancels(boolean isClosed) {
        sayAt(CALL, SHIP, Coast.north(0), 0);
        sayAt(CALL, SHIP, Coast.north(260_000), 0);
        if (isClosed) {
            act(Action.CLOSE, coast.active().getFirst());
        } else {
            sayAt(CANCELLATION, SHIP, Coast.north(0), 0);
        }

        assertThat(say(CANCELLATION, "dsc", 0)).isEqualTo(Result.AMBIGUOUS);
        assertThat(coast.active()).map(Alert::place).containsExactly(Coast.north(260_000));

        sayAt(CANCELLATION, SHIP, Coast.north(260_000), 0);
        assertThat(coast.active()).isEmpty();
    }

    @Test
    void aCancellationThatOvertakesTwoNamesakesCallsEndsNeither() {
        say(CANCELLATION, "sat", 0);
        sayAt(CALL, SHIP, Coast.north(0), -20_000);
        sayAt(CALL, SHIP, Coast.north(260_000), -30_000);
        coast.pass(3_000);

        assertThat(coast.alerts.values()).hasSize(2).allMatch(Alert::isActive);
    }

    @Test
    void aCallWithNewWordsOfTroubleSoundsAgain() {
        say(CALL, "dsc", 0);
        act(Action.ACKNOWLEDGE, coast.only());
        Alert seen = coast.only();

        coast.tell(
                0,
                new Hear(
                        new Signal(CALL, DISTRESS, "dsc", SHIP, coast.nowMs, coast.nowMs, null, "MAYDAY FIRE"),
                        "feed"));
        act(Action.CLOSE, seen);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.acknowledged() == null);
    }

    @Test
    void aCloseOfACancelledAlertEndsNoCallThatHasRevivedIt() {
        for (int turn = 0; turn < Calls.MOST_CANCELLED; turn++) {
            say(CALL, "dsc", 0);
            say(CANCELLATION, "dsc", 0);
        }
        List<Alert> seen = List.copyOf(coast.alerts.values());
        say(CALL, "dsc", 0);

        seen.forEach(alert -> act(Action.CLOSE, alert));

        assertThat(coast.active()).hasSize(1);
    }

    @Test
    void aLateCancellationEndsNoneOfTheTextsThatFollowedIt() {
        say(CALL, "ais", 0);
        long cancelledMs = coast.nowMs;
        coast.pass(1_000);
        coast.tell(0, text("FIRE IN ENGINE ROOM"));
        coast.tell(0, text("PLEASE CALL ME"));

        say(CANCELLATION, "ais", cancelledMs - coast.nowMs);

        assertThat(coast.active()).map(Alert::priority).containsExactly(Priority.WARNING);
        assertThat(coast.active().getFirst().toString()).contains("FIRE IN ENGINE ROOM", "PLEASE CALL ME");
    }

    @ParameterizedTest
    @ValueSource(strings = {"own other identify", "other own identify", "own identify other", "other identify own"})
    void twoCallersThatASupervisorTookForOneHaveAnAlertEachAgain(String steps) {
        String other = "mmsi:240000999";
        Ship ship = coast.ship(0, SHIP, 0);
        for (String step : steps.split(" ", -1)) {
            if (step.equals("identify")) {
                ship.label = other;
            } else {
                coast.tell(0, word(CALL, "dsc", step.equals("own") ? SHIP : other, null, 0));
            }
            coast.pass(2_000);
        }
        assertThat(coast.active()).hasSize(1);

        ship.label = null;
        coast.pass(2_000);

        assertThat(coast.active())
                .map(alert -> alert.identity() + " " + alert.track())
                .containsExactlyInAnyOrder(SHIP + " " + ship.id, other + " 0");
        assertThat(ship.emergency).isEqualTo(DISTRESS);
    }

    @ParameterizedTest
    @ValueSource(strings = {SHIP, "mmsi:240000999", SHIP + " mmsi:240000999", "mmsi:240000999 " + SHIP})
    void andEachCancelsOnlyItsOwnCall(String cancellers) {
        String other = "mmsi:240000999";
        Ship ship = coast.ship(0, SHIP, 0);
        coast.tell(0, word(CALL, "dsc", other, null, 0));
        say(CALL, "dsc", 0);
        ship.label = other;
        coast.pass(2_000);
        var calling = new ArrayList<>(List.of(SHIP, other));

        for (String identity : cancellers.split(" ", -1)) {
            coast.tell(0, word(CANCELLATION, "dsc", identity, null, 0));
            coast.tell(0, word(CANCELLATION, "relay", identity, null, 0));
            calling.remove(identity);
        }
        assertThat(coast.active()).hasSameSizeAs(calling);
        ship.label = null;
        coast.pass(2_000);

        assertThat(coast.active()).map(Alert::identity).isEqualTo(calling);
        assertThat(ship.emergency).isEqualTo(calling.contains(SHIP) ? DISTRESS : NONE);
    }

    @ParameterizedTest
    @CsvSource({
        "X+ Y+ join X- X+ old, X Y",
        "X+ Y+ join Y- X+ X-, ''",
        "X+ Y+ Y- join Y-, X",
        "X+ X- Y+ join X-, Y",
        "X+ join Y-, X",
        "Y+ join X-, Y",
        "Y+ join Y- part late, X",
        "Y+ join Y- late, X",
        "Y+ Y- join late, X"
    })
    void andSoInEveryOrder(String steps, String calling) {
        var identities = Map.of("X", "mmsi:240000999", "Y", SHIP);
        Ship ship = coast.ship(0, SHIP, 0);
        Hear lateCopy = word(CALL, "relay", identities.get("X"), null, 0);
        Hear lateCall = word(CALL, "dsc", identities.get("X"), null, 0);

        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "join" -> ship.label = identities.get("X");
                case "part" -> ship.label = null;
                case "late" -> coast.tell(0, lateCall);
                case "old" -> coast.tell(0, lateCopy);
                default ->
                    coast.tell(
                            0,
                            word(
                                    step.endsWith("+") ? CALL : CANCELLATION,
                                    "dsc",
                                    identities.get(step.substring(0, 1)),
                                    null,
                                    0));
            }
            coast.pass(4_000);
        }
        ship.label = null;
        coast.pass(2_000);

        assertThat(coast.active())
                .map(Alert::identity)
                .containsExactlyInAnyOrderElementsOf(
                        Maps.filterKeys(identities, calling::contains).values());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCloseOfEitherAlertFromBeforeTheyWereJoinedIsRefused(int which) {
        String other = "mmsi:240000999";
        Ship ship = coast.ship(0, SHIP, 0);
        say(CALL, "dsc", 0);
        coast.tell(0, word(CALL, "dsc", other, null, 0));
        Alert seen = coast.active().get(which);
        ship.label = other;
        coast.pass(2_000);

        long survivor = coast.active().getFirst().id();
        var close = new Act(Action.CLOSE, survivor, seen.version(), "north", null, 0, which == 0 ? 0 : seen.id());

        assertThat(coast.tell(0, close).result()).isEqualTo(Result.ESCALATED);
    }

    @Test
    void eachHasItsOwnPlaceAndWordsOnceTheyArePartedAndBothHaveTheNotes() {
        String other = "mmsi:240000999";
        Ship ship = coast.ship(0, SHIP, 0);
        Place far = Coast.north(4_000);
        coast.tell(
                0, new Hear(new Signal(CALL, DISTRESS, "dsc", other, coast.nowMs, coast.nowMs, far, "FIRE"), "feed"));
        coast.tell(0, new Act(Action.NOTE, coast.only().id(), 1, "north", "Lifeboat away"));
        say(CALL, "dsc", 0);
        ship.label = other;
        coast.pass(2_000);

        ship.label = null;
        coast.pass(2_000);

        assertThat(coast.active())
                .allMatch(alert -> alert.notes().toString().contains("Lifeboat away"))
                .extracting(Alert::identity, Alert::place, Alert::text)
                .containsExactlyInAnyOrder(tuple(SHIP, ship.place, null), tuple(other, far, "FIRE"));
    }

    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "0,true", "1,true"})
    void aCallLeavesANamesakeThatIsOnlyNearForTheShipThatIsThenHeardOnItsSpot(int shard, boolean forgets) {
        coast.forgets = forgets;
        Ship namesake = coast.ship(0, SHIP, 8_000);
        sayAt(CALL, SHIP, Coast.north(0), 0);
        coast.pass(5_000);

        Ship casualty = coast.ship(shard, SHIP, 0);
        coast.pass(3_000);
        sayAt(CANCELLATION, SHIP, namesake.place, 0);

        assertThat(coast.active()).map(Alert::track).containsExactly(casualty.id);
        assertThat(List.of(namesake.emergency, casualty.emergency)).containsExactly(NONE, DISTRESS);
    }

    /** Either may be a wrong place of the other, since neither has sent anything but distress. */
    @ParameterizedTest
    @CsvSource({SHIP + ",2500,0", SHIP + ",2500,1", SHIP + ",8000,1", "mmsi:972000000,400,0"})
    void ofTwoNamesakesThatHaveEachAnAlarmOneCancelsOnlyItsOwn(String identity, double northM, int shard) {
        Ship rescued = coast.ship(0, identity, 0);
        Ship casualty = coast.ship(shard, identity, northM);
        for (Ship ship : List.of(rescued, casualty)) {
            ship.isOnlyCalled = true;
            ship.reports("ais", DISTRESS);
        }
        coast.pass(3_000);

        rescued.cancels("ais");
        coast.pass(3_000);

        assertThat(coast.active()).map(Alert::track).containsExactly(casualty.id);
    }

    @Test
    void aCalmShipCancelsNoCallOnATrackMilesOffAndIsToldSo() {
        Ship calm = coast.ship(0, SHIP, 0);
        Ship casualty = coast.ship(0, SHIP, 8_000);
        casualty.isOnlyCalled = true;
        casualty.reports("ais", DISTRESS);
        coast.pass(3_000);

        assertThat(coast.tell(0, word(CANCELLATION, "dsc", SHIP, calm.place, 0)).result())
                .isEqualTo(Result.AMBIGUOUS);
        assertThat(coast.only())
                .matches(alert -> alert.isActive() && alert.notes().size() == 1);
    }

    @ParameterizedTest
    @CsvSource({"0,8000,0,15000", "0,8000,1,15000", "8000,0,1,15000", "8000,0,0,0", "0,8000,1,0"})
    void aCasualtyThatIsHeardLateGetsItsCallThoughANamesakeHasCalledToo(
            double firstM, double secondM, int shard, long laterMs) {
        Ship namesake = coast.ship(0, SHIP, 8_000);
        sayAt(CALL, SHIP, Coast.north(firstM), 0);
        sayAt(CALL, SHIP, Coast.north(secondM), 0);
        Ship casualty = coast.ship(shard, SHIP, 0);
        coast.pass(laterMs);

        sayAt(CANCELLATION, SHIP, namesake.place, 0);
        coast.pass(1_000);

        assertThat(coast.active()).map(Alert::track).containsExactly(casualty.id);
    }

    @Test
    void aCallWithNoPositionReachesALateNamesakeThoughItHasJoinedOneThatHadOne() {
        Ship first = coast.ship(0, SHIP, 0);
        sayAt(CALL, SHIP, first.place, 0);
        say(CALL, "dsc", 0);

        Ship second = coast.ship(1, SHIP, 50_000);
        coast.pass(15_000);

        assertThat(coast.active()).map(Alert::track).containsExactly(first.id, second.id);
    }

    @Test
    void aCallFromAShipsOwnPlaceStaysWithHerWhereverSheStops() {
        Ship casualty = coast.ship(0, SHIP, 0);
        Ship namesake = coast.ship(1, SHIP, 30_000);
        sayAt(CALL, SHIP, casualty.place, 0);
        coast.pass(3_000);

        casualty.sailsTo(2_500);
        namesake.sailsTo(500);
        coast.pass(15_000);

        assertThat(coast.active()).map(Alert::track).containsExactly(casualty.id);
    }

    @Test
    void aCallWithAnOldPlaceDoesNotLeaveItsShipForTheTrackOfItsOwnRepeat() {
        Ship casualty = coast.ship(0, SHIP, 5_000);
        sayAt(CALL, SHIP, Coast.north(0), 0);
        Ship repeat = coast.ship(0, SHIP, 0);
        repeat.isOnlyCalled = true;
        repeat.reports("dsc", DISTRESS);
        coast.pass(3_000);

        assertThat(casualty.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void butNotForOneThatCouldOnlyHaveComeFromThereSince() {
        Ship near = coast.ship(0, SHIP, 8_000);
        Ship far = coast.ship(1, SHIP, -2_200);
        sayAt(CALL, SHIP, Coast.north(0), 0);
        coast.pass(3_000);

        coast.pass(10 * MINUTE_MS);
        far.reports("ais", NONE);
        coast.pass(3_000);

        assertThat(coast.active()).map(Alert::track).contains(near.id);
    }

    @Test
    void norDoesACallerCancelTheNamelessBoatThatWasTakenForIt() {
        Ship boat = coast.ship(0, SHIP, 0);
        boat.given = SHIP;
        boat.emergency = DISTRESS;
        boat.reports("camera", NONE);
        coast.pass(1_000);
        say(CALL, "dsc", 0);

        assertThat(say(CANCELLATION, "dsc", 0)).isEqualTo(Result.AMBIGUOUS);
        assertThat(boat.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void aNewCallSoundsThoughItOvertakesTheLastOnesCancellation() {
        say(CALL, "dsc", 0);
        act(Action.ACKNOWLEDGE, coast.only());
        coast.pass(20_000);
        say(CALL, "dsc", 0);

        say(CANCELLATION, "dsc", -10_000);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.acknowledged() == null);
    }

    @Test
    void aCopyThatAnotherShardRaisedIsNoEmergencyOnceItsAlertIsClosed() {
        Hear call = word(CALL, "phone", null, Coast.north(0), 0);
        coast.tell(0, call);
        Alert first = coast.only();
        coast.tell(1, call);

        act(Action.CLOSE, first);
        coast.pass(1_000);

        assertThat(coast.active()).isEmpty();
    }

    @Test
    void aCloseEndsNoOtherCasualtysCallOfTheSameSensorAndDate() {
        coast.tellAll(
                0,
                List.of(
                        word(CALL, "dsc", null, Coast.north(0), 0),
                        word(CALL, "dsc", SHIP, null, 0),
                        word(CALL, "dsc", "mmsi:240000456", Coast.north(9_000), 0)));

        act(Action.CLOSE, coast.active().getFirst());
        coast.pass(1_000);

        assertThat(coast.active()).map(Alert::identity).containsExactly(SHIP, "mmsi:240000456");
    }

    @Test
    void twoShardsThatHaveRaisedOneNamelessCallEndUpWithOneAlert() {
        Hear call = word(CALL, "phone", null, Coast.north(0), 0);
        List.of(2, 0, 1).forEach(shard -> coast.tell(shard, call));

        coast.pass(1_000);

        assertThat(coast.active()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCancellationThatFoundNoCraftEndsNoLateCallIfAnotherShardHasANamesake(boolean isReport) {
        say(CANCELLATION, "dsc", 0);
        coast.pass(5_000);
        Ship caller = coast.ship(0, SHIP, 0);
        coast.ship(1, SHIP, 14_000);

        if (isReport) {
            caller.reports("dsc", DISTRESS).setSignalTime(0, coast.nowMs - 10_000);
        } else {
            coast.tell(0, word(CALL, "dsc", SHIP, Coast.north(0), -10_000));
        }
        coast.pass(1_000);
        caller.crossesTo(2);
        coast.pass(1_000);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.track() == caller.id);
        assertThat(caller.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void aCloseDoesNotSwallowTheLateCallOfARaftNearby() {
        Hear first = word(CALL, "sat", null, Coast.north(0), 0);
        Hear second = word(CALL, "sat", null, Coast.north(150), 0);
        coast.tell(0, first);
        act(Action.CLOSE, coast.only());
        coast.pass(5_000);

        assertThat(coast.tell(0, first).result()).isEqualTo(Result.OVER);
        assertThat(coast.tell(0, second).result()).isEqualTo(Result.LISTED);
        assertThat(coast.active()).singleElement().matches(alert -> alert.doubt() != null);
    }

    @Test
    @KnownBug("slow-call-after-lone-cancellation-is-inactive")
    void aNewCallOfAClockThatHasBeenSeenToBeSlowIsActiveAfterALoneCancellation() {
        for (String identity : List.of("uas:1", "uas:2", SHIP)) {
            if (identity.equals(SHIP)) {
                say(CANCELLATION, "dsc", 0);
            }
            coast.pass(10_000);
            long saidMs = coast.nowMs - 20_000;
            coast.tell(0, new Hear(new Signal(CALL, DISTRESS, "slow", identity, saidMs, saidMs, null, null), "feed"));
        }

        assertThat(coast.active()).map(Alert::identity).contains(SHIP);
    }

    @Test
    @KnownBug("repeat-with-old-place-outlasts-cancellation")
    void aCallWithAWrongPlaceAndItsRepeatAsAReportHaveOneAlert() {
        coast.ship(0, SHIP, 5_000);
        coast.tell(0, word(CALL, "dsc", SHIP, Coast.north(0), 0));
        Ship repeat = coast.ship(0, SHIP, 0);
        repeat.isOnlyCalled = true;
        repeat.reports("dsc", DISTRESS);
        coast.pass(3_000);

        assertThat(coast.active()).hasSize(1);
    }

    @Test
    @KnownBug("old-wild-fix-invents-casualty")
    void aCallWithNoPlaceHasOneAlertJustAfterAWildFix() {
        coast.ship(0, SHIP, 0);
        coast.ship(0, SHIP, 200_000).isUnconfirmed = true;

        say(CALL, "dsc", 0);

        assertThat(coast.active()).hasSize(1);
    }

    @Test
    @KnownBug("one-casualty-sounds-twice")
    void aCallWithNoPlaceAndItsCraftsFirstFixOnAnotherShardSoundOnce() {
        coast.step();
        coast.ship(0, SHIP, 0).reports("ais", DISTRESS);

        coast.tell(1, word(CALL, "dsc", SHIP, null, 0));
        coast.pass(3_000);

        assertThat(coast.alerts).hasSize(1);
    }

    @Test
    void aTextDoesNotMoveACall() {
        sayAt(CALL, null, Coast.north(0), 0);

        coast.tell(
                0,
                new Hear(
                        new Signal(MENTION, NONE, "ais", null, coast.nowMs, coast.nowMs, Coast.north(170), "HELP"),
                        "feed"));

        assertThat(coast.only().place()).isEqualTo(Coast.north(0));
        assertThat(coast.only().notes()).anyMatch(note -> note.text().contains("39.1015, 23.2000"));
    }

    @Test
    void aCallWithNoPositionReachesANamesakeThatAppearsJustBeforeTheOtherCancels() {
        coast.ship(0, SHIP, 0);
        say(CALL, "dsc", 0);
        coast.pass(1_000);
        Ship namesake = coast.ship(1, SHIP, 100_000);

        sayAt(CANCELLATION, SHIP, Coast.north(0), 0);
        coast.pass(1_000);

        assertThat(coast.active()).map(Alert::track).containsExactly(namesake.id);
    }

    @Test
    void aShardThatIsAddedKnowsWhatHasEnded() {
        coast.knownShards = 2;
        List<Hear> calls = IntStream.range(0, 700)
                .mapToObj(craft -> word(CALL, "dsc", "uas:" + craft, null, 0))
                .toList();
        coast.tellAll(1, calls);
        for (List<Hear> some : Lists.partition(calls, 100)) {
            coast.tellAll(
                    1,
                    some.stream()
                            .map(call -> word(CANCELLATION, "dsc", call.signal().identity(), null, 0))
                            .toList());
        }

        coast.knownShards = 3;
        coast.pass(3_000);

        assertThat(coast.tellAll(2, calls)).allMatch(outcome -> outcome.result() == Result.OVER);
        assertThat(coast.alerts).hasSize(700);
    }

    @Test
    void aFreshCallTakesALateOnesAlertFromTheNamesakeThatWasWithinReach() {
        Ship namesake = coast.ship(0, SHIP, 18_000);
        sayAt(CALL, SHIP, Coast.north(0), -150 * MINUTE_MS);
        assertThat(coast.only().track()).isEqualTo(namesake.id);

        sayAt(CALL, SHIP, Coast.north(0), 0);
        coast.pass(3_000);
        assertThat(namesake.emergency).isEqualTo(NONE);
        namesake.cancels("ais");
        coast.pass(3_000);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.track() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aCallWithNoPositionSoundsOnceForANamesakeThatAppearsLater(int shard) {
        coast.ship(0, SHIP, 0);
        say(CALL, "dsc", 0);
        coast.pass(MINUTE_MS);
        Ship later = coast.ship(shard, SHIP, 100_000);
        coast.pass(MINUTE_MS);
        assertThat(later.emergency).isEqualTo(DISTRESS);

        act(Action.CLOSE, coast.active().getFirst());
        coast.pass(MINUTE_MS);

        assertThat(coast.alerts).hasSize(2);
        assertThat(coast.active()).map(Alert::track).containsExactly(later.id);
    }

    @Test
    void aDoubtEndsOnceEachOfItsSensorsHasBroughtTheCancellation() {
        long cancelledMs = coast.nowMs;
        say(CANCELLATION, "dsc", 0);
        List<String> relays = List.of("north", "south");
        relays.forEach(relay -> say(CALL, relay, cancelledMs - MINUTE_MS - coast.nowMs));

        for (String relay : relays) {
            assertThat(coast.active()).hasSize(1);
            say(CANCELLATION, relay, cancelledMs - coast.nowMs);
        }

        assertThat(coast.active()).isEmpty();
    }

    @Test
    void everyShardLearnsOfTwoClosesWhoseCallsHaveOneTime() {
        var overboard = new Hear(
                new Signal(CALL, Emergency.MAN_OVERBOARD, "dsc", SHIP, coast.nowMs, coast.nowMs, null, null), "feed");
        for (Hear call : List.of(word(CALL, "dsc", SHIP, null, 0), overboard)) {
            coast.tell(0, call);
            act(Action.CLOSE, coast.active().getFirst());
        }
        coast.pass(1_000);

        assertThat(coast.tell(1, overboard).result()).isEqualTo(Result.OVER);
    }

    @Test
    void aNamelessCallStaysClosedAfterManyOthers() {
        long firstMs = coast.nowMs;
        for (int caller = 0; caller < 40; caller++) {
            sayAt(CALL, null, Coast.north(5_000 * caller), 0);
            act(Action.CLOSE, coast.active().getFirst());
        }

        sayAt(CALL, null, Coast.north(0), firstMs - coast.nowMs);

        assertThat(coast.active()).isEmpty();
    }

    @Test
    void twoNamelessCallersAreOneOnlyWithinTheirCombinedError() {
        for (int northM : new int[] {0, 1_200}) {
            Place place = Coast.north(northM);
            sayAt(CALL, null, new Place(place.latE7(), place.lonE7(), 200), 0);
        }

        assertThat(coast.active()).hasSize(2);
    }

    @Test
    void aCallThatMayBeASlowClocksSoundsWithTheDoubtAfterALoneCancellation() {
        say(CANCELLATION, "dsc", 0);
        coast.pass(10_000);
        long saidMs = coast.nowMs - 20_000;

        coast.tell(0, new Hear(new Signal(CALL, DISTRESS, "slow", SHIP, saidMs, saidMs, null, null), "feed"));

        assertThat(coast.only())
                .matches(alert -> alert.priority() == Priority.EMERGENCY
                        && alert.acknowledged() == null
                        && alert.doubt() != null);
        coast.pass(MINUTE_MS);
        say(CALL, "slow", -20_000);
        assertThat(coast.active()).hasSize(1);
    }

    @Test
    void aSlowClocksCallAfterACloseIsAWarningUntilOneIsSurelyNew() {
        say(CALL, "dsc", 0);
        say(CANCELLATION, "dsc", 0);
        act(Action.CLOSE, coast.only());

        for (Priority expected : List.of(Priority.WARNING, Priority.EMERGENCY)) {
            coast.pass(12_000);
            long saidMs = coast.nowMs - 20_000;
            coast.tell(0, new Hear(new Signal(CALL, DISTRESS, "slow", SHIP, saidMs, saidMs, null, null), "feed"));
            assertThat(coast.active()).map(Alert::priority).containsExactly(expected);
        }
    }

    @Test
    void aCloseCoversASecondFeedsCopyButNoSecondCall() {
        long calledMs = coast.nowMs;
        say(CALL, "ais", 0);
        coast.pass(MINUTE_MS);
        act(Action.CLOSE, coast.only());

        assertThat(say(CALL, "ais", calledMs + 30 - coast.nowMs)).isEqualTo(Result.OVER);
        assertThat(say(CALL, "ais", calledMs + 20_000 - coast.nowMs)).isEqualTo(Result.LISTED);
    }

    @Test
    void aCallThatItsCancellationHasOvertakenLeavesOneInactiveAlert() {
        long calledMs = coast.nowMs - MINUTE_MS;
        say(CANCELLATION, "ais", 0);

        say(CALL, "ais", calledMs - coast.nowMs);
        say(CALL, "ais", calledMs - coast.nowMs);

        assertThat(coast.only()).matches(alert -> !alert.isActive() && !alert.isClosed());
    }

    @Test
    void aResendDoesNotKeepAnAlertFresh() {
        long calledMs = coast.nowMs;
        for (int resend = 0; resend < 2; resend++) {
            say(CALL, "dsc", calledMs - coast.nowMs);
            coast.pass(10 * MINUTE_MS);
        }

        assertThat(coast.only().isStale()).isTrue();
    }

    @Test
    void aNamelessCallIsCancelledFromItsPlaceAndARoughOneSwallowsNoOther() {
        sayAt(CALL, null, rough(5_000), 0);
        sayAt(CALL, null, Coast.north(0), 0);
        assertThat(coast.active()).hasSize(2);

        sayAt(CANCELLATION, null, Coast.north(0), 0);

        assertThat(coast.active()).map(Alert::place).containsExactly(rough(5_000));
    }

    @Test
    void anAlertLeavesABoatThatASupervisorTookForItsCaller() {
        say(CALL, "dsc", 0);
        Ship boat = coast.ship(0, "none", 0);
        boat.given = SHIP;
        coast.pass(2_000);
        assertThat(boat.emergency).isEqualTo(DISTRESS);

        boat.given = "mmsi:240000999";
        Ship caller = coast.ship(1, SHIP, 87_000);
        coast.pass(3_000);

        assertThat(boat.emergency).isEqualTo(NONE);
        assertThat(coast.only())
                .extracting(Alert::identity, Alert::track, Alert::place)
                .containsExactly(SHIP, caller.id, caller.place);
    }

    @Test
    void theSameWordsAreAnotherNoteOnceTheirAuthorHasSeenTheFirst() {
        say(CALL, "dsc", 0);
        List<String> written = List.of("Contact lost", "Contact regained", "Contact lost", "Contact lost");

        for (int attempt = 0; attempt < 2; attempt++) {
            for (int version = 1; version <= written.size(); version++) {
                coast.tell(0, new Act(Action.NOTE, coast.only().id(), version, "north", written.get(version - 1)));
            }
        }

        assertThat(coast.only().notes()).map(Alert.Note::text).isEqualTo(written);
    }

    @Test
    void soAreThoseOfANoteThatCameWithAMergedAlert() {
        Ship ship = coast.ship(0, SHIP, 0);
        say(CALL, "dsc", 0);
        coast.tell(0, word(CALL, "dsc", "mmsi:240000999", null, 0));
        coast.tell(0, new Act(Action.NOTE, coast.active().getLast().id(), 1, "north", "No answer"));
        ship.label = "mmsi:240000999";
        coast.pass(2_000);

        Alert survivor = coast.active().getFirst();
        coast.tell(0, new Act(Action.NOTE, survivor.id(), survivor.version(), "north", "No answer"));

        assertThat(coast.active().getFirst().notes()).map(Alert.Note::text).containsExactly("No answer", "No answer");
    }

    @Test
    void anAcknowledgedStormSoundsForAFurtherCaller() {
        List<Hear> flood = IntStream.rangeClosed(0, Room.MOST_FRESH_OF_A_SOURCE)
                .mapToObj(craft -> word(CALL, "dsc", "uas:" + craft, null, 0))
                .toList();
        coast.tellAll(0, flood);
        act(Action.ACKNOWLEDGE, coast.active().getLast());

        assertThat(say(CALL, "dsc", 0)).isEqualTo(Result.FULL);

        assertThat(coast.active().getLast()).matches(storm -> storm.count() == 2 && storm.acknowledged() == null);
    }

    @Test
    void casualtiesOfAnEarlierReleaseThatHaveNoRoomAreCounted() {
        for (int craft = 0; craft < Room.MOST_FRESH_OF_A_SOURCE + 100; craft++) {
            Ship ship = coast.ship(0, "uas:" + craft, craft);
            ship.emergency = DISTRESS;
            ship.reports("radar", NONE);
        }

        coast.step();

        assertThat(coast.active().getLast().count()).isEqualTo(100);
    }

    private void act(Action action, Alert seen) {
        coast.tell(0, new Act(action, seen.id(), seen.version(), "north", null));
    }

    private Result say(Signal.Type type, String sensor, long fromNowMs) {
        return coast.tell(0, word(type, sensor, SHIP, null, fromNowMs)).result();
    }

    private void sayAt(Signal.Type type, @Nullable String identity, Place place, long fromNowMs) {
        coast.tell(0, word(type, "sat", identity, place, fromNowMs));
    }

    private Hear word(
            Signal.Type type, String sensor, @Nullable String identity, @Nullable Place place, long fromNowMs) {
        return new Hear(
                new Signal(
                        type,
                        type == CALL ? DISTRESS : NONE,
                        sensor,
                        identity,
                        coast.nowMs + fromNowMs,
                        coast.nowMs,
                        place,
                        null),
                "feed");
    }

    private Hear text(String words) {
        return new Hear(new Signal(MENTION, NONE, "ais", SHIP, coast.nowMs, coast.nowMs, null, words), "feed");
    }

    private static Place rough(double northM) {
        Place place = Coast.north(northM);
        return new Place(place.latE7(), place.lonE7(), 20_000);
    }
}
