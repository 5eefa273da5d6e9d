package harborwatch.node.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PathChangeTest {
    private final PathChange path = new PathChange();
    private long nowMs;

    @Test
    void aShortPathThatGrowsLongIsNoticedOnce() {
        assertThat(changesIn(5_000, 1)).isZero();
        assertThat(changesIn(60_000, 20)).isOne();
    }

    @Test
    void aQueueOnALongPathIsNoChange() {
        assertThat(changesIn(5_000, 20) + changesIn(60_000, 500)).isZero();
    }

    @Test
    void norAreBusySeconds() {
        for (int spell = 0; spell < 10; spell++) {
            assertThat(changesIn(100, 1) + changesIn(2_500, 80)).isZero();
        }
    }

    private int changesIn(long ms, long roundTripMs) {
        int changes = 0;
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 100) {
            path.onMarkSent(MILLISECONDS.toNanos(nowMs));
            path.onRoundTrip(MILLISECONDS.toNanos(roundTripMs));
            changes += path.takeLengthening(MILLISECONDS.toNanos(nowMs)) ? 1 : 0;
        }
        return changes;
    }
}
