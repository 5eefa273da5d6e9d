package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.stream.worker.LoadRig.Feed;
import harborwatch.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two queues of the whole brief, which end by themselves: that of a new coast, and that of a storm's flush. */
class PassingQueueTest {
    private final LoadRig rig = new LoadRig(1);

    @ParameterizedTest
    @ValueSource(doubles = {0.07, 0.085})
    void aNewCoastThatCanBePublishedInTimeLosesNothing(double slowness) {
        List<Feed> coast = findCoast(slowness);

        assertThat(rig.refused()).isZero();
        assertThat(rig.longestWaitMs()).isBetween(1_000L, 2_600L);
        assertThat(coast).allMatch(radar -> radar.shown() > 0.99);
    }

    @Test
    void oneThatNearlyCanLosesLittleMoreThanWhatIsOverdue() {
        findCoast(0.1);

        assertThat(rig.refused()).as("at 20,000 a second").isBetween(1L, 30_000L);
        assertThat(rig.longestWaitMs()).isLessThan(3_000);
    }

    @Test
    void itsWaitsLeaveTimeForASlowWayToTheScreens() {
        rig.shard.deliveryLagMs = 900;

        findCoast(0.1);

        assertThat(rig.longestWaitMs() + rig.shard.deliveryLagMs).isLessThan(3_000);
    }

    @Test
    @KnownBug("new-cluster-refuses-first-seconds")
    void soDoesOneOnASlowerWorker() {
        findCoast(0.13);

        assertThat(rig.refused()).as("at 20,000 a second").isLessThan(80_000);
    }

    @Test
    void aCrowdThatANewWorkerTakesWholeIsAlsoTakenByOneThatHasAFewShips() {
        rig.feed(10, 100, 1);
        rig.run(20_000);

        findCoast(0.085);

        assertThat(rig.refused()).isZero();
    }

    @Test
    void aSlowSecondInAFlushCostsNoReport() {
        rig.slowness = 0.2;
        Feed live = rig.feed(300, 0, 3).at(20_000);
        Feed flush = rig.feed(300, 0, 3).at(100).sentBy(live);
        rig.run(16_000);

        flush.at(32_000).ageMs = 20_000;
        rig.run(3_500);
        rig.slowness = 0.8;
        rig.run(1_200);
        rig.slowness = 0.15;
        rig.run(4_000);

        assertThat(rig.refused()).isZero();
        assertThat(rig.longestWaitMs()).isLessThan(2_000);
    }

    /** The worker's code is two and a half times slower at first. */
    private List<Feed> findCoast(double slowness) {
        rig.laterRowsPerBirth = 10;
        rig.rowsPerShowing = 20;
        List<Feed> coast = rig.coast(10, 0, 8);
        coast.forEach(radar -> radar.at(2_000).heedsThinning = true);
        for (int tenth = 0; tenth < 120; tenth++) {
            rig.slowness = slowness * Math.max(1, 2.5 - tenth / 60.0);
            rig.run(100);
        }
        return coast;
    }
}
