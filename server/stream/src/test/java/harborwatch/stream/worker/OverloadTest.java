package harborwatch.stream.worker;

import static harborwatch.stream.worker.LoadRig.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import harborwatch.stream.admission.Intake;
import harborwatch.stream.worker.LoadRig.Feed;
import harborwatch.tracking.Work;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a worker refuses, and when it must not. Each seed draws its own sizes, gaps and costs. */
class OverloadTest {
    /** The flood meets a worker that has seen nothing before it. */
    @ParameterizedTest
    @CsvSource({"1, 15000, false", "2, 30000, false", "3, 100000, true"})
    void aFloodSavesNearlyAllThatTheWorkerCanAndEndsCleanly(long seed, int rate, boolean heeds) {
        var rig = new LoadRig(seed);
        List<Feed> coast = rig.coast(5, 0, 1);
        coast.forEach(radar -> radar.at(rate / 5.0).heedsThinning = heeds);
        rig.run(5_000);
        assertThat(rig.longestWaitMs()).isLessThan(2_500);
        rig.resetCounts();
        rig.run(10_000);

        assertThat(rig.saved()).isGreaterThan(85_000);
        assertThat(rig.longestWaitMs()).isLessThan(1_000);

        coast.forEach(radar -> radar.at(7_000 / 5.0));
        rig.run(2_000);
        rig.resetCounts();
        rig.run(5_000);
        assertThat(rig.refused()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 500, 100000, 500", "2, 40000, 16000, 1000"})
    void aSenderWithinItsShareLosesNothingBesideAFloodOfReportsOrOfShips(
            long seed, int ships, int rate, long longestWaitMs) {
        var rig = new LoadRig(seed);
        Feed ordinary = rig.feed(400, 0, 4).at(2_000);
        rig.run(5_000);
        rig.feed(ships, 10, ships / 500).at(rate).heedsThinning = true;
        rig.run(5_000);
        assertThat(ordinary.refused()).isZero();

        rig.resetCounts();
        rig.run(10_000);
        assertThat(ordinary.refused()).isZero();
        assertThat(ordinary.longestWaitMs).isLessThan(longestWaitMs);
    }

    /** It needs 40% of the worker. A report of a new ship is a costly row. */
    @ParameterizedTest
    @CsvSource({
        "1, 500, 100000, 500",
        "2, 40000, 16000, 1000",
        "3, 20000, 8000, 1000",
        "4, 500, 20000, 500",
        "5, 100000, 40000, 1000",
        "26, 5000, 2000, 3000"
    })
    void aSenderWithinItsShareLosesNothingBesideAFloodOrCostlyRows(long seed, int ships, int rate, long longestWaitMs) {
        var rig = new LoadRig(seed);
        Feed ordinary = rig.feed(400, 0, 4).at(4_000);
        rig.run(3_000);
        rig.feed(ships, 10, Math.min(ships / 500, 160)).at(rate).heedsThinning = true;
        rig.run(5_000);
        assertThat(ordinary.refused()).isZero();
        assertThat(ordinary.longestWaitMs).isLessThan(2_000);

        rig.resetCounts();
        rig.run(10_000);
        assertThat(ordinary.refused()).isZero();
        assertThat(ordinary.longestWaitMs).isLessThan(longestWaitMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSenderWithinItsShareLosesNothingBesideAnothersFlush(long seed) {
        var rig = new LoadRig(seed);
        Feed ordinary = rig.feed(400, 0, 4).at(4_000);
        Feed flushing = rig.feed(300, 10, 3).at(500);
        rig.run(5_000);
        flushing.at(20_000).ageMs = 20_000;
        rig.run(10_000);

        assertThat(ordinary.refused()).isZero();
        assertThat(flushing.refused()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSenderWithinItsShareLosesNothingBesideAFloodUnderItsSensorsName(long seed) {
        var rig = new LoadRig(seed);
        Feed ordinary = rig.feed(400, 0, 4).at(2_000);
        rig.run(5_000);
        rig.feed(500, 10, 1).at(50_000).sensor = ordinary.sensor;
        rig.run(10_000);

        assertThat(ordinary.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aFlushThatCanBeWorkedOffInTimeIsAbsorbed(long seed) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(300, 0, 3).at(4_000);
        rig.run(3_000);
        coast.ageMs = 10_000;
        coast.at(17_000);
        rig.run(2_000);
        coast.ageMs = 0;
        coast.at(4_000);
        rig.run(5_000);

        assertThat(coast.refused()).isZero();
        assertThat(coast.longestWaitMs).isBetween(1_000L, 2_500L);
    }

    /** As in a storm: 2.7 times the usual rate for a long time, most of it old. */
    @Test
    void aLongFlushWithinCapacityIsNotRefused() {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(300, 0, 3).at(3_200);
        Feed flushing = rig.feed(300, 0, 3).at(100).sentBy(coast);
        rig.run(5_000);
        flushing.at(5_400).ageMs = 20_000;
        rig.run(10_000);

        assertThat(rig.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void thePileThatATakeoverLeavesIsAbsorbed(long seed) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(200, 0, 2).at(7_000);
        rig.run(3_000);
        rig.takeOverAfter(2_000);
        rig.run(8_000);

        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aLogThatStallsJustAfterABurstIsNoOverload(long seed) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(500, 0, 10).at(2_000);
        rig.run(5_000);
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
        Feed coast = rig.feed(40, 0, 20).at(5_000);
        warmUp(rig, 8_000);

        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 15000", "2, 30000", "3, 100000"})
    void aColdWorkerUnderAFloodAnswersInTimeAndSavesWhatItCan(long seed, int rate) {
        var rig = new LoadRig(seed);
        rig.coast(5, 0, 1).forEach(radar -> radar.at(rate / 5.0).heedsThinning = true);
        warmUp(rig, 5_000);
        assertThat(rig.longestWaitMs()).isLessThan(2_500);

        rig.resetCounts();
        rig.run(5_000);
        assertThat(rig.saved()).isGreaterThan(42_500);
        assertThat(rig.longestWaitMs()).isLessThan(1_000);
    }

    /** Steps once shrank to a few rows, as their upkeep was taken for the cost of those rows. */
    @Test
    void dearUpkeepDoesNotShrinkWhatIsSaved() {
        var rig = new LoadRig(1);
        rig.upkeepMsPerStep = 60;
        Feed coast = rig.feed(200, 0, 2).at(4_000);
        rig.run(20_000);

        assertThat(coast.refused()).isZero();
    }

    /** An earlier gateway latched shut on this, and saved a seventh of an idle cluster's reports. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void pausesCostABurstySenderNothing(long seed) {
        var rig = new LoadRig(seed);
        Feed bursty = rig.feed(100, 0, 1).at(0);
        Feed steady = rig.feed(100, 1, 1).at(1_000);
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
        Feed sender = rig.feed(300, 0, 3).at(50_000);
        rig.run(4_000);
        sender.at(3_000).longestUploadMs = 2_500;
        rig.run(2_000);
        rig.resetCounts();
        rig.run(15_000);

        assertThat(sender.refused()).isZero();
        assertThat(sender.saved).isGreaterThan(35_000);
    }

    @Test
    void aWorkerThatFellIdleInAFloodTakesTheNextReport() {
        var rig = new LoadRig(1);
        Feed flood = rig.feed(40_000, 0, 80).at(50_000);
        rig.run(4_000);
        flood.at(0);
        rig.run(2_000);
        rig.resetCounts();
        flood.send(160);
        rig.run(1_000);

        assertThat(flood.saved).isEqualTo(160);
    }

    @Test
    void aRepeatIsSavedEvenWhenItsTurnComesTooLate() {
        var rig = new LoadRig(1);
        Feed sender = rig.feed(100, 0, 1).at(0);
        Observations first = sender.send(100);
        rig.run(200);
        for (int request = 0; request < 10; request++) {
            sender.send(10_000);
        }
        Feed repeater = rig.feed(100, 0, 1).at(0).sentBy(sender);
        repeater.submit(first);
        rig.run(3_000);

        assertThat(sender.refusedByWorker).isGreaterThan(50_000);
        assertThat(repeater.saved).isEqualTo(100);
    }

    /** The first attempt lies in a frozen node. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void whatIsResentInAFloodIsSavedAtOnce(long seed) {
        var rig = new LoadRig(seed);
        Feed flood = rig.feed(500, 0, 1).at(50_000);
        Feed resender = rig.feed(500, 0, 1).at(0).sentBy(flood);
        resender.sensor = flood.sensor;
        rig.run(5_000);
        var rows = new Observations();
        for (int row = 0; row < 3_000; row++) {
            rows.add(flood.sensor, 1_000_000_000L + row, rig.shard.nowMs - 2_500, 30_000 * (1 + row % 50), 0);
        }

        resender.submit(rows, true);
        rig.run(1_000);

        assertThat(resender.saved).isEqualTo(3_000);
    }

    /** A birth is cheap in its own step and dear in the next ones. */
    @ParameterizedTest
    @ValueSource(longs = {3, 4, 6})
    void aStarvedWorkerAnswersTheOnsetOfAFloodOfShipsInTime(long seed) {
        floodWithShips(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {7, 8, 10})
    void soDoesOneWithEvenLessTime(long seed) {
        floodWithShips(seed);
    }

    /** The higher the seed, the slower the worker. */
    private static void floodWithShips(long seed) {
        var rig = new LoadRig(seed);
        rig.slowness = 1 + seed;
        rig.laterRowsPerBirth = 40;
        Feed known = rig.feed(100, 0, 1).at(200);
        rig.run(12_000);
        rig.feed(20_000, 10, 40).at(20_000).sentBy(known);
        rig.run(15_000);

        assertThat(rig.longestWaitMs()).isLessThan(2_800);
    }

    @Test
    void aNodeThatIsBehindWithPublishingAcceptsLessUntilItHasCaughtUp() {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(300, 0, 3).at(0.8 * CAPACITY);
        rig.run(3_000);
        rig.resetCounts();
        rig.shard.publishingLagMs = 800;
        rig.run(5_000);
        assertThat(coast.saved).isBetween(1_000L, 20_000L);

        rig.shard.publishingLagMs = 0;
        rig.run(2_000);
        rig.resetCounts();
        rig.run(3_000);
        assertThat(coast.refused()).isZero();
    }

    @Test
    void nothingButDistressIsAcceptedWhileItCouldNotBePublishedInTime() {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(300, 0, 3).at(1_000);
        Feed beacon = rig.feed(1, 5, 1).at(10);
        beacon.mmsi = 970_000_000;
        rig.run(3_000);
        rig.shard.publishingLagMs = 3_500;
        rig.run(1_500);
        rig.resetCounts();
        rig.run(3_000);

        assertThat(coast.saved).isZero();
        assertThat(beacon.saved).isPositive();
        assertThat(beacon.refused()).isZero();
    }

    @Test
    void lateViewsAndCompressionHoldBackAFloodButNoUsualLoad() {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(300, 0, 3).at(0.5 * CAPACITY);
        rig.shard.deliveryLagMs = 1_500;
        rig.run(5_000);
        assertThat(coast.refused()).isZero();

        coast.at(5 * CAPACITY);
        rig.run(3_000);
        rig.resetCounts();
        rig.run(5_000);
        assertThat(coast.saved).isBetween(1_000L, 25_000L);

        coast.at(0.5 * CAPACITY);
        rig.shard.deliveryLagMs = 0;
        rig.run(3_000);
        rig.resetCounts();
        rig.run(3_000);
        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10_000})
    void aFloodOrAFlushWaitsLessWhileViewsAreLate(int ageMs) {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(300, 0, 3).at(0.5 * CAPACITY);
        rig.shard.deliveryLagMs = 900;
        rig.run(12_000);

        coast.at(2 * CAPACITY).ageMs = ageMs;
        rig.run(8_000);

        assertThat(rig.longestWaitMs()).isLessThan(1_500);
    }

    @Test
    void theSuccessorOfAnOverloadedWorkerStartsOverloadedAndCalmsDownByItself() {
        var intake = new Intake(0, 0, TrackRows::new, true);
        for (long nowMs = 100; nowMs <= 1_300; nowMs += 100) {
            assertThat(intake.isShort() || nowMs > 300).isTrue();
            intake.takeStep(new Intake.Ahead(1, true, false, false, 0, 0), nowMs);
            intake.onStepDone(Work.NONE, 0, 1, nowMs);
        }

        assertThat(intake.isShort()).isFalse();
    }

    private static void warmUp(LoadRig rig, long forMs) {
        for (int tenth = 0; tenth < forMs / 100; tenth++) {
            rig.slowness = Math.max(1, 4 - tenth / 10.0);
            rig.run(100);
        }
    }
}
