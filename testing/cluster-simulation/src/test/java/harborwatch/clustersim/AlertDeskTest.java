package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Cells;
import harborwatch.model.Condition;
import harborwatch.model.Correction;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertCommand.Recall;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import harborwatch.stream.gateway.UnavailableException;
import harborwatch.stream.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a gateway's commands find their shards, with real workers and trackers. */
final class AlertDeskTest {
    private static final String SHIP = "mmsi:240000123";
    private static final String OTHER = "mmsi:240000456";
    private static final int LAT_E7 = 100_000_000;

    private record Boat(String identity, int latE7) {}

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 30);
    private final AlertRecord alerts = cluster.record.alerts;
    private final List<Boat> boats = new ArrayList<>();
    private long lastSeq;

    AlertDeskTest() {
        cluster.sensors.stop();
        cluster.hosts.forEach(Host::start);
        cluster.scheduler.runFor(5_000);
        cluster.scheduler.every(1_000, () -> boats.forEach(boat -> cluster.sensors.send(fixOf(boat))));
    }

    @Test
    void aCallIsListedUntilItsCraftHasATrackAndThenIsThatTracksAlert() {
        assertThat(say(Signal.Type.CALL, SHIP).result()).isEqualTo(Result.LISTED);

        long track = launch(SHIP, awayFromHome());
        assertThat(alerts.newest.values()).singleElement().matches(alert -> alert.track() == track);
        assertThat(emergencyOf(track)).isEqualTo(Emergency.DISTRESS);
        assertThat(say(Signal.Type.CALL, SHIP).result()).isEqualTo(Result.PLACED);

        assertThat(say(Signal.Type.CANCELLATION, SHIP).result()).isEqualTo(Result.OVER);
        assertThat(emergencyOf(track)).isEqualTo(Emergency.NONE);
        assertThat(alerts.newest.values()).singleElement().matches(alert -> !alert.isActive());
    }

    @Test
    void aCallFindsATrackByWhatItSendsThoughASupervisorHasRenamedOrRemovedIt() {
        long renamed = launch(SHIP, LAT_E7);
        correct(Correction.Action.IDENTIFY, renamed, LAT_E7, "mmsi:240000789");
        launch(OTHER, LAT_E7 + 1_000_000);
        correct(Correction.Action.END, trackOf(OTHER), LAT_E7 + 1_000_000, null);

        assertThat(alertOf(say(Signal.Type.CALL, SHIP)).track()).isEqualTo(renamed);
        long removed = alertOf(say(Signal.Type.CALL, OTHER)).track();
        assertThat(say(Signal.Type.CANCELLATION, "mmsi:240000789").result()).isEqualTo(Result.AMBIGUOUS);
        say(Signal.Type.CANCELLATION, SHIP);

        assertThat(emergencyOf(renamed)).isEqualTo(Emergency.NONE);
        assertThat(emergencyOf(removed)).isEqualTo(Emergency.DISTRESS);
        assertThat(rows().isOnScreen(cluster.record.tracks.rowOf(removed))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlert(boolean isRenamed) {
        launch(SHIP, LAT_E7);
        long second = launch(isRenamed ? OTHER : SHIP, LAT_E7 + 2_000_000);
        if (isRenamed) {
            correct(Correction.Action.IDENTIFY, second, LAT_E7 + 2_000_000, SHIP);
        }

        assertThat(say(Signal.Type.CALL, SHIP).result()).isEqualTo(Result.PLACED);
        assertThat(say(Signal.Type.CANCELLATION, SHIP).result()).isEqualTo(Result.AMBIGUOUS);
        assertThat(alerts.newest.values()).hasSize(2).allMatch(Alert::isActive);
    }

    @Test
    void aCasualtyThatIsKnownOnlyByItsCallIsNotCancelledWithAFarNamesake() {
        launch(SHIP, LAT_E7);
        signalFrom(LAT_E7 + 2_000_000);

        assertThat(say(Signal.Type.CANCELLATION, SHIP).result()).isEqualTo(Result.AMBIGUOUS);
        assertThat(alerts.newest.values()).singleElement().matches(Alert::isActive);
    }

    @Test
    void norIsOneWhoseNamesakeHasSentASingleFix() {
        launch(SHIP, LAT_E7);
        signalFrom(LAT_E7);
        cluster.sensors.send(fixOf(new Boat(SHIP, LAT_E7 + 20_000_000)));
        cluster.scheduler.runFor(15_000);

        assertThat(say(Signal.Type.CANCELLATION, SHIP).result()).isEqualTo(Result.AMBIGUOUS);
        assertThat(alerts.newest.values()).singleElement().matches(Alert::isActive);
    }

    @Test
    void aCallWhosePositionIsFarOffIsCancelledFromThere() {
        launch(SHIP, LAT_E7);
        signalFrom(LAT_E7 + 2_000_000);
        Alert raised = alerts.newest.values().iterator().next();

        long nowMs = cluster.scheduler.nowMs();
        var placed =
                new Signal(Signal.Type.CANCELLATION, Emergency.NONE, "dsc", SHIP, nowMs, nowMs, raised.place(), null);

        assertThat(outcomeOf(new Hear(placed, "feed")).result()).isEqualTo(Result.OVER);
        assertThat(alerts.newest.values()).singleElement().matches(alert -> !alert.isActive());
    }

    @Test
    void aCallIsAnsweredOnlyOnceItsAlertIsPublished() {
        say(Signal.Type.CALL, SHIP);
        launch(SHIP, awayFromHome());
        say(Signal.Type.CANCELLATION, SHIP);

        assertThat(say(Signal.Type.CALL, SHIP).alert()).isNotNull().matches(Alert::isActive);
    }

    @Test
    void aTrackThatOnlyACallHasStartedNearbyIsNoSecondShip() {
        launch(SHIP, LAT_E7);
        signalFrom(LAT_E7 + 1_000_000);

        assertThat(say(Signal.Type.CALL, SHIP).result()).isEqualTo(Result.PLACED);
        assertThat(say(Signal.Type.CANCELLATION, SHIP).result()).isEqualTo(Result.OVER);
        assertThat(alerts.newest.values()).singleElement().matches(alert -> !alert.isActive());
    }

    @Test
    void aSilentShardHoldsUpNoCallAndItsAlertTakesOverLater() {
        int latE7 = awayFromHome();
        launch(SHIP, latE7);
        Alert first = alertOf(say(Signal.Type.CALL, SHIP));
        cluster.isLost = message -> message instanceof Message.Ask ask && ask.shard() == shardAt(latE7);

        Alert second = alertOf(say(Signal.Type.CALL, SHIP));
        assertThat(submit(acknowledge(first)).exceptionNow()).isInstanceOf(UnavailableException.class);
        cluster.isLost = _ -> false;

        assertThat(alerts.survivorOf(second.id()).id()).isEqualTo(first.id());
        var close = new Act(Action.CLOSE, second.id(), second.version(), "north", "all are ashore");
        assertThat(outcomeOf(close).result()).isEqualTo(Result.MERGED);
        assertThat(alertOf(outcomeOf(acknowledge(second)))).matches(alert -> alert.id() == first.id());
        assertThat(alerts.survivorOf(first.id()).acknowledged()).isNotNull();
    }

    @Test
    void aNoteThatIsResentLongAfterItsAlertWasMergedIsKeptOnce() {
        long track = launch(SHIP, LAT_E7);
        say(Signal.Type.CALL, SHIP);
        Alert younger = alertOf(say(Signal.Type.CALL, OTHER));
        var note = new Act(Action.NOTE, younger.id(), younger.version(), "north", "No answer");
        outcomeOf(note);
        correct(Correction.Action.IDENTIFY, track, LAT_E7, OTHER);
        cluster.scheduler.runFor(60_000);

        assertThat(alertOf(outcomeOf(note)).notes()).map(Alert.Note::text).containsExactly("No answer");
    }

    @Test
    void soIsOneThatFirstCameAfterTheMergeButTheSameWordsOnALaterVersionAreNew() {
        long track = launch(SHIP, LAT_E7);
        say(Signal.Type.CALL, SHIP);
        Alert younger = alertOf(say(Signal.Type.CALL, OTHER));
        Alert noted = alertOf(outcomeOf(new Act(Action.NOTE, younger.id(), younger.version(), "north", "No answer")));
        correct(Correction.Action.IDENTIFY, track, LAT_E7, OTHER);
        cluster.scheduler.runFor(3_000);
        var again = new Act(Action.NOTE, younger.id(), noted.version(), "north", "No answer");
        outcomeOf(again);
        cluster.scheduler.runFor(60_000);

        assertThat(alertOf(outcomeOf(again)).notes()).map(Alert.Note::text).containsExactly("No answer", "No answer");
    }

    @Test
    void anAcknowledgementOfAMergedAlertCoversNoLaterWords() {
        long track = launch(SHIP, LAT_E7);
        say(Signal.Type.CALL, SHIP);
        Alert younger = alertOf(say(Signal.Type.CALL, OTHER));
        correct(Correction.Action.IDENTIFY, track, LAT_E7, OTHER);
        cluster.scheduler.runFor(3_000);
        assertThat(outcomeOf(acknowledge(younger)).result()).isEqualTo(Result.DONE);

        long nowMs = cluster.scheduler.nowMs();
        outcomeOf(new Hear(
                new Signal(Signal.Type.MENTION, Emergency.NONE, "ais", SHIP, nowMs, nowMs, null, "FIRE"), "feed"));

        assertThat(outcomeOf(acknowledge(younger)).result()).isEqualTo(Result.ESCALATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCallReachesItsShipOnASilentShardThoughANamesakeIsFoundFirst(boolean isPlaced) {
        int edgeE7 = edgeOfNextShard();
        long namesake = launch(SHIP, edgeE7 - 500_000);
        long caller = launch(SHIP, edgeE7);
        cluster.isLost = message -> message instanceof Message.Ask ask && ask.shard() == shardAt(edgeE7);

        outcomeOf(word(Signal.Type.CALL, SHIP, isPlaced ? new Place(edgeE7, 0, 10) : null));

        assertThat(emergencyOf(caller)).isEqualTo(Emergency.DISTRESS);
        assertThat(emergencyOf(namesake)).isEqualTo(isPlaced ? Emergency.NONE : Emergency.DISTRESS);
        assertThat(alerts.newest.values()).filteredOn(Alert::isActive).hasSize(isPlaced ? 1 : 2);
    }

    @Test
    void aTextGoesBackToItsShipWhenAMergeIsUndone() {
        long survivor = launch(SHIP, LAT_E7);
        long sender = launch(OTHER, LAT_E7 + 20_000);
        long nowMs = cluster.scheduler.nowMs();
        outcomeOf(new Hear(
                new Signal(Signal.Type.MENTION, Emergency.NONE, "ais", OTHER, nowMs, nowMs, null, "FIRE"), "feed"));

        cluster.sensors.send(new Correction(
                        Correction.Action.MERGE,
                        new Correction.Target(sender, shardAt(LAT_E7 + 20_000)),
                        new Correction.Target(survivor, shardAt(LAT_E7)),
                        null)
                .toObservation("test", ++lastSeq, cluster.scheduler.nowMs(), LAT_E7 + 20_000, 0));
        cluster.scheduler.runFor(3_000);
        assertThat(alerts.newest.values()).map(Alert::track).containsExactly(survivor);
        long suppressed = IntStream.range(0, rows().size())
                .filter(row -> (rows().flags(row) & TrackRows.FLAG_SUPPRESSED) != 0)
                .mapToLong(rows()::id)
                .max()
                .orElseThrow();
        correct(Correction.Action.UNDO, suppressed, LAT_E7 + 20_000, null);
        cluster.scheduler.runFor(8_000);

        assertThat(alerts.newest.values())
                .singleElement()
                .matches(alert -> OTHER.equals(alert.identity()) && alert.track() != survivor && alert.track() != 0);
    }

    @Test
    void aReportOfDistressThatCannotReachItsTrackRaisesItsAlertMeanwhile() {
        int edgeE7 = veryEdgeOfNextShard();
        long casualty = launch(SHIP, edgeE7 - 400);
        cluster.isLost = message -> message instanceof Message.Delivery;

        signalFrom(edgeE7 + 400);
        cluster.scheduler.runFor(3_000);
        assertThat(alerts.newest.values()).filteredOn(Alert::isActive).hasSize(1);

        cluster.isLost = _ -> false;
        cluster.scheduler.runFor(10_000);
        assertThat(alerts.newest.values())
                .singleElement()
                .matches(alert -> alert.isActive() && alert.track() == casualty);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewCasualtyAtAnEdgeIsNotKeptWaiting(boolean isBesideAnother) {
        int edgeE7 = veryEdgeOfNextShard();
        if (isBesideAnother) {
            launch(SHIP, edgeE7 - 400);
            signalFrom(edgeE7 - 400);
        }
        var sighting = new Observations();
        long timeMs = cluster.scheduler.nowMs() - (isBesideAnother ? 0 : 2_600);
        int row = sighting.add("drone", ++lastSeq, timeMs, edgeE7 + 14_000, 0);
        sighting.errM[row] = 10;
        sighting.condition[row] = Condition.with(Condition.NONE, Emergency.MAN_OVERBOARD);
        cluster.sensors.send(sighting);
        cluster.scheduler.runFor(400);

        assertThat(alerts.newest.values()).map(Alert::emergency).contains(Emergency.MAN_OVERBOARD);
    }

    @Test
    void ifThatIsClosedTheReportRaisesNoOtherOnceItArrives() {
        int edgeE7 = veryEdgeOfNextShard();
        launch(SHIP, edgeE7 - 400);
        cluster.isLost = message -> message instanceof Message.Delivery;
        signalFrom(edgeE7 + 400);
        cluster.scheduler.runFor(3_000);
        Alert seen = alerts.newest.values().iterator().next();
        outcomeOf(new Act(Action.CLOSE, seen.id(), seen.version(), "north", null));

        cluster.isLost = _ -> false;
        cluster.scheduler.runFor(10_000);

        assertThat(alerts.newest.values()).noneMatch(Alert::isActive);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNamelessOneOnANamedShipEndsWithOneAlert(boolean isClosedMeanwhile) {
        int edgeE7 = veryEdgeOfNextShard();
        long ship = launch(SHIP, edgeE7 - 100);
        cluster.isLost = message -> message instanceof Message.Delivery;
        var sighting = new Observations();
        int row = sighting.add("drone", ++lastSeq, cluster.scheduler.nowMs(), edgeE7 + 100, 0);
        sighting.errM[row] = 10;
        sighting.condition[row] = Condition.with(Condition.NONE, Emergency.DISTRESS);
        cluster.sensors.send(sighting);
        cluster.scheduler.runFor(4_000);
        Alert seen = alerts.newest.values().iterator().next();
        if (isClosedMeanwhile) {
            outcomeOf(new Act(Action.CLOSE, seen.id(), seen.version(), "north", null));
        }

        cluster.isLost = _ -> false;
        cluster.scheduler.runFor(10_000);

        if (isClosedMeanwhile) {
            assertThat(alerts.newest.values()).noneMatch(Alert::isActive);
        } else {
            assertThat(alerts.newest.values())
                    .singleElement()
                    .matches(alert -> alert.isActive() && alert.track() == ship);
        }
        assertThat(emergencyOf(ship)).isEqualTo(isClosedMeanwhile ? Emergency.NONE : Emergency.DISTRESS);
    }

    @Test
    void aCancellationIsNotConfirmedWhileItsShardIsSilent() {
        int latE7 = awayFromHome();
        long track = launch(SHIP, latE7);
        say(Signal.Type.CALL, SHIP);
        cluster.isLost = message -> message instanceof Message.Ask ask && ask.shard() == shardAt(latE7);

        Hear cancellation = word(Signal.Type.CANCELLATION, SHIP, null);
        assertThat(submit(cancellation).exceptionNow()).isInstanceOf(UnavailableException.class);
        cluster.isLost = _ -> false;

        assertThat(outcomeOf(cancellation).result()).isEqualTo(Result.OVER);
        assertThat(emergencyOf(track)).isEqualTo(Emergency.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNamesakeOnASilentShardCancelsNoAlarm(boolean isPlaced) {
        int latE7 = edgeOfNextShard() + 2_000_000;
        launch(SHIP, LAT_E7);
        long casualty = launch(SHIP, latE7);
        assertThat(shardAt(latE7)).isNotEqualTo(shardAt(LAT_E7));
        signalFrom(latE7);
        cluster.isLost = message -> message instanceof Message.Ask ask && ask.shard() == shardAt(LAT_E7);

        var answer = submit(word(Signal.Type.CANCELLATION, SHIP, isPlaced ? new Place(LAT_E7, 0, 200_000) : null));

        assertThat(emergencyOf(casualty)).isEqualTo(Emergency.DISTRESS);
        assertThat(answer.exceptionNow()).isInstanceOf(UnavailableException.class);

        cluster.isLost = _ -> false;
        outcomeOf(word(Signal.Type.CANCELLATION, SHIP, new Place(latE7, 0, 10)));
        assertThat(emergencyOf(casualty)).as("after its own cancellation").isEqualTo(Emergency.NONE);
    }

    @Test
    void norDoesItsCallTakeTheAlertOfOneWithNoPosition() {
        int edgeE7 = edgeOfNextShard();
        long casualty = launch(SHIP, edgeE7 - 500_000);
        launch(SHIP, edgeE7);
        say(Signal.Type.CALL, SHIP);
        cluster.isLost = message -> message instanceof Message.Ask ask && ask.shard() == shardAt(edgeE7);

        outcomeOf(word(Signal.Type.CALL, SHIP, new Place(edgeE7, 0, 10)));

        assertThat(emergencyOf(casualty)).isEqualTo(Emergency.DISTRESS);
    }

    @Test
    void aNamelessCallThatIsRepeatedWhileItsShardIsSilentEndsUpWithOneAlert() {
        Hear call = word(Signal.Type.CALL, null, new Place(LAT_E7, 0, 10));
        Alert first = alertOf(outcomeOf(call));
        cluster.isLost = message -> message instanceof Message.Ask ask && ask.shard() == shardAt(LAT_E7);

        outcomeOf(call);

        assertThat(alerts.newest.values())
                .filteredOn(Alert::isActive)
                .map(Alert::id)
                .containsExactly(first.id());
    }

    @Test
    void anAlertOfABackupIsUnknownUntilItIsRestoredAndNoLaterAlertTakesItsId() {
        var stored = new AlertDraft(1 << 12 | 2, Cause.DISTRESS, Priority.EMERGENCY, 1, new Alert.Origin(2, 9, 1));
        stored.emergency = Emergency.SART;
        stored.identity = OTHER;
        assertThat(outcomeOf(acknowledge(stored.toAlert())).result()).isEqualTo(Result.UNKNOWN);

        outcomeOf(new Restore(stored.toAlert()));
        outcomeOf(acknowledge(stored.toAlert()));
        assertThat(alertOf(outcomeOf(new Restore(stored.toAlert()))).acknowledged())
                .isNotNull();

        IntStream.range(0, 12).forEach(craft -> say(Signal.Type.CALL, "uas:" + craft));
        assertThat(alerts.newest).hasSize(13);
    }

    @Test
    void aBackupRecallsEveryCaseOfEveryShardOnce() {
        long nowMs = cluster.scheduler.nowMs();
        var _ = submitAll(IntStream.range(0, 5 * Recall.PAGE)
                .<AlertCommand>mapToObj(craft -> new Hear(
                        new Signal(
                                Signal.Type.CALL, Emergency.DISTRESS, "dsc", "uas:" + craft, nowMs, nowMs, null, null),
                        "feed"))
                .toList());

        var ids = new ArrayList<Long>();
        for (int page = 0; page < 6; page++) {
            outcomeOf(new Recall(false, ids.isEmpty() ? Long.MIN_VALUE : ids.getLast() + 1))
                    .recalled()
                    .forEach(row -> ids.add(row.id()));
        }

        assertThat(ids).hasSize(5 * Recall.PAGE).containsExactlyInAnyOrderElementsOf(alerts.newest.keySet());
    }

    private AlertOutcome say(Signal.Type type, String identity) {
        return outcomeOf(word(type, identity, null));
    }

    private Hear word(Signal.Type type, @Nullable String identity, @Nullable Place place) {
        long nowMs = cluster.scheduler.nowMs();
        Emergency emergency = type == Signal.Type.CALL ? Emergency.DISTRESS : Emergency.NONE;
        return new Hear(new Signal(type, emergency, "dsc", identity, nowMs, nowMs, place, null), "feed");
    }

    private void signalFrom(int latE7) {
        Observations fix = fixOf(new Boat(SHIP, latE7));
        fix.condition[0] = Condition.with(Condition.NONE, Emergency.DISTRESS);
        cluster.sensors.send(fix);
        cluster.scheduler.runFor(1_000);
    }

    private static Act acknowledge(Alert seen) {
        return new Act(Action.ACKNOWLEDGE, seen.id(), seen.version(), "north", null);
    }

    private AlertOutcome outcomeOf(AlertCommand command) {
        return submit(command).resultNow().getFirst();
    }

    private CompletableFuture<List<AlertOutcome>> submit(AlertCommand command) {
        return submitAll(List.of(command));
    }

    private CompletableFuture<List<AlertOutcome>> submitAll(List<AlertCommand> commands) {
        var outcomes = Objects.requireNonNull(cluster.host(1).process())
                .router
                .alerts()
                .submit(commands);
        cluster.scheduler.runFor(5_000);
        return outcomes;
    }

    private long launch(String identity, int latE7) {
        boats.add(new Boat(identity, latE7));
        cluster.scheduler.runFor(8_000);
        return IntStream.range(0, rows().size())
                .filter(row -> rows().isOnScreen(row) && Math.abs(rows().latE7(row) - latE7) < 1_000)
                .mapToLong(rows()::id)
                .findFirst()
                .orElseThrow();
    }

    private long trackOf(String identity) {
        return rows().id(IntStream.range(0, rows().size())
                .filter(row -> rows().identity(row) == Identity.keyOf(identity))
                .findFirst()
                .orElseThrow());
    }

    private void correct(Correction.Action action, long track, int latE7, @Nullable String identity) {
        var target = new Correction.Target(track, shardAt(latE7));
        cluster.sensors.send(new Correction(action, target, Correction.Target.NONE, identity)
                .toObservation("test", ++lastSeq, cluster.scheduler.nowMs(), latE7, 0));
        cluster.scheduler.runFor(2_000);
    }

    private Observations fixOf(Boat boat) {
        var fix = new Observations();
        int row = fix.add("ais", ++lastSeq, cluster.scheduler.nowMs(), boat.latE7, 0);
        fix.setIdentity(row, boat.identity);
        fix.errM[row] = 5;
        fix.speedMps[row] = 0;
        fix.courseDeg[row] = 0;
        return fix;
    }

    /** A latitude on another shard than the one that the ship's identity picks. */
    private int awayFromHome() {
        int home = cluster.foundingCells.ownerOf(Cells.leafFor(Identity.keyOf(SHIP)));
        return IntStream.iterate(LAT_E7, latE7 -> latE7 + 100_000)
                .filter(latE7 -> shardAt(latE7) != home)
                .findFirst()
                .orElseThrow();
    }

    private int edgeOfNextShard() {
        return IntStream.iterate(LAT_E7, latE7 -> latE7 + 500_000)
                .filter(latE7 -> shardAt(latE7) != shardAt(LAT_E7))
                .findFirst()
                .orElseThrow();
    }

    private int veryEdgeOfNextShard() {
        return IntStream.iterate(LAT_E7, latE7 -> latE7 + 100)
                .filter(latE7 -> shardAt(latE7) != shardAt(LAT_E7))
                .findFirst()
                .orElseThrow();
    }

    private int shardAt(int latE7) {
        return cluster.foundingCells.ownerOf(Cells.leafAt(latE7, 0));
    }

    private Emergency emergencyOf(long track) {
        return Condition.emergency(rows().condition(cluster.record.tracks.rowOf(track)));
    }

    private TrackRows rows() {
        return cluster.record.tracks.rows();
    }

    private static Alert alertOf(AlertOutcome outcome) {
        return Objects.requireNonNull(outcome.alert());
    }
}
