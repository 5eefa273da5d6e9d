package harborwatch.control.balance;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.balance.Balancer.Move;
import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.model.Degrees;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.ShardReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalancerTest {
    private static final int SAMPLES = 3_000;
    private static final double WORKER_CAPACITY = 500_000;

    private final Balancer balancer = new Balancer();
    private CellMap cells = new CellMap(9, 6);
    private int shards = 6;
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
        run(random, 30, 2_000_000, 0.5);
        assertThat(fragments()).isPositive();

        run(random, 200, 0, 0);
        assertThat(fragments()).isZero();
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

    private long fragments() {
        return cells.moved()
                .keySet()
                .longStream()
                .filter(cell -> Cells.parent(cell, 9) != cell)
                .count();
    }

    /** Offers load along a coast, part of it in one 10 km square, and carries each move out at once. */
    private List<Move> run(SplittableRandom random, int seconds, double rate, double hotShare) {
        var all = new ArrayList<Move>();
        for (int second = 0; second < seconds; second++) {
            long[] leaves = LongStream.range(0, rate == 0 ? 0 : SAMPLES)
                    .map(_ -> random.nextDouble() < hotShare ? leafNear(random, 0.09, 0.11) : leafNear(random, 0.5, 3))
                    .toArray();
            rates = new double[shards];
            var reports = new ArrayList<ShardReport>();
            for (int shard = 0; shard < shards; shard++) {
                reports.add(report(shard, leaves, rate / SAMPLES));
            }
            nowMs += 1_000;
            for (Move move : balancer.plan(nowMs, reports, cells, List.of())) {
                assertThat(cells.ownerOfWhole(move.cell())).isEqualTo(move.from());
                cells = cells.assign(move.cell(), move.to());
                all.add(move);
            }
        }
        return all;
    }

    private ShardReport report(int shard, long[] leaves, double ratePerSample) {
        long[] own = Arrays.stream(leaves)
                .filter(leaf -> cells.ownerOf(leaf) == shard)
                .toArray();
        rates[shard] = own.length * ratePerSample;
        float busy = (float) Math.min(1, rates[shard] / WORKER_CAPACITY);
        var load = new ShardReport.Load((float) rates[shard], busy, 0, false, own);
        return new ShardReport(shard, 1, LogPosition.START, nowMs, 0, 0, cells, load);
    }

    private static long leafNear(SplittableRandom random, double latSpan, double lonSpan) {
        return Cells.leafAt(
                Degrees.toE7(39.1 + latSpan * (random.nextDouble() - 0.5)),
                Degrees.toE7(23.2 + lonSpan * (random.nextDouble() - 0.5)));
    }
}
