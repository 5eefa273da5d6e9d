package harborwatch.stream.gateway;

import harborwatch.model.Observations;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
    List<Part> split(int[] shardOfRow) {
        int highest = NO_SHARD;
        for (int target : shardOfRow) {
            highest = Math.max(highest, target);
        }
        // By shard, after those that are left out.
        int[] counts = new int[highest - NO_SHARD + 1];
        for (int target : shardOfRow) {
            counts[target - NO_SHARD]++;
        }
        if (highest != NO_SHARD && counts[highest - NO_SHARD] == shardOfRow.length) {
            return List.of(new Part(request, highest, observations, leaves, requestRows, doubtedUntil));
        }
        int[][] rows = new int[counts.length][];
        Arrays.setAll(rows, at -> counts[at] == 0 ? IntArrays.EMPTY_ARRAY : new int[counts[at]]);
        for (int row = shardOfRow.length - 1; row >= 0; row--) {
            int at = shardOfRow[row] - NO_SHARD;
            rows[at][--counts[at]] = row;
        }
        var parts = new ArrayList<Part>();
        for (int target = 0; target <= highest; target++) {
            if (rows[target - NO_SHARD].length > 0) {
                parts.add(select(target, rows[target - NO_SHARD]));
            }
        }
        return List.copyOf(parts);
    }

    private Part select(int target, int[] rows) {
        long[] chosenLeaves = new long[rows.length];
        int[] chosenRequestRows = new int[rows.length];
        for (int i = 0; i < rows.length; i++) {
            chosenLeaves[i] = leaves[rows[i]];
            chosenRequestRows[i] = requestRows[rows[i]];
        }
        return new Part(request, target, observations.pick(rows), chosenLeaves, chosenRequestRows, doubtedUntil);
    }
}
