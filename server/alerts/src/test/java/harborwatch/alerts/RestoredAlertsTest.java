package harborwatch.alerts;

import static harborwatch.model.Emergency.DISTRESS;
import static harborwatch.model.Emergency.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.alerts.Coast.Ship;
import harborwatch.model.Identity;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Signal;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore changes no later decision. A backup with no cases is an earlier release's. */
final class RestoredAlertsTest {
    private static final String SHIP = "mmsi:240000123";
    private static final long MINUTE_MS = 60_000;

    private Coast coast = new Coast();
    private final long pastMs = coast.nowMs - 5 * MINUTE_MS;

    @Test
    void aStoryEndsTheSameWithRestoresAtRandomSteps() {
        var random = new Random(1);
        for (int story = 0; story < 100; story++) {
            var steady = new Coast();
            coast = new Coast();
            for (int turn = 0; turn < 8; turn++) {
                Hear word = word(random.nextBoolean(), "feed-" + random.nextInt(2), 10 * random.nextInt(6));
                assertThat(coast.tell(0, word).result())
                        .as("story %d", story)
                        .isEqualTo(steady.tell(0, word).result());
                coast = random.nextBoolean() ? coast.restoredAfter(0, true) : coast;
                assertThat(coast.alerts.values().stream().map(Alert::isActive))
                        .containsExactlyElementsOf(steady.alerts.values().stream()
                                .map(Alert::isActive)
                                .toList());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCallThatAnEarlierReleaseKeptInCapitalsCanBeCancelled(boolean hasCase) {
        String spelt = "MMSI:240000123";
        coast.tell(0, word(true, "dsc", 300));
        AlertDraft draft = coast.only().draft();
        draft.identity = spelt;
        var kept = new Case(draft);
        kept.calledAs = Identity.keyOf(spelt);
        kept.published = draft.toAlert();
        coast = new Coast();
        coast.tell(0, new AlertCommand.Restore(kept.published, hasCase ? kept.encode() : new byte[0]));
        coast.pass(2_000);

        coast.tell(
                0,
                new Hear(
                        new Signal(Signal.Type.CANCELLATION, NONE, "dsc", SHIP, coast.nowMs, coast.nowMs, null, null),
                        "feed"));

        assertThat(coast.only().isActive()).isFalse();
    }

    @Test
    void aNoteThatAnEarlierReleaseKeptIsNotAddedAgainByItsRepeat() {
        coast.tell(0, word(true, "dsc", 300));
        var first = new Act(Action.NOTE, coast.only().id(), 1, "north", "Calling her");
        coast.tell(0, first);
        coast.tell(0, new Act(Action.NOTE, coast.only().id(), 2, "north", "No answer"));
        coast = coast.restoredAfter(0, false);

        coast.tell(0, first);

        assertThat(coast.only().notes()).map(Alert.Note::text).containsOnlyOnce("Calling her");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCancellationEndsNoCallThatWasMadeAfterIt(boolean hasCases) {
        coast.tell(0, word(true, "dsc", 300));
        coast.pass(20_000);
        coast.tell(0, word(true, "dsc", 310));
        coast = coast.restoredAfter(MINUTE_MS, hasCases);

        coast.tell(0, word(false, "other", 302));

        assertThat(coast.only().isActive()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepeatOfACancelledCallRaisesNothing(boolean hasCases) {
        coast.tell(0, word(true, "dsc", 0));
        coast.tell(0, word(false, "dsc", 3));
        coast = coast.restoredAfter(MINUTE_MS, hasCases);

        assertThat(coast.tell(0, word(true, "dsc", 0)).result()).isEqualTo(Result.OVER);
        assertThat(coast.only().isActive()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSilentCasualtysAlertGoesToNoNamesake(boolean hasCases) {
        coast.ship(0, SHIP, 0).reports("south", DISTRESS);
        coast.ship(1, SHIP, 550_000).reports("north", DISTRESS);
        coast.step();
        coast = coast.restoredAfter(MINUTE_MS, hasCases);

        Ship north = coast.ship(1, SHIP, 550_000);
        coast.pass(3_000);

        assertThat(coast.active()).map(Alert::track).containsExactly(0L, north.id);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOutageIsNoSilence(boolean hasCases) {
        coast.ship(0, SHIP, 0).reports("ais", DISTRESS);
        coast.step();
        coast.tell(0, new Act(Action.ACKNOWLEDGE, coast.only().id(), 1, "north", null));
        coast = coast.restoredAfter(20 * MINUTE_MS, hasCases);
        coast.pass(2_000);

        coast.ship(1, SHIP, 0).reports("ais", DISTRESS);
        coast.pass(3_000);

        assertThat(coast.only()).matches(alert -> alert.isActive() && alert.acknowledged() != null);
    }

    @Test
    void aBackupCanTellThatACallHasJoinedAnAlertSinceSomeTime() {
        coast.tell(0, word(true, "dsc", 290));
        coast.tell(0, word(true, "dsc", 299));
        AlertCommand.Restore backedUp = backUp();

        assertThat(BackedUpCases.wasCalledAfter(backedUp, pastMs + 295_000)).isTrue();
        assertThat(BackedUpCases.wasCalledAfter(backedUp, pastMs + 299_500)).isFalse();
    }

    @Test
    void aBackupCanTellALostShelvingFromOneThatHasEnded() {
        coast.tell(0, mention("TAKING WATER"));
        AlertCommand.Restore before = backUp();
        AlertCommand.Restore shelved = shelveFor(MINUTE_MS);
        AlertCommand.Restore ended = shelveFor(0);
        assertThat(BackedUpCases.shelvingAfter(shelved, before)).as("lost").isNotNull();
        assertThat(BackedUpCases.shelvingAfter(before, shelved)).as("new").isNotNull();
        assertThat(BackedUpCases.shelvingAfter(shelved, ended)).as("ended").isNull();
        assertThat(BackedUpCases.shelvingAfter(ended, shelved))
                .as("its end lost")
                .isNull();

        shelved = shelveFor(1_000);
        coast.pass(3_000);
        assertThat(BackedUpCases.shelvingAfter(shelved, backUp())).as("run out").isNull();

        shelved = shelveFor(MINUTE_MS);
        coast.tell(0, word(true, "dsc", 304));
        assertThat(BackedUpCases.shelvingAfter(shelved, backUp())).as("a call").isNull();
    }

    private AlertCommand.Restore shelveFor(long ms) {
        Alert seen = coast.only();
        coast.tell(0, new Act(Action.SHELVE, seen.id(), seen.version(), "north", null, coast.nowMs + ms));
        return backUp();
    }

    private AlertCommand.Restore backUp() {
        byte[] itsCase = coast.tell(0, new AlertCommand.Recall(false, Long.MIN_VALUE))
                .recalled()
                .getFirst()
                .payload();
        return new AlertCommand.Restore(coast.only(), itsCase);
    }

    private Hear mention(String text) {
        return new Hear(
                new Signal(Signal.Type.MENTION, NONE, "ais", SHIP, coast.nowMs, coast.nowMs, null, text), "feed");
    }

    private Hear word(boolean calls, String sensor, int second) {
        long saidMs = pastMs + 1_000L * second;
        Signal.Type type = calls ? Signal.Type.CALL : Signal.Type.CANCELLATION;
        return new Hear(new Signal(type, calls ? DISTRESS : NONE, sensor, SHIP, saidMs, saidMs, null, null), "feed");
    }
}
