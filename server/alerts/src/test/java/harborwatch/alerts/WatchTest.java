package harborwatch.alerts;

import static harborwatch.model.Emergency.DISTRESS;
import static harborwatch.model.Emergency.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.alerts.Coast.Ship;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test also runs with a takeover before every step. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class WatchTest {
    private static final String SHIP = "mmsi:240000123";
    private static final long MINUTE_MS = 60_000;

    private final Coast coast = new Coast();

    WatchTest(boolean forgets) {
        coast.forgets = forgets;
    }

    @Test
    void aCallWithNoPositionGoesStaleAndStaysUntilAPersonClosesIt() {
        Hear call = call("dsc", 0);
        assertThat(coast.tell(0, call).result()).isEqualTo(Result.LISTED);
        coast.pass(40 * 24 * 60 * MINUTE_MS);
        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.isStale() && alert.place() == null);

        act(0, Action.CLOSE, coast.only());
        assertThat(coast.tell(0, call).result()).isEqualTo(Result.OVER);
        assertThat(coast.only().isClosed()).isTrue();
        assertThat(coast.tell(0, call("dsc", 0)).result()).isEqualTo(Result.LISTED);
        assertThat(coast.alerts).hasSize(2);
    }

    @Test
    void aBeaconThatIsHoursLateIsShownWhereItWas() {
        long saidMs = coast.nowMs - 300 * MINUTE_MS;
        var late =
                new Signal(Signal.Type.CALL, Emergency.EPIRB, "sat", null, saidMs, coast.nowMs, Coast.north(0), null);

        coast.tell(0, new Hear(late, "feed"));
        coast.tell(0, new Hear(late, "feed"));

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.version() == 1);
        assertThat(coast.only().place()).isEqualTo(Coast.north(0));
        assertThat(coast.only().notes())
                .map(Alert.Note::text)
                .containsExactly("This came 300 min late. It is dated 2027-01-15T03:00:00Z.");
        assertThat(coast.only().calledMs()).isEqualTo(late.saidMs());
    }

    @Test
    void aCallGoesToItsShipWhenThatIsFoundAndKeepsItsAcknowledgement() {
        coast.tell(0, call("dsc", 0));
        act(0, Action.ACKNOWLEDGE, coast.only());
        coast.pass(20 * MINUTE_MS);

        Ship ship = coast.ship(2, SHIP, 0);
        coast.nowMs += 10_000;
        coast.pass(2_000);

        assertThat(coast.only().track()).isEqualTo(ship.id);
        assertThat(coast.only().place()).isEqualTo(ship.place);
        assertThat(coast.only().acknowledged()).isNotNull();
    }

    @Test
    void aShipThatIsFoundByItsOwnSignalHasTheAlertOfItsCall() {
        coast.tell(0, call("dsc", 0));
        coast.pass(2_000);

        Ship ship = coast.ship(1, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.pass(3_000);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.track() == ship.id);
        assertThat(ship.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void twoShardsThatEachRaisedOneCallAreLeftWithTheOlderAlert() {
        Hear call = call("dsc", 0);
        long older = alertOf(coast.tell(2, call)).id();
        Alert younger = alertOf(coast.tell(1, call));
        coast.pass(3_000);

        assertThat(coast.active()).map(Alert::id).containsExactly(older);
        assertThat(coast.alerts.get(younger.id())).matches(alert -> alert.isClosed() && alert.into() == older);
    }

    @Test
    void soAreTheyIfTheCallIsCancelledBeforeTheTwoMeet() {
        coast.ship(1, SHIP, 0);
        Hear call = call("dsc", 1_000);
        coast.tellAll(1, List.of(call));
        coast.tellAll(2, List.of(call, cancellation("dsc", 0)));
        coast.pass(3_000);

        assertThat(coast.alerts.values())
                .hasSize(2)
                .filteredOn(alert -> !alert.isClosed())
                .singleElement()
                .matches(alert -> !alert.isActive());
    }

    @Test
    void anAlertThatLeavesAheadOfItsOtherRowIsOnOneShardThroughout() {
        coast.tell(0, call("dsc", 0));
        coast.sendsCases = false;
        Ship ship = coast.ship(1, SHIP, 0);

        coast.pass(20 * MINUTE_MS);
        assertThat(coast.storedAlerts()).isOne();
        assertThat(coast.only().version()).isOne();

        coast.sendsCases = true;
        coast.pass(1_000);
        assertThat(coast.only().track()).isEqualTo(ship.id);
    }

    @Test
    void anAlertKeepsItsIdThroughHandoffsNewIdsAndMerges() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();
        ship.crossesTo(1);
        coast.step();
        ship.reports("ais", DISTRESS);
        ship.takesANewId();
        coast.step();
        Ship survivor = coast.ship(1, SHIP, 10);
        ship.mergesInto(survivor);
        coast.step();

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.track() == survivor.id);
        assertThat(survivor.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void aMergeOfTwoCasualtiesLeavesTheOlderAlertWithTheOthersAcknowledgementAndNotes() {
        Ship first = coast.ship(0, SHIP, 0);
        first.reports("ais", DISTRESS);
        coast.step();
        long older = coast.only().id();
        Ship second = coast.ship(0, SHIP, 900);
        second.reports("ais", DISTRESS);
        coast.step();
        Alert younger = coast.active().getLast();
        coast.tell(0, new Act(Action.ACKNOWLEDGE, younger.id(), 1, "south", "calling her"));

        first.mergesInto(second);
        coast.step();

        assertThat(coast.active()).map(Alert::id).containsExactly(older);
        assertThat(coast.active().getFirst().acknowledged())
                .extracting(Alert.Mark::by)
                .isEqualTo("south");
        assertThat(coast.active().getFirst().notes())
                .map(Alert.Note::text)
                .containsExactly(
                        "calling her",
                        "A signal of 2027-01-15T08:00:00Z gave the position 39.1000, 23.2000, within 100 m.");
        assertThat(coast.alerts.get(younger.id())).extracting(Alert::into).isEqualTo(older);
    }

    @Test
    void anAlertWhoseTrackEndsIsLostAndGoesOnWhereverItsCraftIsFoundAgain() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();
        ship.ends();
        coast.pass(MINUTE_MS);
        assertThat(coast.only()).matches(alert -> alert.isLost() && !alert.isActive() && !alert.isClosed());

        act(0, Action.ACKNOWLEDGE, coast.only());
        Ship again = coast.ship(1, SHIP, 0);
        again.reports("ais", DISTRESS);
        coast.pass(1_000);
        assertThat(coast.only()).matches(alert -> !alert.isLost() && alert.isActive() && alert.track() == again.id);
        assertThat(coast.only().acknowledged()).isNotNull();
    }

    @Test
    void anAcknowledgementDoesNotCoverACallAfterALongSilence() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();
        act(0, Action.ACKNOWLEDGE, coast.only());
        coast.pass(16 * MINUTE_MS);

        ship.reports("ais", DISTRESS);
        coast.step();

        assertThat(coast.active()).singleElement().matches(alert -> alert.acknowledged() == null);
        assertThat(coast.alerts).hasSize(2);
    }

    @Test
    void calmReportsTakeTheEmergencyOffATrackButOnlyMakeItsAlertStale() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();
        coast.pass(15 * MINUTE_MS);
        assertThat(ship.emergency).isEqualTo(DISTRESS);

        ship.reports("ais", NONE);
        coast.pass(1_000);

        assertThat(ship.emergency).isEqualTo(NONE);
        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.isStale());
    }

    @Test
    void aCasualtyOfAnEarlierReleaseGetsAnAlert() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.emergency = Emergency.SQUAWK_7700;
        ship.reports("radar", NONE);
        coast.pass(1_000);
        assertThat(coast.only()).matches(alert -> alert.emergency() == ship.emergency && SHIP.equals(alert.identity()));

        ship.cancels("dsc");
        coast.step();
        assertThat(coast.only().isActive()).isFalse();
    }

    @Test
    void theFirstAcknowledgementStandsAndNoneCoversAnEscalation() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("adsb", Emergency.SQUAWK_7600);
        coast.step();
        Alert seen = coast.only();
        act(0, Action.ACKNOWLEDGE, seen);
        Alert acknowledged = coast.only();
        assertThat(coast.tell(0, new Act(Action.ACKNOWLEDGE, seen.id(), 1, "south", null)))
                .isEqualTo(new AlertOutcome(Result.DONE, acknowledged));

        ship.reports("adsb", Emergency.SQUAWK_7500);
        coast.step();

        assertThat(act(0, Action.ACKNOWLEDGE, acknowledged)).isEqualTo(Result.ESCALATED);
        assertThat(act(0, Action.CLOSE, acknowledged)).isEqualTo(Result.ESCALATED);
        assertThat(coast.only().acknowledged()).isNull();
        assertThat(coast.only().notes())
                .map(Alert.Note::text)
                .containsExactly(
                        "The emergency has changed from squawk_7600 to squawk_7500.",
                        "This has changed since north acknowledged it.");
        assertThat(act(0, Action.ACKNOWLEDGE, coast.only())).isEqualTo(Result.DONE);
    }

    @Test
    void aCloseClearsTheTrackAndAFurtherSignalRaisesANewAlert() {
        Ship ship = coast.ship(0, SHIP, 0);
        long calledMs = coast.nowMs;
        ship.reports("ais", DISTRESS);
        coast.step();
        act(0, Action.CLOSE, coast.only());

        Observations marked = ship.reports("ais", DISTRESS);
        marked.setSignalTime(0, calledMs);
        coast.step();
        assertThat(ship.emergency).isEqualTo(NONE);
        assertThat(coast.only().isClosed()).isTrue();

        ship.reports("ais", DISTRESS);
        coast.step();
        assertThat(ship.emergency).isEqualTo(DISTRESS);
        assertThat(coast.active()).singleElement().matches(alert -> alert.version() == 1);
    }

    @Test
    void aCancellationEndsACallThatAnotherFeedStillOffersButNotANewOne() {
        Hear first = call("north", 0);
        coast.tell(0, first);
        coast.pass(10_000);
        Hear cancellation = cancellation("south", 0);
        coast.tell(1, cancellation);
        coast.pass(2_000);
        assertThat(coast.only()).matches(alert -> !alert.isActive() && !alert.isClosed());

        assertThat(coast.tell(0, offeredAgain(first)).result()).isEqualTo(Result.OVER);
        assertThat(coast.tell(0, call("north", 0)).result()).isEqualTo(Result.LISTED);
        coast.tell(0, offeredAgain(cancellation));
        assertThat(coast.alerts).hasSize(2);
        assertThat(coast.active()).hasSize(1);
    }

    @Test
    void aCancellationOnOneShardEndsACallThatComesLaterToAnother() {
        coast.ship(1, SHIP, 0).cancels("dsc");
        coast.pass(20 * MINUTE_MS);

        assertThat(coast.tell(2, call("other", 21 * MINUTE_MS)).result()).isEqualTo(Result.OVER);
        assertThat(coast.only()).matches(alert -> !alert.isActive() && !alert.isClosed());
    }

    @Test
    void aCancellationCatchesAnAlertThatIsOnItsWay() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();
        ship.crossesTo(2);

        coast.tell(0, cancellation("dsc", 0));
        coast.pass(1_000);

        assertThat(coast.only().isActive()).isFalse();
        assertThat(ship.emergency).isEqualTo(NONE);
    }

    @Test
    void whatIsActiveIsTheSameInWhateverOrderTheWordsCome() {
        var random = new Random(1);
        var inDistress = new ArrayList<String>();
        var inDoubt = new ArrayList<String>();
        for (int craft = 0; craft < 40; craft++) {
            String identity = "uas:" + craft;
            var words = new ArrayList<Hear>();
            boolean cancels = false;
            for (int ageMs = 300_000; ageMs > 0; ageMs -= random.nextBoolean() ? 1 : random.nextInt(1, 200_000)) {
                cancels = random.nextBoolean();
                words.add(word(
                        cancels ? Signal.Type.CANCELLATION : Signal.Type.CALL,
                        "feed-" + random.nextInt(3),
                        identity,
                        ageMs));
            }
            Collections.shuffle(words, random);
            int split = random.nextInt(words.size());
            coast.tellAll(0, words.subList(0, split));
            words.subList(split, words.size()).forEach(word -> coast.tell(0, word));
            if (!cancels) {
                inDistress.add(identity);
            } else if (mayEndWithASlowClocksCall(words)) {
                inDoubt.add(identity);
            }
        }

        assertThat(coast.active()).map(Alert::identity).doesNotHaveDuplicates();
        assertThat(coast.active())
                .filteredOn(alert -> !(inDoubt.contains(alert.identity())
                        && alert.priority() == Priority.WARNING
                        && alert.doubt() != null))
                .map(Alert::identity)
                .containsExactlyInAnyOrderElementsOf(inDistress);
    }

    @Test
    void aCallThatMayBeNewFromASlowClockIsShownWithTheDoubtUntilItIsSure() {
        coast.tell(0, call("dsc", 20_000));
        Hear cancellation = cancellation("dsc", 10_000);
        coast.tell(0, cancellation);

        coast.tell(0, slow(call("slow", 0), 15_000));
        coast.tell(0, offeredAgain(cancellation));
        assertThat(coast.active()).singleElement().matches(alert -> alert.doubt() != null);
        act(0, Action.ACKNOWLEDGE, coast.active().getFirst());

        coast.pass(MINUTE_MS);
        coast.tell(0, slow(call("slow", 0), 15_000));
        assertThat(coast.active())
                .singleElement()
                .matches(alert -> alert.doubt() == null && alert.acknowledged() == null);
    }

    @Test
    void aSenderWithASlowClockCancelsItsOwnCallEvenOneInDoubt() {
        coast.tell(0, cancellation("dsc", 0));
        coast.tell(0, slow(call("slow", 0), 400_000));
        assertThat(coast.active()).hasSize(1);
        coast.pass(10_000);

        coast.tell(0, slow(cancellation("slow", 0), 400_000));

        assertThat(coast.only().isActive()).isFalse();
    }

    @Test
    void whatAWrongClusterClockHasDatedHidesNoCallOnceThatIsCorrected() {
        long weekMs = 7 * 24 * 60 * MINUTE_MS;
        coast.nowMs += weekMs;
        coast.tell(0, call("dsc", 1_000));
        coast.tell(0, cancellation("dsc", 0));
        coast.nowMs -= weekMs;
        coast.forgets = true;
        coast.pass(1_000);

        assertThat(coast.tell(0, call("dsc", 0)).result()).isEqualTo(Result.LISTED);
    }

    @Test
    void anAlertSkipsTheVersionsThatLostRecordsMayHaveHadOnceInARepair() {
        coast.tell(0, call("dsc", 0));
        coast.forgets = false;

        coast.versionSkip = 1_000;
        coast.pass(2_000);

        assertThat(coast.only().version()).isEqualTo(1_002);
    }

    @Test
    void theAlertOfAShipThatHasSunkIsNeitherTakenNorCancelledByANamesake() {
        Ship namesake = coast.ship(1, SHIP, 50_000);
        Ship sunk = coast.ship(0, SHIP, 0);
        sunk.reports("ais", DISTRESS);
        coast.pass(30 * MINUTE_MS);

        sunk.ends();
        coast.pass(MINUTE_MS);
        namesake.cancels("ais");
        coast.pass(1_000);

        assertThat(coast.only()).matches(alert -> alert.isLost() && alert.track() == sunk.id);
    }

    @Test
    void aCraftThatCallsAndCancelsByTurnsHasFewAlertsAndEachCallSounds() {
        Ship ship = coast.ship(0, SHIP, 0);
        for (int turn = 0; turn < 30; turn++) {
            ship.reports("ais", DISTRESS);
            coast.pass(1_000);
            assertThat(coast.active()).singleElement().matches(alert -> alert.acknowledged() == null);
            act(0, Action.ACKNOWLEDGE, coast.active().getFirst());
            ship.cancels("ais");
            coast.pass(1_000);
            assertThat(ship.emergency).isEqualTo(NONE);
        }

        assertThat(coast.alerts).hasSize(Calls.MOST_CANCELLED);
    }

    @Test
    void aLeapOfTheClockIsNoSilence() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();

        coast.nowMs += 60 * MINUTE_MS;
        ship.reports("ais", NONE);
        coast.pass(1_000);

        assertThat(coast.only().isStale()).isFalse();
        assertThat(ship.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void norIsOneThatAnAlertMissedOnItsWayBetweenShards() {
        Ship ship = coast.ship(0, SHIP, 0);
        ship.reports("ais", DISTRESS);
        coast.step();
        ship.crossesTo(1);

        coast.nowMs += 60 * MINUTE_MS;
        coast.pass(1_000);
        coast.nowMs -= 60 * MINUTE_MS;
        coast.forgets = true;
        coast.pass(1_000);

        assertThat(coast.only().isStale()).isFalse();
    }

    @Test
    void aMentionIsALesserAlertWithItsWordsWhichACallEscalates() {
        Ship ship = coast.ship(0, SHIP, 0);
        var signal =
                new Signal(Signal.Type.MENTION, NONE, "ais", SHIP, coast.nowMs, coast.nowMs, null, "WHO SENT MAYDAY?");
        coast.tell(0, new Hear(signal, "feed"));
        Alert mention = coast.only();
        assertThat(mention).matches(alert -> alert.priority() == Priority.WARNING && alert.track() == ship.id);
        assertThat(mention.text()).isEqualTo(signal.text());
        assertThat(ship.emergency).isEqualTo(NONE);

        coast.tell(0, call("dsc", 0));

        assertThat(coast.only().priority()).isEqualTo(Priority.EMERGENCY);
        assertThat(act(0, Action.ACKNOWLEDGE, mention)).isEqualTo(Result.ESCALATED);
        assertThat(ship.emergency).isEqualTo(DISTRESS);
    }

    @Test
    void closingAMentionAnswersNoCall() {
        var signal = new Signal(Signal.Type.MENTION, NONE, "ais", SHIP, coast.nowMs, coast.nowMs, null, "MAYDAY?");
        coast.tell(0, new Hear(signal, "feed"));
        act(0, Action.CLOSE, coast.only());

        assertThat(coast.tell(0, call("ais", 5_000)).result()).isEqualTo(Result.LISTED);
    }

    @Test
    void aStormIsOneAlertBeyondItsSendersRoomAndHidesNoOtherCall() {
        var outcomes = coast.tellAll(
                0,
                IntStream.range(0, Room.MOST_FRESH_OF_A_SOURCE + 500)
                        .mapToObj(craft -> word(Signal.Type.CALL, "broken", "uas:" + craft, 0))
                        .toList());
        assertThat(outcomes)
                .filteredOn(outcome -> outcome.result() == Result.FULL)
                .hasSize(500);
        assertThat(coast.alerts).hasSize(Room.MOST_FRESH_OF_A_SOURCE + 1);
        assertThat(coast.active()).filteredOn(alert -> alert.count() == 500).hasSize(1);

        assertThat(coast.tell(0, call("dsc", 0)).result()).isEqualTo(Result.LISTED);
        coast.tell(0, word(Signal.Type.CANCELLATION, "broken", "uas:7", 0));
        coast.pass(1_000);
        assertThat(coast.tell(0, word(Signal.Type.CALL, "broken", "uas:1400", 0))
                        .result())
                .isEqualTo(Result.LISTED);
    }

    @Test
    void theOldestClosedAlertsAreHandedOverWhenThereAreTooMany() {
        coast.tell(0, call("dsc", 0));
        act(0, Action.CLOSE, coast.only());
        Alert oldest = coast.only();

        coast.tellAll(
                0,
                IntStream.range(0, Watch.MOST_CLOSED)
                        .mapToObj(i -> {
                            var copy = new AlertDraft(
                                    1_000 + i, oldest.on(), oldest.priority(), coast.nowMs, oldest.origin());
                            copy.closed = new Alert.Mark("north", coast.nowMs);
                            return new Restore(copy.toAlert());
                        })
                        .toList());
        coast.mayDrop = false;
        coast.nowMs += MINUTE_MS / 2;
        coast.step();
        assertThat(coast.storedAlerts()).isEqualTo(Watch.MOST_CLOSED + 1);

        coast.mayDrop = true;
        coast.nowMs += MINUTE_MS / 2;
        coast.step();

        assertThat(coast.crowdedOut).containsExactly(oldest);
        assertThat(coast.storedAlerts()).isEqualTo(Watch.MOST_CLOSED);
    }

    @Test
    void allTheClosedAlertsOfALargerClustersBackupAreKept() {
        coast.mayDrop = true;
        coast.tellAll(
                0,
                IntStream.rangeClosed(0, Watch.MOST_CLOSED)
                        .mapToObj(i -> {
                            var closed = new AlertDraft(
                                    1_000 + i,
                                    Cause.DISTRESS,
                                    Priority.EMERGENCY,
                                    coast.nowMs,
                                    new Alert.Origin(1, 1, coast.nowMs));
                            closed.closed = new Alert.Mark("north", coast.nowMs);
                            return new Restore(closed.toAlert());
                        })
                        .toList());
        coast.nowMs += MINUTE_MS / 2;
        coast.step();

        assertThat(coast.storedAlerts()).isEqualTo(Watch.MOST_CLOSED + 1);
    }

    /** A call came after another feed's later cancellation, and some feed's own last word is a call. */
    private static boolean mayEndWithASlowClocksCall(List<Hear> arrivals) {
        List<Signal> words = arrivals.stream().map(Hear::signal).toList();
        List<Signal> calls =
                words.stream().filter(word -> word.type() == Signal.Type.CALL).toList();
        Function<Signal, Stream<Signal>> endsOf =
                call -> words.stream().filter(end -> !calls.contains(end) && end.saidMs() > call.saidMs());
        return calls.stream()
                        .anyMatch(call ->
                                endsOf.apply(call).noneMatch(end -> end.sensor().equals(call.sensor())))
                && calls.stream()
                        .anyMatch(call -> endsOf.apply(call)
                                .anyMatch(end -> !end.sensor().equals(call.sensor())
                                        && words.indexOf(end) < words.indexOf(call)));
    }

    private Result act(int shard, Action action, Alert seen) {
        return coast.tell(shard, new Act(action, seen.id(), seen.version(), "north", null))
                .result();
    }

    private Hear call(String sensor, long ageMs) {
        return word(Signal.Type.CALL, sensor, SHIP, ageMs);
    }

    private Hear cancellation(String sensor, long ageMs) {
        return word(Signal.Type.CANCELLATION, sensor, SHIP, ageMs);
    }

    private Hear word(Signal.Type type, String sensor, String identity, long ageMs) {
        long saidMs = coast.nowMs - ageMs;
        Emergency emergency = type == Signal.Type.CALL ? DISTRESS : NONE;
        return new Hear(new Signal(type, emergency, sensor, identity, saidMs, saidMs, null, null), sensor);
    }

    /** With its time, and no age. */
    private Hear offeredAgain(Hear word) {
        return dated(word, word.signal().saidMs());
    }

    private Hear slow(Hear word, long errorMs) {
        return dated(word, word.signal().saidMs() - errorMs);
    }

    private Hear dated(Hear word, long saidMs) {
        Signal was = word.signal();
        return new Hear(
                new Signal(was.type(), was.emergency(), was.sensor(), was.identity(), saidMs, coast.nowMs, null, null),
                word.sender());
    }

    private static Alert alertOf(AlertOutcome outcome) {
        return Objects.requireNonNull(outcome.alert());
    }

    @Test
    void aTextWithNoWordForTroubleIsACautionUntilOneComes() {
        coast.ship(0, SHIP, 0);
        coast.tell(0, text(SHIP, "RUDDER GONE IN SURF"));
        Alert caution = coast.only();
        assertThat(caution.priority()).isEqualTo(Priority.CAUTION);

        coast.tell(0, text(SHIP, "Taking water"));

        assertThat(coast.only().priority()).isEqualTo(Priority.WARNING);
        assertThat(act(0, Action.ACKNOWLEDGE, caution)).isEqualTo(Result.ESCALATED);
    }

    @Test
    void aFloodOfTextsTakesNoRoomFromItsSourcesCalls() {
        Ship ship = coast.ship(0, SHIP, 0);
        for (int sender = 0; sender <= Room.MOST_FRESH_OF_A_SOURCE; sender++) {
            coast.tell(0, text("mmsi:" + (211_000_000 + sender), "WHAT IS FOR DINNER"));
        }

        coast.tell(0, call("dsc", 0));

        assertThat(ship.emergency).isEqualTo(DISTRESS);
    }

    private Hear text(String identity, String words) {
        return new Hear(
                new Signal(Signal.Type.MENTION, NONE, "ais", identity, coast.nowMs, coast.nowMs, null, words), "feed");
    }

    @Test
    void aDeadSensorHasOneAlertThatClosesOnceItIsHeardAndAcknowledged() {
        var dead = new DeadSensors(new TreeMap<>(Map.of("radar", coast.nowMs)));
        coast.tell(0, dead);
        coast.tell(0, dead);
        Alert alert = coast.only();
        assertThat(alert)
                .matches(one -> one.on() == Cause.SENSOR && one.version() == 1 && "radar".equals(one.sensor()));
        assertThat(act(0, Action.CLOSE, alert)).isEqualTo(Result.STILL_ACTIVE);

        coast.tell(0, new DeadSensors(new TreeMap<>()));
        assertThat(coast.only()).matches(one -> !one.isActive() && !one.isClosed());

        assertThat(coast.tell(0, new Act(Action.ACKNOWLEDGE, alert.id(), 1, "north", null))
                        .alert())
                .matches(Alert::isClosed);
    }

    @Test
    void aShelvingEndsWithItsTimeOrWithACall() {
        coast.tell(0, text(SHIP, "TAKING WATER"));
        assertThat(shelve(2_000)).isEqualTo(Result.DONE);
        assertThat(coast.only()).matches(one -> one.shelved() != null && one.acknowledged() == null);
        coast.pass(3_000);
        assertThat(coast.only().shelved()).isNull();

        assertThat(shelve(600_000)).isEqualTo(Result.DONE);
        coast.tell(0, call("dsc", 0));

        assertThat(coast.only().shelved()).isNull();
        assertThat(shelve(600_000)).isEqualTo(Result.TOO_GRAVE);
    }

    private Result shelve(long forMs) {
        Alert seen = coast.only();
        return coast.tell(0, new Act(Action.SHELVE, seen.id(), seen.version(), "north", null, coast.nowMs + forMs))
                .result();
    }
}
