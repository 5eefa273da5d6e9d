package harborwatch.stream.worker;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.gateway.Outcome;
import harborwatch.stream.worker.LoadRig.Feed;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that loses much of its CPU just as it is needed. These are models of what real floods show. */
class ShortOfTimeTest {
    private final LoadRig rig = new LoadRig(1);

    ShortOfTimeTest() {
        rig.laterRowsPerBirth = 40;
    }

    /** The first sender needs a fifth of the worker's core. Receiving the flood takes three fifths, and is charged to nobody. */
    @Test
    void aSenderWithinItsShareLosesNothingThoughTheFloodSlowsTheWorker() {
        Feed ordinary = rig.feed(400, 0, 4).at(2_000);
        rig.run(15_000);
        rig.resetCounts();
        rig.slowness = 2.5;
        rig.feed(40_000, 10, 80).at(40_000);
        rig.run(10_000);

        assertThat(ordinary.refused()).isLessThan(ordinary.saved / 100);
    }

    /** The successor has room for the storm once its code is compiled. */
    @Test
    void aTakeoverAsAStormBeginsCostsNoReport() {
        List<Feed> coast =
                List.of(rig.feed(300, 0, 3).at(3_000), rig.feed(300, 0, 3).at(100));
        coast.getLast().sentBy(coast.getFirst());
        rig.run(15_000);
        rig.resetCounts();
        coast.getLast().at(5_000).ageMs = 20_000;
        rig.takeOverAfter(700);
        for (int tenth = 0; tenth < 100; tenth++) {
            rig.slowness = Math.max(1, 3 - tenth / 15.0);
            rig.run(100);
        }

        assertThat(rig.refused()).isLessThan(rig.saved() / 1_000);
    }

    /** What a client held back during the takeover comes at once, and looks as if it had not waited. */
    @Test
    void aSuccessorIsNotJudgedByItsFirstSteps() {
        rig.slowness = 0.3;
        Feed coast = rig.feed(300, 0, 3).at(10_000);
        rig.run(15_000);
        rig.takeOverAfter(0);
        coast.send(15_000);
        rig.slowness = 5;
        rig.run(500);
        rig.slowness = 0.3;
        rig.run(5_000);

        assertThat(rig.refused()).isZero();
    }

    /** As in a national flush: a report costs the successor six times as much for a second and a half. */
    @Test
    void norByTheReadingOfItsTracks() {
        rig.slowness = 0.1;
        Feed live = rig.feed(300, 0, 3).at(20_000);
        rig.run(15_000);
        rig.feed(300, 0, 3).at(35_000).sentBy(live).ageMs = 20_000;
        rig.takeOverAfter(500);
        rig.slowness = 0.6;
        rig.run(1_500);
        rig.slowness = 0.1;
        rig.run(6_000);

        assertThat(rig.refused()).isZero();
        assertThat(rig.longestWaitMs()).isLessThan(2_600);
    }

    /** All of its node is then slow, so a report needs 300 ms more from its commit to a screen. */
    @Test
    void butOneWhoseGatewaysShedLeavesTimeForThat() {
        Feed coast = rig.feed(300, 0, 3).at(5_000);
        Feed shed = rig.feed(300, 0, 3).at(1).sentBy(coast);
        rig.run(15_000);
        rig.resetCounts();
        rig.takeOverAfter(1_200);
        shed.mayBeShed = true;
        shed.asksWhenShed = true;
        shed.at(50_000);
        rig.slowness = 5;
        rig.run(6_000);

        assertThat(rig.committedAgesMs.intStream().max().orElseThrow()).isLessThan(2_700);
    }

    /** The views of a node with many screens are often so late. */
    @Test
    void aShortWorkerDoesNotRestForViewsThatAreInTime() {
        rig.laterRowsPerBirth = 0;
        rig.shard.deliveryLagMs = 400;
        rig.coast(10, 0, 1).forEach(radar -> radar.at(0.2 * LoadRig.CAPACITY));
        rig.run(8_000);
        rig.resetCounts();
        rig.run(10_000);

        assertThat(rig.saved()).isGreaterThan(80_000);
    }

    /** Finding the ships takes the worker some seconds, and its code is three times slower at first. */
    @ParameterizedTest
    @ValueSource(ints = {800, 1_500})
    void aColdWorkerFindsANewCoastAsFastAsItCan(int ships) {
        Feed coast = rig.feed(ships, 0, 10).at(2.0 * ships);
        for (int tenth = 0; tenth < 150; tenth++) {
            rig.slowness = Math.max(1, 3 - tenth / 50.0);
            rig.run(100);
        }

        assertThat(coast.shown()).isGreaterThan(0.99);
        assertThat(coast.savedLate).isLessThan(coast.saved / 100);
    }

    /** All its ships are proven within one turn of the radar, and showing them at once would take the worker 3 or 4 s. */
    @ParameterizedTest
    @ValueSource(doubles = {60, 90})
    void aNewCoastThatFitsItsWorkerLosesNoReportWhileItIsShown(double rowsPerShowing) {
        rig.slowness = 0.04;
        rig.laterRowsPerBirth = 10;
        rig.rowsPerShowing = rowsPerShowing;
        Feed coast = rig.feed(12_000, 0, 40).at(12_000);
        rig.run(15_000);

        assertThat(coast.refused()).isZero();
        assertThat(coast.savedLate).isZero();
        assertThat(coast.shown()).isGreaterThan(0.99);
    }

    @Test
    void rowsThatComeAfterTheirDeadlineKeepNoWorkerOverloaded() {
        Feed known = rig.feed(300, 0, 3).at(300);
        rig.feed(10, 4, 1).at(10).deadline = 1;
        rig.run(15_000);
        Feed flood = rig.feed(300, 0, 3).at(40_000);
        rig.run(6_000);
        flood.at(1);
        rig.run(30_000);
        rig.resetCounts();
        Feed newRadar = rig.feed(400, 10, 4).sentBy(known).at(1);
        newRadar.send(400);
        rig.run(3_000);

        assertThat(newRadar.refused()).isZero();
    }

    @Test
    void soItDoesThoughAFewFastCraftAreSoonKnown() {
        Feed coast = rig.feed(1_500, 0, 10).at(3_000);
        rig.feed(3, 20, 1).at(60).sentBy(coast).mmsi = 240_000_001;
        for (int tenth = 0; tenth < 150; tenth++) {
            rig.slowness = Math.max(1, 3 - tenth / 50.0);
            rig.run(100);
        }

        assertThat(coast.shown()).isGreaterThan(0.99);
    }

    /** Upkeep makes each step slow, and the second radar's reports start no tracks. */
    @Test
    void aNewRadarOverKnownShipsDoesNotHoldUpAStarvedWorker() {
        Feed first = rig.feed(300, 0, 3).at(300);
        rig.run(20_000);
        rig.upkeepMsPerStep = 200;
        rig.resetCounts();
        rig.feed(300, 0, 3).sentBy(first);
        rig.run(10_000);

        assertThat(rig.refused()).isZero();
    }

    /** Their gateway sheds most of the newcomers' reports at random, so each that it passes on starts a track. */
    @ParameterizedTest
    @ValueSource(doubles = {2, 3, 5})
    void knownShipsAreStillHeardBesideAFloodOfShipsThatAreNeverFound(double slowness) {
        List<Feed> known = rig.coast(4, 0, 2);
        rig.run(35_000);
        rig.resetCounts();
        rig.slowness = slowness;
        for (int radar = 0; radar < 40; radar++) {
            rig.feed(2_000, 8 + 4 * radar, 4).sentBy(known.getFirst()).mayBeShed = true;
        }
        rig.run(25_000);

        assertThat(known).allSatisfy(radar -> assertThat(radar.refused()).isLessThan(radar.saved / 5));
        assertThat(rig.longestWaitMs()).isLessThan(2_800);
    }

    /** A client has up to 40,000 rows under way when a node freezes, which is more than the worker serves in 3 s. */
    @Test
    void allThatAPauseHasPutInDoubtIsSettledInTimeAndNoneIsSavedLater() {
        rig.laterRowsPerBirth = 0;
        Feed flood = rig.feed(500, 0, 1).at(50_000);
        Feed resender = rig.feed(500, 0, 1).at(0).sentBy(flood);
        rig.run(5_000);
        Observations rows = inDoubt(flood, 20_000);
        resender.deadline = rig.shard.nowMs + 2_000;

        resender.submit(rows, true);
        rig.run(1_400);
        resender.submit(rows, true);
        rig.run(800);
        resender.submit(rows, true);
        rig.run(800);

        List<Outcome.Refusal> refusals = resender.lastAnswer.refusals();
        int saved = rows.size() - refusals.size();
        assertThat(saved).isGreaterThan(6_400);
        assertThat(refusals).map(Outcome.Refusal::verdict).containsOnly(Verdict.EXPIRED);

        // The frozen node wakes after the flood, and passes the first attempt on.
        flood.at(0);
        rig.run(5_000);
        rig.resetCounts();
        resender.submit(rows, false);
        rig.run(3_000);
        assertThat(resender.saved).isEqualTo(saved);
    }

    @Test
    void withNoDeadlineItIsAllSavedInTheFloodBySendingItAgain() {
        rig.laterRowsPerBirth = 0;
        Feed flood = rig.feed(500, 0, 1).at(50_000);
        Feed resender = rig.feed(500, 0, 1).at(0).sentBy(flood);
        rig.run(5_000);
        Observations rows = inDoubt(flood, 20_000);

        for (int attempt = 0; attempt < 3; attempt++) {
            resender.submit(rows, true);
            rig.run(1_500);
        }

        assertThat(resender.saved + resender.refused()).as("answered").isEqualTo(3 * 20_000);
        assertThat(resender.lastAnswer.refusals()).isEmpty();
    }

    @Test
    void halfAsManyAreAllSavedInTimeOnceTheFloodIsOver() {
        assertThatOneAttemptSavesAllInTime(0);
    }

    @Test
    void halfAsManyAreAllSavedInTimeWhileTheFloodLasts() {
        assertThatOneAttemptSavesAllInTime(50_000);
    }

    private void assertThatOneAttemptSavesAllInTime(int floodRate) {
        rig.laterRowsPerBirth = 0;
        Feed flood = rig.feed(500, 0, 1).at(50_000);
        Feed resender = rig.feed(500, 0, 1).at(0).sentBy(flood);
        rig.run(5_000);
        flood.at(floodRate);
        rig.run(5_000);

        resender.submit(inDoubt(flood, 10_000), true);
        rig.run(3_000);

        assertThat(resender.saved).isEqualTo(10_000);
    }

    private Observations inDoubt(Feed flood, int count) {
        var rows = new Observations();
        for (int row = 0; row < count; row++) {
            long time = rig.shard.nowMs - 2_500 + row % 10_000 / 50;
            rows.add(flood.sensor, 1_000_000_000L + row, time, 30_000 * (1 + row % 50), 0);
        }
        return rows;
    }

    @Test
    void noDeadlineBindsDistress() {
        Feed beacon = rig.feed(1, 0, 1).at(10);
        beacon.mmsi = 970_000_001;
        beacon.deadline = 0;
        rig.run(2_000);

        assertThat(beacon.saved).isPositive();
        assertThat(beacon.refused()).isZero();
    }

    /** Some node can encode or compress only 40% of what the worker can take. At 0.9, the worker itself has time to spare. */
    @ParameterizedTest
    @ValueSource(doubles = {0.9, 3})
    void aWorkerAcceptsNoMoreThanAnotherNodeCanPublish(double offeredOverCapacity) {
        double publishedEachMs = 0.4 * LoadRig.CAPACITY / 1_000;
        Feed coast = rig.feed(300, 0, 3).at(0.1 * LoadRig.CAPACITY);
        rig.run(30_000);
        rig.resetCounts();
        coast.at(offeredOverCapacity * LoadRig.CAPACITY);
        double published = 0;
        for (int tenth = 0; tenth < 600; tenth++) {
            rig.run(100);
            published = Math.min((double) coast.saved, published + 100 * publishedEachMs);
            rig.shard.readersLagMs = Math.round(((double) coast.saved - published) / publishedEachMs);
            assertThat(rig.shard.readersLagMs).isLessThan(2_000);
        }
        assertThat(published).isGreaterThan(40_000 * publishedEachMs);

        coast.at(0.1 * LoadRig.CAPACITY);
        rig.shard.readersLagMs = 0;
        rig.run(3_000);
        rig.resetCounts();
        rig.run(3_000);
        assertThat(coast.refused()).isZero();
    }

    /** The node with the readers publishes this part of the load at first, and twice the load after half a minute. */
    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.6})
    void aNewClusterAcceptsNoMoreThanAColdNodeCanPublishAndAllOnceThatIsWarm(double firstShare) {
        rig.laterRowsPerBirth = 0;
        Feed coast = rig.feed(300, 0, 3).at(5_000);
        double published = 0;
        for (int tenth = 0; tenth < 400; tenth++) {
            rig.run(100);
            double publishedEachMs = 5 * (firstShare + (2 - firstShare) * Math.min(1, tenth / 300.0));
            published = Math.min((double) coast.saved, published + 100 * publishedEachMs);
            rig.shard.readersLagMs = Math.round(((double) coast.saved - published) / publishedEachMs);
            assertThat(rig.shard.readersLagMs).isLessThan(2_500);
        }
        rig.resetCounts();
        rig.run(5_000);

        assertThat(coast.refused()).isZero();
    }

    @Test
    void readersThatNeverCatchUpHoldBackANewClusterForAMinuteAtMost() {
        Feed coast = rig.feed(300, 0, 3).at(1_000);
        rig.run(3_000);
        rig.shard.readersLagMs = 10_000;
        rig.run(75_000);
        rig.resetCounts();
        rig.run(5_000);

        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20_000})
    void readersThatStayBehindCostTheUsualLoadNothing(int fromMs) {
        Feed coast = rig.feed(300, 0, 3).at(0.7 * LoadRig.CAPACITY);
        rig.run(fromMs);
        rig.shard.readersLagMs = 10_000;
        rig.run(20_000);

        assertThat(coast.refused()).isZero();
    }
}
