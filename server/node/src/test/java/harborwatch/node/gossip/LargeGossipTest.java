package harborwatch.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.model.Levels;
import harborwatch.node.FakeNetwork;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Directory.Leader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clusters in which a node hears most others only through its neighbours. */
final class LargeGossipTest {
    private final Map<Integer, Gossip> running = new TreeMap<>();
    private final Random random = new Random(1);
    private BiPredicate<Integer, Integer> linked = (_, _) -> true;
    private long messages;
    private final FakeNetwork network = new FakeNetwork((from, to) -> {
        messages++;
        return running.containsKey(to) && linked.test(from, to);
    });
    private long nowMs = 1_799_100_000_000L;
    private int size;

    @Test
    void eachNodeSendsAsFewMessagesAmongThreeHundredAsAmongThirty() {
        assertThat(messagesEachSecondAmong(300))
                .isLessThanOrEqualTo(messagesEachSecondAmong(30) * 1.1)
                .isLessThan(55);
    }

    @Test
    void aLostZoneIsNoticedByAllAndNobodyElseIsDoubted() {
        startAll(120);
        running.keySet().removeIf(node -> node % 3 == 0);
        for (int beat = 0; beat < 13; beat++) {
            pass(Gossip.BEAT_EVERY_MS);
            assertThat(running.values())
                    .allMatch(gossip -> running.keySet().stream().allMatch(gossip::isUp));
        }
        assertThat(running.values()).allMatch(gossip -> heardBy(gossip).equals(running.keySet()));
    }

    @Test
    void eachSideOfASplitHearsOnlyItself() {
        startAll(60);
        linked = (from, to) -> (from <= 20) == (to <= 20);
        pass(2_600);
        assertThat(heardBy(node(10))).hasSize(20);
        assertThat(heardBy(node(40))).hasSize(40);
    }

    @Test
    void aNodeWhoseNeighboursHaveAllDiedStaysInTouch() {
        startAll(60);
        node(1).neighbours().forEach(running::remove);
        pass(4_000);
        assertThat(heardBy(node(1))).isEqualTo(running.keySet());
        assertThat(running.values()).allMatch(gossip -> gossip.isUp(1));
    }

    @Test
    void aRestartedNodeIsHeardAgainAndItsElectionsAndFiguresReachAll() {
        startAll(60);
        pass(20_000);
        running.remove(7);
        pass(3_000);
        start(7);
        pass(1_400);
        assertThat(running.values()).allMatch(gossip -> gossip.isUp(7));

        node(7).describe(leading(0));
        node(7).onElected(0, 7, 2);
        assertThat(running.values())
                .allMatch(gossip -> gossip.directory().leader(0).equals(new Leader(7, 2)));
        node(7).describe(leading(500));
        pass(4_000);
        assertThat(running.values())
                .allMatch(gossip -> gossip.currentReport(0).orElseThrow().load() == 500);
    }

    private static Condition leading(int load) {
        return new Condition(false, "", List.of(new GroupReport(0, 7, 2, List.of(7), List.of(), 0, 0, load, 0)));
    }

    private double messagesEachSecondAmong(int nodes) {
        startAll(nodes);
        messages = 0;
        pass(2_000);
        assertThat(heardBy(node(1))).hasSize(nodes);
        return messages / 2.0 / nodes;
    }

    private Set<Integer> heardBy(Gossip gossip) {
        return IntStream.rangeClosed(1, size).filter(gossip::isUp).boxed().collect(Collectors.toSet());
    }

    private Gossip node(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    private void pass(long ms) {
        for (long passed = 0; passed < ms; passed += Gossip.BEAT_EVERY_MS) {
            nowMs += Gossip.BEAT_EVERY_MS;
            var inAnyOrder = new ArrayList<>(running.values());
            Collections.shuffle(inAnyOrder, random);
            inAnyOrder.forEach(Gossip::beat);
        }
    }

    private void startAll(int nodes) {
        size = nodes;
        running.clear();
        IntStream.rangeClosed(1, nodes).forEach(this::start);
        pass(2_000);
    }

    private void start(int id) {
        var peers = network.peersOf(id);
        var copy = new StateCopy(ClusterState.initial(Topology.empty(new CellMap(9, 1))), peers, Runnable::run);
        Set<Integer> others = IntStream.rangeClosed(1, size)
                .filter(node -> node != id)
                .boxed()
                .collect(Collectors.toSet());
        running.put(
                id, new Gossip(peers, () -> others, copy, ClusterLevel.unsaved(Levels.OWN), () -> nowMs, () -> nowMs));
    }
}
