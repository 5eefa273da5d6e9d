package harborwatch.control.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.control.Refusal;
import harborwatch.control.Request;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlacementTest {
    @ParameterizedTest
    @CsvSource({"1,1", "2,1", "3,1", "3,3", "4,2", "5,1", "6,3", "12,3", "48,3", "48,1", "300,3"})
    void aNewClusterIsEvenAndNeedsNoMove(int nodes, int zones) {
        var cluster = new FakeCluster(nodes, zones);
        cluster.settle();

        assertThat(cluster.topology.shardCount()).isEqualTo(2 * nodes);
        assertWellPlaced(cluster);
        assertThat(cluster.copiesMade).isZero();
        assertThat(cluster.handovers).isZero();
    }

    @Test
    void anOperatorWhoChoosesThreeCopiesGetsThemInThreeZonesAndTheControllerKeepsFive() {
        List<Member> founders = IntStream.rangeClosed(1, 9)
                .mapToObj(id -> new Member(id, "zone " + id % 3, "", ""))
                .toList();
        Topology topology = Placer.found(founders, 9, new Placer.Policy(2, 3, 60_000));

        assertThat(topology.placement(Topology.CONTROLLER).replicas()).hasSize(5);
        assertThat(topology.groups().tailMap(0).values())
                .hasSize(18)
                .allSatisfy(shard -> assertThat(shard.replicas().stream().map(node -> node % 3))
                        .containsExactlyInAnyOrder(0, 1, 2));
    }

    @Test
    void threeNodesGrowToSixAndShrinkBack() {
        var cluster = new FakeCluster(3, 3);
        IntStream.rangeClosed(4, 6).forEach(node -> ask(cluster, new Request.Join(cluster.member(node), 0)));
        cluster.settle();
        assertThat(cluster.topology.shardCount()).isEqualTo(12);
        assertWellPlaced(cluster);

        IntStream.rangeClosed(1, 3).forEach(node -> ask(cluster, new Request.SetStanding(node, Standing.LEAVING)));
        cluster.settle();
        assertThat(cluster.topology.members()).containsOnlyKeys(4, 5, 6);
        assertWellPlaced(cluster);
    }

    @Test
    void aLoneNodeThatIsReplacedKeepsTheControllerUntilOthersHaveItsFiles() {
        var cluster = new FakeCluster(1, 1);
        cluster.hasFilesElsewhere = false;
        ask(cluster, new Request.Join(cluster.member(2), 1));
        cluster.settle();
        assertThat(cluster.topology.groupsOn(1)).containsExactly(Topology.CONTROLLER);

        cluster.hasFilesElsewhere = true;
        cluster.settle();
        assertThat(cluster.topology.members()).containsOnlyKeys(2);
    }

    @Test
    void aReplacedNodeStaysUntilOthersHaveItsFilesOrItIsLost() {
        var cluster = new FakeCluster(3, 3);
        cluster.hasFilesElsewhere = false;
        ask(cluster, new Request.Join(cluster.member(4), 1));
        cluster.settle();
        assertThat(cluster.topology.groupsOn(1)).isEmpty();
        assertThat(cluster.topology.members()).containsOnlyKeys(1, 2, 3, 4);

        cluster.down.add(1);
        cluster.settle();
        assertThat(cluster.topology.members()).containsOnlyKeys(1, 2, 3, 4);

        cluster.downForMs = FakeCluster.REBUILD_AFTER_MS;
        cluster.settle();
        assertThat(cluster.topology.members()).containsOnlyKeys(2, 3, 4);
    }

    @Test
    void newNodesGetNoLoadedWorkersWhileTheirOwnShardsAreStillToCome() {
        var cluster = new FakeCluster(3, 3);
        List.of(4, 5).forEach(node -> cluster.topology = cluster.topology.with(cluster.member(node)));
        assertThat(Placer.awaitingShards(cluster.topology, cluster.health(), FakeCluster.POLICY))
                .containsExactlyInAnyOrder(4, 5);

        cluster.down.add(5);
        assertThat(Placer.awaitingShards(cluster.topology, cluster.health(), FakeCluster.POLICY))
                .as("no shard comes until both are up")
                .isEmpty();

        cluster.down.clear();
        cluster.settle();
        assertThat(Placer.awaitingShards(cluster.topology, cluster.health(), FakeCluster.POLICY))
                .isEmpty();
    }

    @Test
    void aLostSiteIsCopiedAgainOnlyAfterMuchLongerThanALostNode() {
        var cluster = new FakeCluster(9, 3);
        cluster.settle();
        cluster.down.addAll(List.of(3, 6, 9));
        cluster.downForMs = 11 * FakeCluster.REBUILD_AFTER_MS;
        Topology before = cluster.topology;
        cluster.settle();
        assertThat(cluster.topology).isEqualTo(before);

        cluster.downForMs = 12 * FakeCluster.REBUILD_AFTER_MS;
        cluster.settle();
        assertThat(cluster.down).flatMap(cluster.topology::groupsOn).isEmpty();
    }

    @Test
    void aDrainWaitsForAMateThatIsAwayRatherThanPutMoreCopiesInAnotherSite() {
        var cluster = new FakeCluster(9, 3);
        cluster.settle();
        cluster.down.addAll(List.of(3, 6, 9));
        cluster.downForMs = 1_000;
        cluster.topology = cluster.topology.with(3, Standing.DRAINING);

        cluster.settle();
        assertThat(cluster.topology.groups().values())
                .allSatisfy(placement -> assertThat(placement.target().stream()
                                .collect(groupingBy(node -> node % 3, counting()))
                                .values())
                        .allMatch(count -> count <= 2));

        cluster.down.clear();
        cluster.settle();
        assertThat(cluster.topology.groupsOn(3)).isEmpty();
    }

    @Test
    void growthMovesNoCopyFromUnderALoadedWorker() {
        var cluster = new FakeCluster(6, 3);
        cluster.load = 50_000;
        cluster.settle();
        Map<Integer, Integer> workers = Map.copyOf(cluster.leaders);
        IntStream.rangeClosed(7, 12).forEach(node -> cluster.topology = cluster.topology.with(cluster.member(node)));

        for (int round = 0; round < 100; round++) {
            cluster.topology = Placer.next(cluster.topology, cluster.health(), FakeCluster.POLICY, _ -> true);
        }

        assertThat(cluster.leaders).containsAllEntriesOf(workers);
        assertThat(cluster.topology.members().keySet())
                .allSatisfy(node -> assertThat(cluster.topology.groupsOn(node)).hasSizeBetween(9, 12));
    }

    @Test
    void aNodeThatJoinsOneZoneOfThreeSharesThatZonesCopies() {
        var cluster = new FakeCluster(3, 3);
        ask(cluster, new Request.Join(cluster.member(4), 0));
        cluster.settle();

        assertThat(List.of(
                        cluster.topology.groupsOn(1).size(),
                        cluster.topology.groupsOn(4).size()))
                .containsExactlyInAnyOrder(4, 5);
    }

    @Test
    void aDeadNodesCopiesAreRebuiltOnlyOnceItStaysDown() {
        var cluster = new FakeCluster(12, 3);
        cluster.down.add(5);
        cluster.settle();
        assertThat(cluster.copiesMade).isZero();

        cluster.downForMs = FakeCluster.REBUILD_AFTER_MS;
        cluster.settle();
        assertThat(cluster.topology.groupsOn(5)).isEmpty();
        assertThat(cluster.topology.groups().values())
                .allSatisfy(placement -> assertThat(placement.replicas()).hasSize(5));

        cluster.down.clear();
        cluster.settle();
        assertWellPlaced(cluster);
    }

    @Test
    void withNoSpareADeadNodeKeepsItsPlaceAndTheOthersShareItsWork() {
        var cluster = new FakeCluster(3, 1);
        cluster.down.add(2);
        cluster.downForMs = FakeCluster.REBUILD_AFTER_MS;
        cluster.settle();

        assertThat(cluster.topology.groupsOn(2)).hasSize(7);
        assertThat(List.of(cluster.workersOn(1), cluster.workersOn(3))).containsOnly(3L);
    }

    @Test
    void aReplacementTakesADeadNodesPlaceWithoutNewShards() {
        var cluster = new FakeCluster(3, 3);
        cluster.down.add(2);
        ask(cluster, new Request.Join(cluster.member(5), 2));
        cluster.settle();

        assertThat(cluster.topology.members()).containsOnlyKeys(1, 3, 5);
        assertThat(cluster.topology.shardCount()).isEqualTo(6);
        assertWellPlaced(cluster);
        assertThatThrownBy(() -> ask(cluster, new Request.Join(cluster.member(2), 0)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("was removed");
    }

    @Test
    void aMoveToANodeThatDiesIsCalledOff() {
        var cluster = new FakeCluster(3, 1);
        ask(cluster, new Request.Join(cluster.member(4), 1));
        cluster.topology = Placer.next(cluster.topology, cluster.health(), FakeCluster.POLICY, _ -> true);
        assertThat(cluster.topology.groupsOn(4)).isNotEmpty();

        cluster.down.add(4);
        cluster.settle();

        assertThat(cluster.topology.groupsOn(4)).isEmpty();
        assertThat(cluster.topology.groupsOn(1)).hasSize(7);
    }

    @Test
    void aMoveThatIsStuckHalfWayKeepsEveryCopyUntilItsLeaderHasStopped() {
        var cluster = new FakeCluster(5, 1);
        Topology moving = cluster.topology.with(0, new Placement(List.of(1, 2, 3), List.of(1, 4, 5)));
        cluster.down.add(5);
        Health health = cluster.health();
        var halfWay = new GroupReport(0, 1, 1, List.of(1, 2, 3, 4), List.of(), 0, 0, 0, 0);
        var policy = new Placer.Policy(2, 3, FakeCluster.REBUILD_AFTER_MS);

        var unconfirmed = new Health(health.upForMs(), health.downForMs(), Map.of(0, halfWay));
        Topology stopping =
                Placer.next(Placer.next(moving, unconfirmed, policy, _ -> true), unconfirmed, policy, _ -> true);
        assertThat(stopping.placement(0)).isEqualTo(new Placement(List.of(1, 2, 3, 4, 5), halfWay.members()));

        var confirmed = new Health(health.upForMs(), health.downForMs(), Map.of(0, halfWay.withMoved(true)));
        Placement next = Placer.next(stopping, confirmed, policy, _ -> true).placement(0);
        assertThat(next.replicas()).isEqualTo(halfWay.members());
        assertThat(next.target()).hasSize(3).doesNotContain(5);
    }

    @ParameterizedTest
    @CsvSource({"full", "failing", "unreached"})
    void aNewcomerThatTakesNoCopiesHoldsUpNoRepair(String trouble) {
        var cluster = new FakeCluster(4, 1);
        ask(cluster, new Request.Join(cluster.member(5), 4));
        cluster.topology = Placer.next(cluster.topology, cluster.health(), FakeCluster.POLICY, _ -> true);
        assertThat(cluster.topology.groupsOn(5)).isNotEmpty();

        switch (trouble) {
            case "full" -> cluster.capacities.put(5, new Capacity(Capacity.Space.FULL, List.of()));
            case "failing" ->
                cluster.capacities.put(
                        5,
                        new Capacity(
                                Capacity.Space.AMPLE,
                                List.copyOf(cluster.topology.groups().keySet())));
            default -> cluster.unreached.add(5);
        }
        cluster.settle();

        assertThat(cluster.topology.members()).containsOnlyKeys(1, 2, 3, 5);
        assertThat(cluster.topology.groupsOn(5)).isEmpty();
    }

    @Test
    void aFullFifthNodeGetsNoShardAndHoldsUpNoRebuilding() {
        var cluster = new FakeCluster(4, 1);
        cluster.capacities.put(5, new Capacity(Capacity.Space.FULL, List.of()));
        ask(cluster, new Request.Join(cluster.member(5), 0));
        cluster.down.add(1);
        cluster.downForMs = FakeCluster.REBUILD_AFTER_MS;
        cluster.settle();

        assertThat(cluster.topology.groups().values())
                .allSatisfy(placement -> assertThat(placement.replicas()).containsExactlyInAnyOrder(2, 3, 4));
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 60000", "false, 60000"})
    void aNodeIsRemovedThoughAnotherIsDead(boolean deadToo, long downForMs) {
        var cluster = new FakeCluster(6, 3);
        cluster.down.addAll(deadToo ? List.of(5, 6) : List.of(5));
        cluster.downForMs = downForMs;
        ask(cluster, new Request.SetStanding(6, Standing.LEAVING));
        cluster.settle();
        assertThat(cluster.topology.members()).containsOnlyKeys(1, 2, 3, 4, 5);
        assertThat(cluster.topology.groups().values())
                .allSatisfy(placement -> assertThat(placement.replicas()).contains(1, 2, 3, 4));

        cluster.down.clear();
        cluster.settle();
        assertWellPlaced(cluster);
    }

    @Test
    void aNearlyFullNodeGetsOnlyTheCopiesThatHaveNowhereElseToGo() {
        var cluster = new FakeCluster(3, 1);
        cluster.capacities.put(4, new Capacity(Capacity.Space.TIGHT, List.of()));
        ask(cluster, new Request.Join(cluster.member(4), 0));
        cluster.settle();
        assertThat(cluster.topology.groupsOn(4)).isEmpty();

        ask(cluster, new Request.SetStanding(1, Standing.DRAINING));
        cluster.settle();
        assertThat(cluster.topology.groupsOn(1)).isEmpty();
    }

    @Test
    void theThirdNodeCannotBeDrained() {
        var cluster = new FakeCluster(3, 1);
        assertThatThrownBy(() -> ask(cluster, new Request.SetStanding(3, Standing.DRAINING)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("too few");
    }

    @Test
    void anyHistoryOfJoinsLossesAndRemovalsEndsWellPlaced() {
        for (int seed = 0; seed < 40; seed++) {
            var random = new Random(seed);
            var cluster = new FakeCluster(3 + random.nextInt(10), 1);
            for (int step = 0; step < 8; step++) {
                List<Integer> active = cluster.topology.nodesThatAre(Standing.ACTIVE);
                int some = active.get(random.nextInt(active.size()));
                int fresh = cluster.topology.standings().lastKey() + 1;
                switch (random.nextInt(active.size() > 3 ? 4 : 3)) {
                    case 0 -> ask(cluster, new Request.Join(cluster.member(fresh), 0));
                    case 1 -> ask(cluster, new Request.Join(cluster.member(fresh), some));
                    case 2 -> cluster.down.add(some);
                    default -> ask(cluster, new Request.SetStanding(some, Standing.LEAVING));
                }
                cluster.downForMs = random.nextInt(2) * FakeCluster.REBUILD_AFTER_MS;
                cluster.settle();
                cluster.down.clear();
            }
            cluster.settle();
            assertWellPlaced(cluster);
        }
    }

    private static void ask(FakeCluster cluster, Request request) {
        Change change = request.decide(ClusterState.initial(cluster.topology));
        cluster.topology = ((Change.NewTopology) change).topology();
    }

    private static void assertWellPlaced(FakeCluster cluster) {
        Topology topology = cluster.topology;
        var nodes = topology.members().keySet();
        int copies = nodes.size() >= 5 ? 5 : Math.min(3, nodes.size());
        for (Placement placement : topology.groups().values()) {
            assertThat(placement.settled()).isTrue();
            assertThat(placement.replicas()).hasSize(copies).doesNotHaveDuplicates();
            var byZone = placement.replicas().stream()
                    .collect(groupingBy(node -> topology.member(node).zone(), counting()));
            assertThat(byZone.values()).allMatch(count -> count <= Math.ceilDiv(copies, cluster.zones));
        }
        var held =
                nodes.stream().mapToInt(node -> topology.groupsOn(node).size()).summaryStatistics();
        assertThat(held.getMax() - held.getMin()).as("spread of copies").isLessThanOrEqualTo(2);
        var health = cluster.health();
        var workers = nodes.stream()
                .mapToLong(node -> health.reports().values().stream()
                        .filter(report -> report.group() >= 0 && report.leader() == node)
                        .count())
                .summaryStatistics();
        assertThat(workers.getMax() - workers.getMin()).as("spread of workers").isLessThanOrEqualTo(1);
    }
}
