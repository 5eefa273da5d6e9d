package harborwatch.services.notes;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.gaps.Period;
import harborwatch.services.fakes.FakeNode;
import org.junit.jupiter.api.Test;

final class PastNotesTest {
    private static final long WEEK_MS = 7 * 86_400_000L;

    private final PastNotes past = new PastNotes(new FakeNode());

    @Test
    void oneThatStoodBrieflyIsLeftToTheAuditLog() {
        past.keep(noteAt(0), 60_000).join();
        assertThat(past.all()).isEmpty();
    }

    @Test
    void theOldestGivesWayToAStatedGap() {
        for (int time = 0; time < PastNotes.MOST; time++) {
            past.keep(noteAt(time), 2 * WEEK_MS).join();
        }
        assertThat(past.gap()).isEmpty();

        past.keep(noteAt(PastNotes.MOST), 2 * WEEK_MS).join();

        assertThat(past.all()).hasSize(PastNotes.MOST).noneMatch(note -> note.time() == 0);
        assertThat(past.gap()).contains(new Period(0, WEEK_MS));
    }

    private static Note noteAt(long time) {
        return new Note("id", "7", null, "Ada", time, time + WEEK_MS, "watch her", null, null);
    }
}
