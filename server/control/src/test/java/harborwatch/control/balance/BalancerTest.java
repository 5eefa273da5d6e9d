package harborwatch.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.geometry.S2CellId;
import harborwatch.control.balance.Balancer.Move;
import harborwatch.model.CellMap;
import harborwatch.model.CellMap.Run;
import harborwatch.model.Cells;
import harborwatch.model.Degrees;
import harborwatch.model.OverloadedAreas;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.ShardReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalancerTest {
    private static final int SAMPLES_PER_SHARD = 500;
    private static final double WORKER_CAPACITY = 500_000;

    private final Balancer balancer = new Balancer();
    private CellMap cells = new CellMap(9, 6);
    private int shards = 6;
    private int coasts = 1;
    private boolean gathers = true;
    private IntToDoubleFunction speeds = _ -> 1;
    private IntUnaryOperator lagsMs = _ -> 0;
    private long nowMs;
    private double[] rates = new double[0];

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void spreadsAHotCellWithinFifteenSecondsAndThenRests(long seed) {
        var random = new SplittableRandom(seed);
        run(random, 15, 2_000_000, 0.5);
        assertThat(Arrays.stream(rates).max().orElseThrow()).isLessThan(WORKER_CAPACITY);

        run(random, 15, 2_000_000, 0.5);
        assertThat(run(random, 120, 2_000_000, 0.5)).hasSizeLessThan(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void joinsFragmentsOnceTheHotSpotIsGone(long seed) {
        var random = new SplittableRandom(seed);
        run(random, 60, 400_000, 0);
        int usual = cells.assigned().size();
        run(random, 30, 2_000_000, 0.5);
        int split = cells.assigned().size();
        run(random, 200, 400_000, 0);
        assertThat(split).isGreaterThan(usual);
        assertThat(cells.assigned().size()).isLessThan(split).isLessThanOrEqualTo(2 * shards);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void givesNewShardsWorkAtOrdinaryLoad(long seed) {
        var random = new SplittableRandom(seed);
        run(random, 60, 150_000, 0);
        shards = 12;
        run(random, 40, 150_000, 0);
        assertThat(Arrays.stream(rates).min().orElseThrow()).isPositive();
        assertThat(Arrays.stream(rates).max().orElseThrow()).isLessThan(1.6 * 150_000 / shards);
        assertThat(run(random, 120, 150_000, 0)).hasSizeLessThan(3);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void coldNewcomersToAnOverloadedClusterAreNeverGivenMoreThanTheyCarry(long seed) {
        var random = new SplittableRandom(seed);
        gathers = false;
        run(random, 30, 2_900_000, 0);
        shards = 12;
        balancer.setNewcomers(Set.of(6, 7, 8, 9, 10, 11));
        speeds = shard -> shard < 6 ? 1 : 0.3;
        for (int second = 0; second < 30; second++) {
            run(random, 1, 2_900_000, 0);
            assertThat(Arrays.stream(rates, 6, 12).max().orElseThrow()).isLessThan(0.3 * WORKER_CAPACITY);
        }

        speeds = _ -> 1;
        run(random, 60, 2_900_000, 0);
        assertThat(Arrays.stream(rates).max().orElseThrow()).isLessThan(1.4 * 2_900_000 / shards);
    }

    @Test
    void aBusyWorkerIsRelievedAtOnceIfItFallsBehind() {
        var random = new SplittableRandom(1);
        assertThat(run(random, 1, 2_000_000, 0.5))
                .as("for a burst that it keeps up with")
                .isEmpty();

        lagsMs = shard -> rates[shard] > WORKER_CAPACITY ? 700 : 0;

        assertThat(run(random, 1, 2_000_000, 0.5)).isNotEmpty();
    }

    @Test
    void aWorkerWhoseAnswersAreLateGetsNoCellsHoweverIdleItsThreadIs() {
        lagsMs = shard -> shard % 2 == 0 ? 1_500 : 0;
        assertThat(run(new SplittableRandom(1), 15, 2_000_000, 0.5))
                .isNotEmpty()
                .allMatch(move -> move.to() % 2 == 1);
    }

    @Test
    void shardsThatHaveJustBeenTakenOverNeitherGiveNorGetCells() {
        balancer.setTakenOver(Set.of(0, 2));
        assertThat(run(new SplittableRandom(1), 15, 2_000_000, 0.5))
                .isNotEmpty()
                .noneMatch(move ->
                        Set.of(0, 2).contains(move.from()) || Set.of(0, 2).contains(move.to()));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSmallClusterSplitsOnlyItsHotCellsAndJoinsThemAgain(long seed) {
        var random = new SplittableRandom(seed);
        gathers = false;
        run(random, 15, 2_000_000, 0.5);
        assertThat(Arrays.stream(rates).max().orElseThrow()).isLessThan(WORKER_CAPACITY);
        assertThat(splitBaseCells()).isPositive();

        run(random, 200, 0, 0);
        assertThat(splitBaseCells()).isZero();
    }

    @Test
    void gathersHashedCoastsSoThatEachHasAFewShards() {
        var random = new SplittableRandom(1);
        shards = 48;
        coasts = 12;
        cells = new CellMap(9, shards);
        assertThat(ownersOnTheFirstCoast(random)).isGreaterThan(30);

        run(random, 25, 5_000_000, 0);
        assertThat(ownersOnTheFirstCoast(random)).as("while tracks are young").isGreaterThan(30);
        for (int second = 0; second < 25; second++) {
            run(random, 1, 5_000_000, 0);
            assertThat(Arrays.stream(rates).max().orElseThrow()).isLessThan(2.0 * 5_000_000 / shards);
        }
        assertThat(ownersOnTheFirstCoast(random)).isLessThan(10);
        assertThat(Arrays.stream(rates).max().orElseThrow()).isLessThan(1.4 * 5_000_000 / shards);
        assertThat(cells.assigned().stream().map(Run::owner).distinct()).hasSize(shards);
        assertThat(run(random, 40, 5_000_000, 0)).hasSizeLessThan(shards / 2);
    }

    @Test
    void anOverloadedClusterDoesNotGather() {
        var random = new SplittableRandom(1);
        shards = 48;
        coasts = 12;
        cells = new CellMap(9, shards);
        run(random, 60, 0.9 * WORKER_CAPACITY * shards, 0);
        assertThat(ownersOnTheFirstCoast(random)).isGreaterThan(30);
    }

    @Test
    void aSilenceLeavesTheRangesSpread() {
        var random = new SplittableRandom(1);
        run(random, 60, 400_000, 0);
        run(random, 200, 0, 0);
        run(random, 1, 400_000, 0);
        assertThat(Arrays.stream(rates).max().orElseThrow()).isLessThan(1.5 * 400_000 / shards);
    }

    /** The first is while cells are being gathered, and the second after it. */
    @ParameterizedTest
    @ValueSource(ints = {30, 60})
    void givesASlowWorkerLessWater(int slowFromSecond) {
        var random = new SplittableRandom(1);
        run(random, slowFromSecond, 900_000, 0);
        speeds = shard -> shard == 2 ? 0.25 : 1;
        run(random, 5, 900_000, 0);
        assertThat(rates[2]).isLessThan(0.7 * 0.25 * WORKER_CAPACITY);

        speeds = _ -> 1;
        run(random, 60, 900_000, 0);
        assertThat(rates[2]).isGreaterThan(0.55 * 900_000 / shards);
    }

    private long splitBaseCells() {
        return cells.assigned().stream()
                .flatMapToLong(run -> Arrays.stream(run.range().cells()))
                .filter(cell ->
                        new S2CellId(cell).level() > 9 && cells.ownerOfWhole(Cells.parent(cell, 9)) == CellMap.MIXED)
                .count();
    }

    private long ownersOnTheFirstCoast(SplittableRandom random) {
        return owners(LongStream.range(0, 1_000).map(_ -> leafNear(random, 0, 0.5, 3)));
    }

    private long owners(LongStream leaves) {
        return leaves.mapToInt(cells::ownerOf).distinct().count();
    }

    /** Offers load along the coasts, part of it in one 10 km square, and carries each move out at once. */
    private List<Move> run(SplittableRandom random, int seconds, double rate, double hotShare) {
        var all = new ArrayList<Move>();
        for (int second = 0; second < seconds; second++) {
            long[] leaves = LongStream.range(0, (long) SAMPLES_PER_SHARD * shards)
                    .map(_ -> random.nextDouble() < hotShare
                            ? leafNear(random, 0, 0.09, 0.11)
                            : leafNear(random, random.nextInt(coasts), 0.5, 3))
                    .toArray();
            int[] owners = Arrays.stream(leaves).mapToInt(cells::ownerOf).toArray();
            rates = new double[shards];
            var reports = new ArrayList<ShardReport>();
            for (int shard = 0; shard < shards; shard++) {
                reports.add(report(shard, leaves, owners, rate / leaves.length));
            }
            nowMs += 1_000;
            List<Move> moves = balancer.plan(nowMs, reports, cells, List.of(), gathers);
            assertThat(moves).allMatch(move -> cells.belongsTo(move.cells(), move.from()));
            moves.forEach(move -> cells = cells.assign(move.cells(), move.to()));
            all.addAll(moves);
        }
        return all;
    }

    private ShardReport report(int shard, long[] leaves, int[] owners, double ratePerSample) {
        long[] own = IntStream.range(0, leaves.length)
                .filter(i -> owners[i] == shard)
                .mapToLong(i -> leaves[i])
                .toArray();
        rates[shard] = own.length * ratePerSample;
        float busy = (float) Math.min(1, rates[shard] / WORKER_CAPACITY / speeds.applyAsDouble(shard));
        var load = new ShardReport.Load(
                (float) rates[shard], busy, lagsMs.applyAsInt(shard), false, own, OverloadedAreas.NONE);
        return new ShardReport(shard, 1, LogPosition.START, nowMs, 0, 0, cells, load);
    }

    private static long leafNear(SplittableRandom random, int coast, double latSpan, double lonSpan) {
        return Cells.leafAt(
                Degrees.toE7(39.1 + latSpan * (random.nextDouble() - 0.5)),
                Degrees.toE7(23.2 + 7 * coast + lonSpan * (random.nextDouble() - 0.5)));
    }
}
