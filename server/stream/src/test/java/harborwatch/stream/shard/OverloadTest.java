package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.stream.shard.LoadRig.Feed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The worker can do 10,000 ordinary rows a second. Each seed draws its own sizes, gaps and costs. */
class OverloadTest {
    @ParameterizedTest
    @CsvSource({"1, 15000", "2, 30000", "3, 100000"})
    void aFloodSavesNearlyAllThatTheWorkerCanAndEndsCleanly(long seed, int rate) {
        var rig = new LoadRig(seed);
        Feed flood = rig.feed(1_000);
        rig.run(11_000);
        flood.rowsPerSecond = rate;
        rig.run(5_000);
        flood.resetCounts();
        rig.run(10_000);
        assertThat(flood.saved).isGreaterThan(85_000);
        assertThat(flood.longestWaitMs).isLessThan(1_000);
        assertThat(flood.refusedUnread).isGreaterThan(3 * flood.refusedByWorker);

        flood.rowsPerSecond = 7_000;
        rig.run(2_000);
        flood.resetCounts();
        rig.run(5_000);
        assertThat(flood.refused()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 100000, 1", "2, 2000, 20", "3, 1000, 30", "4, 20000, 0.2"})
    void aSenderWithinItsShareLosesNothingBesideAFloodOrCostlyRows(long seed, int rate, double cost) {
        var rig = new LoadRig(seed);
        Feed ordinary = rig.feed(4_000);
        rig.run(3_000);
        rig.feed(rate).cost = cost;
        rig.run(5_000);
        assertThat(ordinary.refused()).isZero();
        ordinary.resetCounts();
        rig.run(10_000);

        assertThat(ordinary.refused()).isZero();
        assertThat(ordinary.longestWaitMs).isLessThan(500);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void twoFloodsShareTheTimeAndNotTheRows(long seed) {
        var rig = new LoadRig(seed);
        Feed cheap = rig.feed(30_000);
        Feed dear = rig.feed(5_000);
        dear.cost = 10;
        rig.run(15_000);

        assertThat(cheap.saved / (10.0 * dear.saved)).isBetween(0.7, 1.4);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFlushThatCanBeWorkedOffInTimeIsAbsorbed(long seed) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(4_000);
        rig.run(3_000);
        coast.ageMs = 10_000;
        coast.rowsPerSecond = 17_000;
        rig.run(2_000);
        coast.ageMs = 0;
        coast.rowsPerSecond = 4_000;
        rig.run(5_000);

        assertThat(coast.refused()).isZero();
        assertThat(coast.longestWaitMs).isBetween(1_000L, 2_500L);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void thePileThatATakeoverLeavesIsAbsorbed(long seed) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(7_000);
        rig.run(3_000);
        rig.takeOverAfter(2_000);
        rig.run(8_000);

        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aLogThatStallsJustAfterABurstIsNoOverload(long seed) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(2_000).covering(0, 10);
        rig.run(11_000);
        coast.send(5_000);
        rig.run(100);
        rig.stallLog(2_000);
        rig.run(5_000);

        assertThat(coast.refused()).isZero();
    }

    /** Its code is four times slower at first, and reaches full speed in 3 s. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aColdWorkerTakesWhatAWarmOneCould(long seed) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(5_000).covering(0, 20);
        for (int tenth = 0; tenth < 80; tenth++) {
            coast.cost = Math.max(1, 4 - tenth / 10.0);
            rig.run(100);
        }

        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 15000", "2, 30000", "3, 100000"})
    void aColdWorkerUnderAFloodAnswersInTimeAndSavesWhatItCan(long seed, int rate) {
        var rig = new LoadRig(seed);
        Feed flood = rig.feed(rate).covering(0, 50);
        flood.heedsClosedAreas = true;
        for (int tenth = 0; tenth < 50; tenth++) {
            flood.cost = Math.max(1, 4 - tenth / 10.0);
            rig.run(100);
        }
        assertThat(flood.longestWaitMs).isLessThan(2_500);
        flood.resetCounts();
        rig.run(5_000);

        assertThat(flood.saved).isGreaterThan(42_500);
        assertThat(flood.longestWaitMs).isLessThan(1_000);
    }

    /** Steps once shrank to a few rows, as their upkeep was taken for the cost of those rows. */
    @Test
    void dearUpkeepDoesNotShrinkWhatIsSaved() {
        var rig = new LoadRig(1);
        rig.upkeepMsPerStep = 60;
        Feed coast = rig.feed(4_000);
        rig.run(20_000);

        assertThat(coast.refused()).isZero();
    }

    /** An earlier gateway latched shut on this, and saved a seventh of an idle cluster's reports. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void pausesCostABurstySenderNothing(long seed) {
        var rig = new LoadRig(seed);
        Feed bursty = rig.feed(0);
        Feed steady = rig.feed(1_000);
        for (int burst = 0; burst < 12; burst++) {
            for (int request = 0; request < 16; request++) {
                bursty.send(500);
                rig.run(rig.random.nextInt(3));
            }
            if (burst < 6) {
                rig.pause(rig.random.nextInt(300, 1_800));
            }
            rig.run(3_000);
        }

        assertThat(bursty.saved).isEqualTo(12 * 16 * 500);
        assertThat(steady.refused()).isZero();
    }

    /** So did it on uploads whose time counted as waiting. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void slowUploadsAfterAFloodAreAllSaved(long seed) {
        var rig = new LoadRig(seed);
        Feed sender = rig.feed(50_000);
        rig.run(4_000);
        sender.rowsPerSecond = 3_000;
        sender.longestUploadMs = 2_500;
        rig.run(2_000);
        sender.resetCounts();
        rig.run(15_000);

        assertThat(sender.refused()).isZero();
        assertThat(sender.saved).isGreaterThan(35_000);
    }

    @Test
    void aRepeatIsSavedEvenWhenItsTurnComesTooLate() {
        var rig = new LoadRig(1);
        Feed sender = rig.feed(0);
        Observations first = sender.send(100);
        rig.run(200);
        for (int request = 0; request < 10; request++) {
            sender.send(10_000);
        }
        sender.submit(first);
        rig.run(3_000);

        assertThat(sender.refused()).isGreaterThan(50_000);
        assertThat(sender.refusedByWorker).isPositive();
        assertThat(sender.lastAnswer.refusals()).isEmpty();
    }
}
