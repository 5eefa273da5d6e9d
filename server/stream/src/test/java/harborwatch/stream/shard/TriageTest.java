package harborwatch.stream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.Emergency;
import harborwatch.stream.shard.LoadRig.Feed;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one sender loses when it wants more than the worker's 10,000 rows a second. */
class TriageTest {
    private static final int AREAS = 50;

    @ParameterizedTest
    @CsvSource({"1, 15000, true", "2, 30000, true", "3, 100000, true", "4, 15000, false", "5, 30000, false"})
    void aFloodIsServedInWholeAreasAndAllReopenWhenItEnds(long seed, int rate, boolean heeds) {
        var rig = new LoadRig(seed);
        Feed coast = rig.feed(1_000).covering(0, AREAS);
        coast.heedsClosedAreas = heeds;
        rig.run(11_000);
        coast.rowsPerSecond = rate;
        rig.run(5_000);
        coast.resetCounts();
        rig.run(10_000);

        long inWholeAreas = IntStream.range(0, AREAS)
                .filter(area -> coast.savedByArea[area] > 0.9 * (double) coast.offeredByArea[area])
                .mapToLong(area -> coast.savedByArea[area])
                .sum();
        assertThat(coast.saved).isGreaterThan(90_000);
        assertThat(inWholeAreas).isGreaterThan(coast.saved * 6 / 10);
        assertThat(coast.longestWaitMs).isLessThan(1_000);
        if (heeds) {
            assertThat(coast.refusedUnread).isGreaterThan(3 * coast.refusedByWorker);
        }

        coast.rowsPerSecond = 7_000;
        rig.run(2_000);
        coast.resetCounts();
        rig.run(5_000);
        assertThat(coast.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void areasThatWereReportedBeforeAFloodKeepAllTheirReports(long seed) {
        var rig = new LoadRig(seed);
        Feed sender = rig.feed(0);
        Feed[] sensors = IntStream.range(0, 4)
                .mapToObj(_ -> rig.feed(1_000).covering(0, 10).sentBy(sender))
                .toArray(Feed[]::new);
        rig.run(11_000);
        Feed[] newcomers = IntStream.range(0, 10)
                .mapToObj(sensor -> rig.feed(1_500).covering(10 + 4 * sensor, 4).sentBy(sender))
                .toArray(Feed[]::new);
        rig.run(15_000);

        assertThat(sensors).allSatisfy(sensor -> assertThat(sensor.refused()).isZero());
        assertThat(newcomers).anySatisfy(sensor -> assertThat(sensor.refused()).isPositive());
    }

    @ParameterizedTest
    @CsvSource({"1, 8000", "2, 20000"})
    void aStuckSensorCostsItsSendersOthersNothing(long seed, int rate) {
        var rig = new LoadRig(seed);
        Feed stuck = rig.feed(100);
        rig.run(1_000);
        Feed[] others = IntStream.range(0, 5)
                .mapToObj(_ -> rig.feed(1_000).covering(0, AREAS).sentBy(stuck))
                .toArray(Feed[]::new);
        rig.run(11_000);
        stuck.rowsPerSecond = rate;
        rig.run(15_000);

        assertThat(others).allSatisfy(sensor -> assertThat(sensor.refused()).isZero());
        assertThat(stuck.saved).isGreaterThan(55_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aFlushThatIsTooLargeCostsNoLiveReport(long seed) {
        var rig = new LoadRig(seed);
        Feed live = rig.feed(3_000).covering(0, AREAS);
        rig.run(11_000);
        Feed[] flushing = IntStream.range(0, 8)
                .mapToObj(_ -> rig.feed(2_000).covering(0, AREAS).sentBy(live))
                .toArray(Feed[]::new);
        for (Feed sensor : flushing) {
            sensor.ageMs = 10_000;
        }
        rig.run(10_000);

        assertThat(live.refused()).isZero();
        assertThat(flushing).allSatisfy(sensor -> assertThat(sensor.refused()).isPositive());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void fixesOutlastPlotsAndDistressOutlastsAll(long seed) {
        var rig = new LoadRig(seed);
        Feed radars = rig.feed(1_000).covering(0, AREAS / 2);
        rig.run(11_000);
        Feed transponders = rig.feed(500).covering(0, AREAS / 2).sentBy(radars);
        transponders.sendsFixes = true;
        Feed beacon = rig.feed(10).covering(AREAS, 1).sentBy(radars);
        beacon.sendsFixes = true;
        beacon.emergency = Emergency.SART;
        beacon.heedsClosedAreas = true;
        for (int radar = 0; radar < 10; radar++) {
            rig.feed(2_500).covering(0, AREAS).sentBy(radars).heedsClosedAreas = true;
        }
        rig.run(15_000);

        assertThat(radars.refused()).isGreaterThan(2_000);
        assertThat(transponders.refused()).isZero();
        assertThat(beacon.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void areasReopenBesideAnotherSendersFlood(long seed) {
        var rig = new LoadRig(seed);
        rig.feed(30_000);
        Feed coast = rig.feed(20_000).covering(0, AREAS);
        coast.heedsClosedAreas = true;
        rig.run(12_000);
        coast.rowsPerSecond = 2_000;
        rig.run(2_000);
        coast.resetCounts();
        rig.run(5_000);

        assertThat(coast.refused()).isZero();
    }
}
