package harborwatch.stream.admission;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.OverloadedAreas;
import harborwatch.stream.worker.LoadRig;
import harborwatch.stream.worker.LoadRig.Feed;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one sender loses when it wants more than the worker's 10,000 rows a second, and what stays on the screen. */
class TriageTest {
    @Test
    void officersAreToldThatFullDisksHaveClosedTheirWater() {
        var rig = new LoadRig(1);
        Feed coast = rig.feed(48, 0, 4);
        rig.run(15_000);
        rig.shard.hasRoom = false;
        for (long ms : List.of(3_000L, 200_000L)) {
            rig.run(ms);
            assertThat(overloaded(rig).closed()).hasSizeGreaterThanOrEqualTo(4);
        }

        rig.shard.hasRoom = true;
        rig.run(1_000);
        rig.resetCounts();
        rig.run(10_000);
        assertThat(overloaded(rig).closed()).isEmpty();
        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 15000, false, true", "2, 30000, false, false", "3, 100000, true, true"})
    void moreReportsOfTheSameShipsAreThinnedAndEveryShipIsShownOnce(
            long seed, int rate, boolean heeds, boolean numbered) {
        var rig = new LoadRig(seed);
        List<Feed> coast = rig.coast(6, 0, 2);
        coast.forEach(radar -> radar.numbersScans = numbered);
        rig.run(20_000);
        coast.forEach(radar -> radar.at(rate / 6.0).heedsThinning = heeds);
        for (int second = 0; second < 15; second++) {
            if (second == 5) {
                assertThat(rig.longestWaitMs()).isLessThan(1_500);
                rig.resetCounts();
            }
            rig.run(1_000);
            assertThat(coast).allSatisfy(radar -> assertThat(radar.shown()).isEqualTo(1));
        }

        assertThat(rig.saved()).isGreaterThan(90_000);
        assertThat(rig.longestWaitMs()).isLessThan(1_500);
        assertThat(overloaded(rig).thinned()).isNotEmpty();
        assertThat(overloaded(rig).closed()).isEmpty();
        if (heeds) {
            assertThat(coast)
                    .allSatisfy(radar -> assertThat(radar.refusedUnsent).isGreaterThan(3 * radar.refusedByWorker));
        }

        coast.forEach(radar -> radar.turnMs = 2_500);
        rig.run(2_000);
        assertThat(overloaded(rig)).isEqualTo(OverloadedAreas.NONE);
    }

    @ParameterizedTest
    @CsvSource({"1, 8, false", "2, 40, false", "3, 40, true"})
    void shipsOnTheScreenStayWhenMoreComeThanFitEvenThroughATakeover(long seed, int radars, boolean takesOver) {
        var rig = new LoadRig(seed);
        List<Feed> known = rig.coast(4, 0, 2);
        rig.run(35_000);
        List<Feed> newcomers = IntStream.range(0, radars)
                .mapToObj(radar -> rig.feed(2_000, 8 + 4 * radar, 4).sentBy(known.getFirst()))
                .toList();
        for (int second = 0; second < 20; second++) {
            if (takesOver && second == 10) {
                rig.takeOverAfter(500);
            }
            rig.run(1_000);
            assertThat(known).allSatisfy(radar -> assertThat(radar.shown()).isEqualTo(1));
        }

        assertThat(overloaded(rig).closed()).isNotEmpty();
        assertThat(newcomers.stream().mapToDouble(Feed::shown).sum())
                .as("some of the newcomers are found, rather than all of them begun")
                .isGreaterThan(0.75);
    }

    @ParameterizedTest
    @CsvSource({"1, 8000", "2, 20000"})
    void aStuckSensorCostsItsSendersOthersNothing(long seed, int rate) {
        var rig = new LoadRig(seed);
        List<Feed> others = rig.coast(5, 0, 2);
        Feed stuck = rig.feed(1, 20, 1).sentBy(others.getFirst());
        stuck.mmsi = 240_000_000;
        rig.run(5_000);
        others.forEach(radar -> radar.at(1_000));
        stuck.at(rate);
        rig.run(15_000);

        assertThat(others).allSatisfy(sensor -> assertThat(sensor.refused()).isZero());
        assertThat(stuck.saved).isGreaterThan(55_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aFlushThatIsTooLargeCostsNoLiveReport(long seed) {
        var rig = new LoadRig(seed);
        Feed live = rig.feed(300, 0, 3).at(3_000);
        List<Feed> flushing = IntStream.range(0, 8)
                .mapToObj(_ -> rig.feed(300, 0, 3).sentBy(live))
                .toList();
        rig.run(5_000);
        flushing.forEach(sensor -> sensor.at(2_000).ageMs = 10_000);
        rig.run(10_000);

        assertThat(live.refused()).isZero();
        assertThat(flushing).allSatisfy(sensor -> assertThat(sensor.refused()).isPositive());
    }

    @ParameterizedTest
    @CsvSource({"1, 12000, 2500", "2, 60000, 0", "3, 60000, 20000"})
    void fixesOutlastPlotsWhateverTheirSteadyDelay(long seed, int rate, long delayMs) {
        var rig = new LoadRig(seed);
        List<Feed> radars = rig.coast(5, 0, 2);
        Feed transponders = rig.feed(500, 0, 10).sentBy(radars.getFirst());
        transponders.mmsi = 240_000_000;
        transponders.ageMs = delayMs;
        rig.run(11_000);
        radars.forEach(radar -> radar.at(rate / 5.0));
        rig.run(10_000);

        assertThat(radars.stream().mapToLong(Feed::refused).sum()).isGreaterThan(10_000);
        assertThat(transponders.refused()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 500, 1", "2, 500, 1", "1, 5000, 50", "2, 5000, 50", "3, 2500, 50", "4, 1000, 50"})
    void areasReopenBesideAnotherSendersFlood(long seed, int ships, int areas) {
        var rig = new LoadRig(seed);
        rig.feed(500, 60, 1).at(30_000);
        Feed coast = rig.feed(ships, 0, areas).at(20_000);
        coast.heedsThinning = true;
        rig.run(12_000);
        coast.at(2_000);
        rig.run(2_000);
        rig.resetCounts();
        rig.run(5_000);

        assertThat(coast.refused()).isZero();
    }

    /** With no warm-up, the flood is the first thing that the worker sees. */
    @ParameterizedTest
    @CsvSource({"11000, 2000", "0, 3000"})
    void distressIsTakenInClosedWaterAndBesideFalseDistressWhichIsBounded(long warmUpMs, long longestWaitMs) {
        var rig = new LoadRig(1);
        rig.feed(10, 0, 1);
        rig.run(warmUpMs);
        Feed flood = rig.feed(40_000, 0, 80).at(50_000);
        Feed liar = rig.feed(100, 90, 1).at(20_000).sentBy(flood);
        liar.mmsi = 970_000_000;
        rig.run(3_000);
        Feed beacon = rig.feed(1, 79, 1).at(10).sentBy(flood);
        beacon.mmsi = 972_000_000;
        beacon.ageMs = 5_000;
        rig.run(7_000);

        assertThat(beacon.saved).isGreaterThan(30);
        assertThat(beacon.refused()).isZero();
        assertThat(liar.refused()).isGreaterThan(100_000);
        assertThat(rig.longestWaitMs()).isLessThan(longestWaitMs);
    }

    private static OverloadedAreas overloaded(LoadRig rig) {
        return Objects.requireNonNull(rig.shard.replica.report().load()).overloaded();
    }
}
