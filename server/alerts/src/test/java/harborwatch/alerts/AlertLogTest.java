package harborwatch.alerts;

import static harborwatch.model.Emergency.DISTRESS;
import static harborwatch.model.Emergency.MAN_OVERBOARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import harborwatch.alerts.Coast.Ship;
import harborwatch.model.Emergency;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Signal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an open alert has once shown stays on it: its gravest kind, and its notes. */
final class AlertLogTest {
    private static final String SHIP = "mmsi:240000123";
    private static final String OTHER = "mmsi:240000999";

    private final Coast coast = new Coast();
    private final Ship ship = coast.ship(0, SHIP, 0);

    @ParameterizedTest
    @CsvSource({"DISTRESS,MAN_OVERBOARD,false", "DISTRESS,EPIRB,true", "SQUAWK_7700,SQUAWK_7500,true"})
    void oneGraverCallOutlastsTheLesserOnesThatGoOn(Emergency lesser, Emergency graver, boolean forgets) {
        coast.forgets = forgets;
        ship.reports("ais", lesser);
        coast.step();
        call(SHIP, graver, null);
        act(Action.ACKNOWLEDGE, null);
        for (int report = 0; report < 10; report++) {
            ship.reports("ais", lesser);
            coast.pass(20_000);
        }

        assertThat(List.of(coast.only().emergency(), ship.emergency)).containsOnly(graver);
        assertThat(coast.only().acknowledged()).isNotNull();
        assertThat(notes()).singleElement().asString().contains(lesser.label(), graver.label());
    }

    @Test
    void aLesserKindIsNotedAndSoundsOnce() {
        call(SHIP, MAN_OVERBOARD, null);
        act(Action.ACKNOWLEDGE, null);
        call(SHIP, DISTRESS, null);
        assertThat(coast.only().acknowledged()).isNull();

        act(Action.ACKNOWLEDGE, null);
        call(SHIP, DISTRESS, null);
        assertThat(coast.only().acknowledged()).isNotNull();
        assertThat(coast.only().emergency()).isEqualTo(MAN_OVERBOARD);
        assertThat(notes()).filteredOn(note -> note.contains("distress")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"DISTRESS,DONE", "MAN_OVERBOARD,ESCALATED"})
    void onlyAKindThatChangesTheEmergencyOutdatesAVersion(Emergency next, Result result) {
        call(SHIP, Emergency.EPIRB, null);
        Alert seen = coast.only();
        call(SHIP, next, null);

        assertThat(coast.tell(0, new Act(Action.ACKNOWLEDGE, seen.id(), seen.version(), "north", null))
                        .result())
                .isEqualTo(result);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMergeKeepsTheGraverKind(boolean isOlders) {
        ship.reports("ais", isOlders ? MAN_OVERBOARD : DISTRESS);
        coast.pass(1_000);
        Ship twin = coast.ship(0, SHIP, 900);
        twin.reports("ais", isOlders ? DISTRESS : MAN_OVERBOARD);
        coast.step();
        twin.mergesInto(ship);
        coast.step();

        assertThat(coast.active()).map(Alert::emergency).containsExactly(MAN_OVERBOARD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theKindOfAnotherCallerLeavesWithItsCall(boolean isMerged) {
        coast.forgets = true;
        call(SHIP, DISTRESS, null);
        ship.label = isMerged ? null : OTHER;
        call(OTHER, MAN_OVERBOARD, null);
        ship.label = OTHER;
        coast.pass(2_000);
        assertThat(coast.active()).map(Alert::emergency).containsExactly(MAN_OVERBOARD);

        ship.label = null;
        coast.pass(2_000);
        assertThat(coast.active())
                .extracting(Alert::identity, Alert::emergency)
                .containsExactlyInAnyOrder(tuple(SHIP, DISTRESS), tuple(OTHER, MAN_OVERBOARD));
    }

    @Test
    void aFullAlertRefusesANoteButNeitherAnAcknowledgementNorAClose() {
        call(SHIP, DISTRESS, null);
        List<String> written = numbered("note ", 100);
        written.forEach(note -> assertThat(act(Action.NOTE, note)).isEqualTo(Result.DONE));

        assertThat(act(Action.NOTE, "one more")).isEqualTo(Result.FULL);
        assertThat(act(Action.ACKNOWLEDGE, "mine")).isEqualTo(Result.DONE);
        assertThat(coast.tell(0, new Act(Action.NOTE, coast.only().id(), 1, "north", "note 7"))
                        .result())
                .as("a request that is sent again")
                .isEqualTo(Result.DONE);
        assertThat(numbered("again ", 100).stream().map(note -> act(Action.ACKNOWLEDGE, note)))
                .endsWith(Result.DONE, Result.FULL);
        call(SHIP, MAN_OVERBOARD, null);
        assertThat(act(Action.ACKNOWLEDGE, "seen")).isEqualTo(Result.DONE);
        assertThat(act(Action.CLOSE, "all ashore")).isEqualTo(Result.DONE);

        assertThat(coast.only().isClosed()).isTrue();
        assertThat(notes()).containsAll(written).contains("mine", "seen", "all ashore");
    }

    @Test
    void aFloodOfTextsPushesOutNeitherAnOfficersNoteNorAChangeOfKind() {
        call(SHIP, DISTRESS, null);
        call(SHIP, MAN_OVERBOARD, null);
        numbered("note ", 100).forEach(note -> act(Action.NOTE, note));
        List<String> before = notes();
        numbered("FIRE ", 300).forEach(text -> call(SHIP, DISTRESS, text));

        assertThat(notes()).hasSize(200).containsAll(before).endsWith("dsc heard: FIRE 299");
        assertThat(notes()).filteredOn(note -> note.contains("made room")).hasSize(1);
    }

    @Test
    void aMergeOfTwoFullAlertsKeepsTheNotesOfBoth() {
        Ship twin = coast.ship(0, SHIP, 900);
        List.of(ship, twin).forEach(one -> one.reports("ais", DISTRESS));
        coast.step();
        for (Alert alert : coast.active()) {
            numbered(alert.id() + ": ", 100)
                    .forEach(note -> coast.tell(0, new Act(Action.NOTE, alert.id(), 0, "north", note)));
        }
        twin.mergesInto(ship);
        coast.step();

        assertThat(coast.active().getFirst().notes())
                .filteredOn(note -> note.by().equals("north"))
                .hasSize(200);
    }

    private static List<String> numbered(String text, int count) {
        return IntStream.range(0, count).mapToObj(number -> text + number).toList();
    }

    private List<String> notes() {
        return coast.only().notes().stream().map(Alert.Note::text).toList();
    }

    private void call(String identity, Emergency kind, @Nullable String text) {
        var call = new Signal(Signal.Type.CALL, kind, "dsc", identity, coast.nowMs, coast.nowMs, null, text);
        coast.tell(0, new Hear(call, "feed"));
    }

    private Result act(Action action, @Nullable String note) {
        return coast.tell(0, new Act(action, coast.only().id(), coast.only().version(), "north", note))
                .result();
    }
}
