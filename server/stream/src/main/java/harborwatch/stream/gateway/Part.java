package harborwatch.stream.gateway;

import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The rows of a request that go to one shard.
 *
 * @param requestRows for each row here, its row in the caller's batch
 * @param doubtedUntil the last epoch of this shard in which an earlier attempt may yet save these rows
 */
record Part(
        Request request, int shard, Observations observations, long[] leaves, int[] requestRows, long doubtedUntil) {
    /** Leaves a row out of a {@link #split}. */
    static final int NO_SHARD = -1;

    static final long NO_DOUBT = -1;

    static Part empty(Request request, int shard) {
        return new Part(request, shard, new Observations(0), new long[0], new int[0], NO_DOUBT);
    }

    Part doubtedUntil(long epoch) {
        request.wasInDoubt = true;
        return new Part(request, shard, observations, leaves, requestRows, Math.max(doubtedUntil, epoch));
    }

    /** For sending on to other shards, whose epochs say nothing of an attempt here. */
    Part answeredIn(long epoch) {
        return new Part(
                request, shard, observations, leaves, requestRows, epoch > doubtedUntil ? NO_DOUBT : Long.MAX_VALUE);
    }

    /** Divides the rows by shard and keeps their order, so that a sensor's packet stays together. */
    List<Part> split(IntUnaryOperator shardOfRow) {
        var rowsByShard = new Int2ObjectRBTreeMap<IntArrayList>();
        int runShard = NO_SHARD;
        var run = new IntArrayList();
        for (int row = 0; row < observations.size(); row++) {
            int target = shardOfRow.applyAsInt(row);
            if (target == NO_SHARD) {
                continue;
            }
            if (target != runShard) {
                runShard = target;
                run = rowsByShard.computeIfAbsent(target, _ -> new IntArrayList());
            }
            run.add(row);
        }
        var parts = new ArrayList<Part>(rowsByShard.size());
        for (Int2ObjectMap.Entry<IntArrayList> shardRows : rowsByShard.int2ObjectEntrySet()) {
            parts.add(select(shardRows));
        }
        return parts;
    }

    private Part select(Int2ObjectMap.Entry<IntArrayList> shardRows) {
        IntArrayList rows = shardRows.getValue();
        if (rows.size() == observations.size()) {
            return new Part(request, shardRows.getIntKey(), observations, leaves, requestRows, doubtedUntil);
        }
        Observations chosen = observations.pick(rows.toIntArray());
        long[] chosenLeaves = new long[rows.size()];
        int[] chosenRequestRows = new int[rows.size()];
        for (int i = 0; i < rows.size(); i++) {
            int row = rows.getInt(i);

            chosenLeaves[i] = leaves[row];
            chosenRequestRows[i] = requestRows[row];
        }
        return new Part(request, shardRows.getIntKey(), chosen, chosenLeaves, chosenRequestRows, doubtedUntil);
    }
}
