package harborwatch.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import harborwatch.tracking.pipeline.Tracker;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class NotesTest {
    private static final long START_MS = 1_800_000_000_000L;

    private final TrackTable table = new TrackTable();
    private Tracker tracker = new Tracker(Territory.EVERYWHERE, () -> 1);
    private int second;
    private int trackerStates;

    @Test
    void notesGoIntoAChangeOnlyIfTheyDifferFromTheLastOrTheTrackerIsNew() {
        sail(20, Emergency.NONE);
        byte[] calm = table.rows().notes(0);
        sail(1, Emergency.DISTRESS);
        assertThat(table.rows().notes(0)).isNotEmpty().isNotEqualTo(calm);

        trackerStates = 0;
        assertThat(sail(60, Emergency.NONE))
                .as("notes that say what the last did")
                .isZero();
        assertThat(trackerStates).isGreaterThan(10);

        tracker = new Tracker(Territory.EVERYWHERE, () -> 2);
        tracker.restore(table.rows().copy(), new byte[0], nowMs(), nowMs());
        assertThat(sail(60, Emergency.NONE)).isLessThanOrEqualTo(1);
        assertThat(Condition.emergency(table.rows().condition(0))).isEqualTo(Emergency.DISTRESS);
    }

    /** Returns how many rows repeated their notes. */
    private int sail(int seconds, Emergency emergency) {
        int repeats = 0;
        for (int end = second + seconds; second < end; ) {
            second++;
            var fix = new Observations();
            fix.add("ais", second, nowMs(), 380_000_000 + 400 * second, 240_000_000);
            fix.setIdentity(0, "mmsi:240000123");
            fix.condition[0] = Condition.with(Condition.NONE, emergency);
            tracker.observe(fix, nowMs());
            TrackRows changes = tracker.finishStep(nowMs()).changes();
            boolean isKnown = table.rows().size() > 0;
            trackerStates += changes.hasTrackerState(0) ? 1 : 0;
            repeats += isKnown
                            && changes.notes(0) != null
                            && Arrays.equals(changes.notes(0), table.rows().notes(0))
                    ? 1
                    : 0;
            table.apply(changes);
        }
        return repeats;
    }

    private long nowMs() {
        return START_MS + 1_000L * second;
    }
}
