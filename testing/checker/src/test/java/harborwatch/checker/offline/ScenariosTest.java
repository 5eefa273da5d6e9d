package harborwatch.checker.offline;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingDouble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import harborwatch.checker.score.Score;
import harborwatch.model.Cells;
import harborwatch.model.Degrees;
import harborwatch.simulator.scenario.HotSpot;
import harborwatch.simulator.scenario.Quirks;
import harborwatch.simulator.scenario.Scenario;
import harborwatch.simulator.scenario.Scenarios;
import harborwatch.simulator.scenario.Storms;
import harborwatch.simulator.scenario.Traffic;
import harborwatch.tracking.SensorEstimate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Quick forms of the scenarios, through four trackers in cells 2 km wide. The quality command runs the full ones. */
class ScenariosTest {
    private static final long SEED = 21;
    private static final long HARBOR = Cells.leafAt(Degrees.toE7(39.1), Degrees.toE7(23.2));
    private static final Partitioning SMALL_CELLS = new Partitioning(4, 12);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "tessaly,1000,60,99,98",
        "harbor,1000,60,98,93",
        "crowd-appears,600,80,90,80",
        "convoys,200,60,99,98",
        "crossings,400,60,99,98",
        "sharp-turns,200,60,99,98",
        "overflights,400,60,99,98",
        "biased-radars,500,60,99,98",
        "clutter,500,60,99,98",
        "shuffled-scans,500,60,99,98",
        "careless-sensors,500,60,99,98",
        "late-reports,500,60,99,98",
        "false-identities,500,60,99,98",
        "delayed-relays,300,80,99,98",
        "second-transponders,300,60,99,98",
        "one-radar,150,90,85,82",
        "transponders-only,300,200,99,98",
        "storm-oldest-first,500,100,97,95",
        "storm-newest-first,500,100,97,95",
        "storm-mixed,500,100,97,95",
        "coarse-sensor,500,70,99,98",
        "heavy-rain,500,70,99,98",
        "misaligned-radars,500,70,99,98",
        "knocked-radar,500,70,99,98",
        "silent-radars,500,80,98,96",
        "outage,500,80,95,91",
        "edges,300,60,99,98",
        "antimeridian,300,60,99,98",
        "arctic,300,60,99,98",
        "north-pole,300,60,99,98",
        "cube-corner,300,60,99,98"
    })
    void showsEachObjectOnce(
            String name, int objects, int seconds, double leastCompletePercent, double leastLivePercent) {
        List<Score> scores = LongStream.of(SEED, SEED + 1)
                .parallel()
                .mapToObj(seed -> new OfflineRun(scenario(name, objects).withSeed(seed), SMALL_CELLS)
                        .play(seconds)
                        .score())
                .toList();

        for (Score score : scores) {
            assertThat(score.spellsOverPromise()).as(score.table()).isZero();
            assertThat(score.names().passed()).as(score.table()).isZero();
            assertThat(100 * score.screen().completeness()).as(score.table()).isGreaterThan(leastCompletePercent);
            assertThat(100 * score.completeness()).as(score.table()).isGreaterThan(leastLivePercent);
            assertThat(100 * score.spurious()).as(score.table()).isLessThan(100 - leastCompletePercent);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 1})
    void camerasAtTwentyFramesASecondDoNotUpsetTheHarbor(double shareStatingNoError) {
        // The survey sends as much as all other sensors, so a long coast makes it fast.
        Scenario scenario = Scenario.of(Traffic.mixed(6_000, 200_000, 500))
                .with(new Quirks(15, 0.05, 0.25, 0.25, 0.2, shareStatingNoError, 0.2, 0.05, 0, 0, 0))
                .with(HotSpot.STILL)
                .withSeed(SEED);

        Score score = new OfflineRun(scenario, SMALL_CELLS).play(40).score();

        assertThat(score.spellsOverPromise()).as(score.table()).isZero();
        assertThat(score.screen().harborCompleteness()).as(score.table()).isGreaterThan(0.98);
        assertThat(score.harborCompleteness()).as(score.table()).isGreaterThan(0.93);
    }

    @Test
    void mostObjectsAreBackSoonAfterAnOutage() {
        Score score =
                new OfflineRun(scenario("outage", 500), SMALL_CELLS).play(80).score();

        assertThat(score.screen().completeness()).as(score.table()).isGreaterThan(0.96);
        assertThat(score.completeness()).as(score.table()).isGreaterThan(0.92);
        assertThat(score.spurious()).as(score.table()).isLessThan(0.04);
    }

    @Test
    void failoversAndCellMovesCostLittle() {
        Scenario scenario = scenario("tessaly", 1_000);
        var run = new OfflineRun(scenario, SMALL_CELLS).play(35);
        long harbor = Cells.parent(HARBOR, SMALL_CELLS.cellLevel());

        for (int round = 0; round < 4; round++) {
            run.trackers().moveCell(harbor, round, run.nowMs());
            run.play(3).trackers().restartAll(run.nowMs());
            run.play(7);
        }

        Score score = run.score();
        assertThat(score.spellsOverPromise()).isZero();
        assertThat(score.screen().completeness()).isGreaterThan(0.99);
        assertThat(score.completeness()).isGreaterThan(0.985);
        assertThat(score.switchesPerHour()).isLessThan(2);
        assertThat(score.blinksPerHour()).isLessThan(2);
    }

    @Test
    void aNewWorkerKnowsEachRadarsBiasAtOnce() {
        var run = new OfflineRun(scenario("biased-radars", 1_000), Partitioning.ONE_TRACKER).play(41);
        List<SensorEstimate> before = radarEstimates(run);

        run.trackers().restartAll(run.nowMs());

        assertThat(radarEstimates(run))
                .hasSize(5)
                .allSatisfy(radar -> assertThat(before)
                        .anyMatch(earlier -> earlier.sensor().equals(radar.sensor())
                                && Math.abs(earlier.bearingBiasDeg() - radar.bearingBiasDeg()) < 0.01));
        assertThat(run.play(20).score().ownTrack()).isGreaterThan(0.97);
    }

    @Test
    void aMovedCellTakesItsRadarsBiasesAlong() {
        var wholeCoastInOneCell = new Partitioning(2, 3);
        var run = new OfflineRun(scenario("biased-radars", 1_000), wholeCoastInOneCell).play(40);
        int idle = run.trackers().sensorEstimates(0).isEmpty() ? 0 : 1;
        assertThat(run.trackers().sensorEstimates(idle)).isEmpty();

        run.trackers().moveCell(Cells.parent(HARBOR, 3), idle, run.nowMs());

        assertThat(run.play(1).trackers().sensorEstimates(idle))
                .anyMatch(radar -> Math.abs(radar.bearingBiasDeg()) > 0.1);
    }

    @Test
    void aTrackerAtTheRimOfABadlyAlignedRadarLearnsFromItsNeighbours() {
        // With this seed, one tracker left to itself settles half a degree off.
        OfflineRun run = roughCoast(50, 0.05, 52_145).play(32);

        var byRadar = IntStream.range(0, 3)
                .boxed()
                .flatMap(tracker -> run.trackers().sensorEstimates(tracker).stream())
                .filter(estimate -> estimate.sensor().startsWith("radar"))
                .collect(groupingBy(SensorEstimate::sensor, summarizingDouble(SensorEstimate::bearingBiasDeg)));

        assertThat(byRadar.values())
                .hasSize(5)
                .allSatisfy(degrees ->
                        assertThat(degrees.getMax() - degrees.getMin()).isLessThan(0.1));
    }

    @Test
    void heavyClutterDoublesNothingForLongAtAColdStartOrAfterASilence() {
        Score score = roughCoast(15, 0.4, 10).play(72).score();

        assertThat(score.longestSpellS()).as(score.table()).isLessThanOrEqualTo(7);
    }

    @Test
    void aFlushMakesTrailsAsGoodAsIfThereHadBeenNoSilence() {
        Scenario scenario = scenario("sharp-turns", 200).with(Storms.blackout(Storms.FlushOrder.BY_FEED));

        var trails = TrailComparison.of(scenario, SMALL_CELLS);

        assertThat(trails.ratio()).as(trails.toString()).isLessThan(1.2);
        assertThat(trails.silenced().spurious()).as(trails.toString()).isLessThan(0.02);
    }

    @Test
    void theSameInputGivesTheSameOutput() {
        assertThat(digest()).isEqualTo(digest());
    }

    @Test
    void findsNoBiasInSoundRadarsAndSomeInBiasedOnes() {
        Scenario biased = scenario("biased-radars", 1_000);

        assertThat(radarEstimates(biased.with(Quirks.NONE))).hasSize(5).allSatisfy(radar -> {
            assertThat(radar.rangeBiasM()).isCloseTo(0, within(2f));
            assertThat(radar.bearingBiasDeg()).isCloseTo(0, within(0.02f));
            assertThat(radar.clockOffsetMs()).isCloseTo(0, within(150f));
        });
        assertThat(radarEstimates(biased)).anyMatch(radar -> Math.abs(radar.bearingBiasDeg()) > 0.1);
    }

    @Test
    void aRadarThatStartsFarOffOverTheHarborIsAlignedInTime() {
        Scenario scenario = Scenarios.named("misaligned-radars").withSeed(614_005);
        Score score = new OfflineRun(scenario, new Partitioning(6, 9)).play(24).score();

        assertThat(score.spellsOverPromise()).isZero();
    }

    private static OfflineRun roughCoast(double biasM, double clutter, long seed) {
        Scenario scenario = Scenario.of(Traffic.mixed(6_000, 24_000, 0))
                .with(Storms.USUAL.firstEndingAt(55_000))
                .with(new Quirks(biasM, clutter, 0.25, 0.25, 0.2, 0.2, 0.2, 0.05, 0.005, 0.002, 0.001))
                .withSeed(seed);
        return new OfflineRun(scenario, new Partitioning(3, 9));
    }

    private static List<SensorEstimate> radarEstimates(Scenario scenario) {
        return radarEstimates(new OfflineRun(scenario, Partitioning.ONE_TRACKER).play(40));
    }

    private static List<SensorEstimate> radarEstimates(OfflineRun run) {
        return run.trackers().sensorEstimates(0).stream()
                .filter(estimate -> estimate.sensor().startsWith("radar"))
                .toList();
    }

    private static long digest() {
        var digest = new AtomicLong();
        new OfflineRun(scenario("tessaly", 300), SMALL_CELLS).play(20, step -> {
            for (int row = 0; row < step.changes().size(); row++) {
                digest.set(31 * digest.get()
                        + step.changes().id(row)
                        + step.changes().latE7(row)
                        + step.changes().mergedInto(row)
                        + Arrays.hashCode(step.changes().trackerState(row).getRest()));
            }
        });
        return digest.get();
    }

    private static Scenario scenario(String name, int objects) {
        return Scenarios.named(name, objects).withSeed(SEED);
    }
}
