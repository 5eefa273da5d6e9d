package harborwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.testing.KnownBug;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ErasTest {
    private static final long BEGAN_MS = 1_800_000_000_000L;
    private static final long HOUR_MS = 3_600_000;
    private static final long TERM = Eras.termAfterRestart(0, Eras.at(BEGAN_MS));
    private static final long FINALIZED = 0;

    @Test
    void bootsFromOneSnapshotDrawDifferentEras() {
        assertThat(IntStream.range(0, 10).mapToObj(boot -> drawnAt(FINALIZED, boot)))
                .doesNotHaveDuplicates();
    }

    @Test
    void soDoThoseWhoseClocksReadTheSameSecondBeforeTheUpgradeIsFinalized() {
        assertThat(drawnAt(BEGAN_MS + HOUR_MS, 1)).isNotEqualTo(drawnAt(BEGAN_MS + HOUR_MS, 2));
    }

    @Test
    @KnownBug("two-boots-can-share-an-era")
    void soDoAllOfThreeHundredSuchBoots() {
        assertThat(IntStream.range(0, 300).mapToObj(boot -> drawnAt(BEGAN_MS + HOUR_MS, boot)))
                .doesNotHaveDuplicates();
    }

    @Test
    void untilThenASlowClockDrawsNoEraBeyondTheTrueTime() {
        assertThat(drawnAt(BEGAN_MS - HOUR_MS, 1)).isLessThanOrEqualTo(Eras.firstIn(Eras.at(BEGAN_MS + HOUR_MS)));
    }

    private static long drawnAt(long epochMs, int seed) {
        return Eras.of(Eras.draw(TERM, new LogEnd(TERM, 9), epochMs, new SplittableRandom(seed)));
    }
}
