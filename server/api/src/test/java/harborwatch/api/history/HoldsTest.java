package harborwatch.api.history;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.api.FakeNode;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertDraft;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldsTest {
    private static final long HOUR = 3_600_000;
    private static final long RAISED = 500_000 * HOUR + 5;

    private final Holds holds = new Holds(new FakeNode());
    private final AlertDraft call =
            new AlertDraft(10, Cause.DISTRESS, Priority.EMERGENCY, RAISED, new Alert.Origin(0, 1, RAISED));

    @Test
    void distressIsHeldOnceItHasAPlaceAndUntilAnHourAfterItIsClosed() {
        assertThat(heldAt(RAISED)).isEmpty();
        call.place = new Place(Degrees.toE7(60), Degrees.toE7(179.99), 5);
        assertThat(heldAt(RAISED + 30 * HOUR)).singleElement().satisfies(hold -> {
            assertThat(hold.extent().period().encloses(new Period(RAISED - HOUR, RAISED + 31 * HOUR)))
                    .isTrue();
            assertThat(hold.extent().box().contains(Degrees.toE7(60.08), Degrees.toE7(-179.85)))
                    .isTrue();
            assertThat(hold.extent().box().contains(Degrees.toE7(60), Degrees.toE7(179.7)))
                    .isFalse();
        });

        call.closed = new Alert.Mark("north-desk", RAISED + 31 * HOUR);
        assertThat(heldAt(RAISED + 90 * HOUR)).extracting(Holds.Hold::to).containsExactly(RAISED + 32 * HOUR);
        holds.follow(List.of(), RAISED + 99 * HOUR).join();
        assertThat(holds.all().join()).as("it outlives its alert").hasSize(1);
    }

    @Test
    void whatASupervisorHasChangedOrReleasedStaysSo() {
        call.place = new Place(0, 0, 5);
        var changed = new Holds.Hold(
                heldAt(RAISED).getFirst().id(), new Extent(Bbox.WORLD, new Period(1, 2)), null, "lead", RAISED);
        holds.put(changed).join();
        assertThat(heldAt(RAISED + 5 * HOUR)).containsExactly(changed);

        holds.release(changed.id()).join();
        assertThat(heldAt(RAISED + 9 * HOUR)).isEmpty();
    }

    private List<Holds.Hold> heldAt(long now) {
        holds.follow(List.of(call.toAlert()), now).join();
        return holds.all().join();
    }
}
