package harborwatch.control.balance;

import harborwatch.model.CellSet;
import harborwatch.stream.shard.ShardReport;
import harborwatch.stream.shard.ShardReport.Load;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * Where the workers' time has gone lately. It is kept by place and not by shard, so a move changes the shards' totals at
 * once, with no wait for new reports.
 */
final class Heat {
    private final int roundsKept;
    private final int samplesPerLoad;
    private final Deque<List<Load>> rounds = new ArrayDeque<>();

    Heat(int roundsKept, int samplesPerLoad) {
        this.roundsKept = roundsKept;
        this.samplesPerLoad = samplesPerLoad;
    }

    void add(Collection<ShardReport> reports) {
        rounds.add(
                reports.stream().map(ShardReport::load).filter(Objects::nonNull).toList());
        if (rounds.size() > roundsKept) {
            rounds.remove();
        }
    }

    /** True once a third of the rounds are in. */
    boolean isWarm() {
        return 3 * rounds.size() >= roundsKept;
    }

    Profile profile() {
        var places = new LongArrayList();
        var costs = new DoubleArrayList();
        var rates = new DoubleArrayList();
        for (List<Load> round : rounds) {
            for (Load load : round) {
                long[] leaves = load.sampledLeaves();
                int taken = Math.min(leaves.length, samplesPerLoad);
                for (int sample = 0; sample < taken; sample++) {
                    places.add(CellSet.placeOf(leaves[sample * leaves.length / taken]));
                    costs.add((double) load.busyFraction() / taken / rounds.size());
                    rates.add((double) load.observationsPerSecond() / taken / rounds.size());
                }
            }
        }
        return new Profile(places.toLongArray(), costs.toDoubleArray(), rates.toDoubleArray());
    }
}
