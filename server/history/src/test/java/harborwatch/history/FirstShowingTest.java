package harborwatch.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A late report can add a point from before a track was first shown. That must not move the time from which it was. */
final class FirstShowingTest {
    private static final long TURN_OF_A_MINUTE = 1_799_100_000_000L;
    private static final int LAT_E7 = Degrees.toE7(39);
    private static final int LAST_SECOND = 40;

    private final OneNode node = new OneNode(Retention.DEFAULT);

    @AfterEach
    void close() {
        node.close();
    }

    @Test
    void aLateReportFromTheMinuteBeforeDoesNotDelayIt() {
        assertThat(shown(1, -4)).containsExactly(new Period(at(1), at(LAST_SECOND)));
    }

    @Test
    void aLateReportFromTheSameMinuteDoesNotAdvanceIt() {
        assertThat(shown(12, 3)).containsExactly(new Period(at(12), at(LAST_SECOND)));
    }

    /** The late report comes at 22 s. */
    private List<Period> shown(int firstSecond, int lateSecond) {
        OneNode.Shard shard = node.shards.getFirst();
        for (int second = firstSecond; second <= LAST_SECOND; second++) {
            int row = shard.updates.add(1);
            shard.updates.setHead(row, second, Status.LIVE, Kind.VESSEL, TrackRows.FLAG_WAS_SHOWN);
            shard.updates.setPosition(row, at(second), LAT_E7, second * 1_000, 5, Float.NaN);
            if (second == 22) {
                shard.revisions.add(row, at(lateSecond), LAT_E7, lateSecond * 1_000, 0, 5, Float.NaN);
            }
            node.commit(at(second));
        }
        return requireNonNull(node.history
                .playback(Bbox.WORLD, List.of(), at(-10), at(LAST_SECOND), 1_000)
                .join()
                .shown()
                .get(1L));
    }

    private static long at(int second) {
        return TURN_OF_A_MINUTE + second * 1_000L;
    }
}
