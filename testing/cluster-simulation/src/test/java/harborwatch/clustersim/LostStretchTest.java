package harborwatch.clustersim;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.clustersim.RewoundShard.Hardship;
import org.junit.jupiter.api.Test;

final class LostStretchTest {
    private static final long SEED_WITH_A_VOUCH = 1;
    private static final long SEED_WITH_EMPTY_DISKS = 4;

    /** The shortest that is lost, and the outage after it. */
    private static final long LEAST_MS = 7_000;

    @Test
    void whatAVouchForOldDisksHasCostIsAGap() {
        assertThat(RewoundShard.outagesAfter(SEED_WITH_A_VOUCH, Hardship.SILENT_SHARD))
                .singleElement()
                .matches(gap -> gap.to() - gap.from() > LEAST_MS);
    }

    @Test
    void soIsWhatWipingEveryCopyHas() {
        assertThat(RewoundShard.outagesAfter(SEED_WITH_EMPTY_DISKS, Hardship.NONE))
                .isNotEmpty();
    }
}
