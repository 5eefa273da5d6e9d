package harborwatch.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HeirsTest {
    private final Heirs heirs = new Heirs();

    @ParameterizedTest
    @CsvSource({"3,1", "3,3", "5,1", "6,1", "6,3", "9,3", "12,3", "24,3"})
    void theSurvivorsOfAnyNodeGetEqualShares(int nodes, int zones) {
        for (int lost : IntStream.rangeClosed(1, nodes).toArray()) {
            assertEvenAfterLosing(settled(nodes, zones), node -> node == lost);
        }
    }

    @ParameterizedTest
    @CsvSource({"6,3", "9,3", "12,3", "12,4"})
    void soDoThoseOfAnySite(int nodes, int zones) {
        for (int lost : IntStream.range(0, zones).toArray()) {
            assertEvenAfterLosing(settled(nodes, zones), node -> node % zones == lost);
        }
    }

    @Test
    void aSurvivorThatLeadsFewerGetsMore() {
        FakeCluster cluster = settled(3, 1);
        cluster.leaders.put(2, 1);
        plan(cluster);

        assertThat(List.of(heirOf(cluster, 4), heirOf(cluster, 5))).containsOnly(2);
    }

    @Test
    void thePlanHoldsWhileALostNodesShardsAreBeingTaken() {
        FakeCluster cluster = settled(3, 1);
        int first = heirOf(cluster, 4);
        int second = heirOf(cluster, 5);
        cluster.leaders.put(4, second);
        heirs.review(cluster.topology, cluster.health());
        assertThat(heirOf(cluster, 5)).isEqualTo(second);

        heirs.review(cluster.topology, cluster.health());
        assertThat(heirOf(cluster, 5)).isEqualTo(first);
    }

    private void assertEvenAfterLosing(FakeCluster cluster, IntPredicate isLost) {
        cluster.leaders.replaceAll(
                (group, leader) -> group >= 0 && isLost.test(leader) ? heirOf(cluster, group) : leader);
        nodesOf(cluster).filter(isLost).forEach(cluster.down::add);

        var shares = nodesOf(cluster)
                .filter(isLost.negate())
                .mapToLong(cluster::workersOn)
                .summaryStatistics();
        assertThat(shares.getSum()).isEqualTo(cluster.topology.shardCount());
        assertThat(shares.getMax() - shares.getMin()).isLessThanOrEqualTo(1);
    }

    private FakeCluster settled(int nodes, int zones) {
        var cluster = new FakeCluster(nodes, zones);
        cluster.settle();
        plan(cluster);
        return cluster;
    }

    private void plan(FakeCluster cluster) {
        heirs.review(cluster.topology, cluster.health());
        heirs.review(cluster.topology, cluster.health());
    }

    private int heirOf(FakeCluster cluster, int shard) {
        return nodesOf(cluster)
                .filter(node -> heirs.isHeir(node, shard))
                .findAny()
                .orElseThrow();
    }

    private static IntStream nodesOf(FakeCluster cluster) {
        return IntStream.rangeClosed(1, cluster.topology.members().size());
    }
}
