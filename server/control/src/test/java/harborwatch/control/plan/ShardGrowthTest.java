package harborwatch.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.topology.Member;
import harborwatch.control.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardGrowthTest {
    private static final Placer.Policy POLICY = new Placer.Policy(2, 3, Long.MAX_VALUE);

    @ParameterizedTest
    @CsvSource({
        "8, true, 1.0, 15",
        "8, true, 0.7, 12",
        "8, true, 0.6, 6",
        "2, true, 1.0, 6",
        "8, false, 1.0, 6",
        "32, false, 1.0, 15"
    })
    void addsShardsOnlyForBusyWorkersWithCoresToSpare(int cores, boolean apart, double busy, int shards) {
        assertThat(new ShardGrowth(cores, 0).wanted(threeNodes(apart), busy, 5_000))
                .isEqualTo(shards);
    }

    @Test
    void aShortSurgeAddsNone() {
        var growth = new ShardGrowth(8, 0);
        for (int second = 1; second < 20; second++) {
            assertThat(growth.wanted(threeNodes(true), second % 4 == 0 ? 0.3 : 1, second * 1_000L))
                    .isEqualTo(6);
        }
    }

    @Test
    void theNewWorkersAreSpreadOverTheNodes() {
        var health = new Health(Map.of(1, 60_000L, 2, 60_000L, 3, 60_000L), Map.of(), Map.of());
        Topology grown = Placer.next(threeNodes(true), health, POLICY, 12);

        assertThat(IntStream.range(6, grown.shardCount())
                        .mapToObj(shard -> grown.placement(shard).replicas().getFirst()))
                .containsExactly(1, 2, 3, 1, 2, 3);
    }

    private static Topology threeNodes(boolean apart) {
        List<Member> members = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new Member(id, "", "", (apart ? "host" + id : "host") + ":870" + id, ""))
                .toList();
        return Placer.found(members, 9, POLICY);
    }
}
