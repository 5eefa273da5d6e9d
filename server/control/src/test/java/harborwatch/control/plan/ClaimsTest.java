package harborwatch.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.model.CellMap;
import harborwatch.model.Cells;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.shard.ShardReport;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ClaimsTest {
    private static final int SHARDS = 4;

    @Test
    void oneSurveyRecoversAnyMovesThatTheControllerMissed() {
        for (int seed = 0; seed < 50; seed++) {
            var random = new Random(seed);
            long[] leaves = LongStream.range(0, 200)
                    .map(_ -> Cells.leafAt(391_000_000 + random.nextInt(3_000_000), random.nextInt(3_000_000)))
                    .toArray();
            CellMap truth = new CellMap(9, SHARDS);
            CellMap hint = truth;
            CellMap[] own = new CellMap[SHARDS];
            Arrays.fill(own, truth);
            for (int move = 1; move <= 60; move++) {
                long cell = Cells.parent(leaves[random.nextInt(leaves.length)], 9 + random.nextInt(4));
                int from = truth.ownerOfWhole(cell);
                int to = random.nextInt(SHARDS);
                if (from != CellMap.MIXED) {
                    truth = truth.assign(cell, to);
                    own[from] = own[from].assign(cell, to);
                    own[to] = own[to].assign(cell, to);
                }
                if (move % 20 == 0) {
                    for (int shard = 0; shard < SHARDS; shard++) {
                        hint = Claims.accept(
                                hint, new ShardReport(shard, 1, LogPosition.START, 0, 0, 0, own[shard], null));
                    }
                    assertThat(owners(hint, leaves)).as("seed %d", seed).isEqualTo(owners(truth, leaves));
                }
            }
        }
    }

    private static int[] owners(CellMap cells, long[] leaves) {
        return Arrays.stream(leaves).mapToInt(cells::ownerOf).toArray();
    }
}
