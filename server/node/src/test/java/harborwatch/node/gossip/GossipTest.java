package harborwatch.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.node.FakeNetwork;
import harborwatch.node.Release;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.stream.cluster.Directory.Leader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GossipTest {
    private static final List<Integer> NODES = List.of(1, 2, 3);
    private static final long HOUR_MS = 3_600_000;

    private final Map<Integer, Gossip> running = new TreeMap<>();
    private final FakeNetwork network = new FakeNetwork((_, to) -> running.containsKey(to));
    private long trueTimeMs = 1_799_100_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {HOUR_MS, -HOUR_MS})
    void oneWrongClockIsOutvotedEvenByADeadNodeThatARestartedOneNeverHeard(long errorMs) {
        start(1, errorMs);
        start(2, 0);
        start(3, 0);
        pass(1000);
        assertEveryNodeHasTheTrueTime();

        running.remove(3);
        pass(60_000);
        assertEveryNodeHasTheTrueTime();

        start(2, 0);
        pass(1000);
        assertEveryNodeHasTheTrueTime();
    }

    @Test
    void aNodeAloneKnowsNoTime() {
        start(1, 0);
        pass(1000);
        assertThat(node(1).clocks().majorityTimeMs(NODES)).isZero();
    }

    @Test
    void aNewLeaderIsKnownAtOnceAndAWokenOldOneIsIgnored() {
        NODES.forEach(node -> start(node, 0));
        lead(1, 4);
        pass(1000);
        Gossip paused = Objects.requireNonNull(running.remove(1));
        pass(3000);
        assertThat(node(3).health().reports()).isEmpty();
        assertThat(node(3).health().downForMs()).containsOnlyKeys(1);
        assertThat(node(3).lastReport(0).orElseThrow().lagMs()).isGreaterThanOrEqualTo(3000);

        lead(2, 5);
        assertThat(node(3).directory().leader(0)).isEqualTo(new Leader(2, 5));

        running.put(1, paused);
        paused.beat();
        pass(1000);
        for (int node : NODES) {
            assertThat(node(node).currentReport(0).orElseThrow().leader()).isEqualTo(2);
        }
    }

    @Test
    void aLateHeartbeatDoesNotSlowAClockButASetBackClockIsFollowed() {
        var clocks = new PeerClocks(1, () -> trueTimeMs, () -> trueTimeMs);
        clocks.note(2, 2, trueTimeMs);
        trueTimeMs += 20_000;
        clocks.note(2, 2, trueTimeMs - 19_800);
        assertThat(clocks.timeOf(2)).hasValue(trueTimeMs);

        clocks.note(2, 2, trueTimeMs - HOUR_MS);
        assertThat(clocks.timeOf(2)).hasValue(trueTimeMs - HOUR_MS);

        trueTimeMs += 60_000;
        clocks.note(2, 2, trueTimeMs - HOUR_MS - 10_000);
        assertThat(clocks.timeOf(2)).hasValue(trueTimeMs - HOUR_MS - 10_000);
    }

    @Test
    void aStoppingNodeIsUpButTakesNoWork() {
        NODES.forEach(node -> start(node, 0));
        NODES.forEach(node -> node(node).describe(new Condition(node == 2, "", List.of())));
        pass(1000);

        assertThat(node(1).isUp(2)).isTrue();
        assertThat(node(1).health().upForMs()).containsOnlyKeys(1, 3);
        assertThat(node(1).health().downForMs()).isEmpty();
    }

    @Test
    void aHeartbeatNamesItsReleaseUnlessThatIsAnOldOne() {
        start(1, 0);
        start(2, 0);
        pass(200);
        Heartbeat sent = node(1).current(2).orElseThrow();
        assertThat(sent.release()).isEqualTo(Release.VERSION);

        ByteBuffer bytes = sent.encode();
        Heartbeat old = Heartbeat.decode(bytes.limit(bytes.limit() - 1 - Release.VERSION.length()));
        assertThat(old)
                .isEqualTo(new Heartbeat(sent.clocks(), sent.claims(), sent.stateVersion(), sent.condition(), ""));
    }

    private void assertEveryNodeHasTheTrueTime() {
        assertThat(running.values())
                .allSatisfy(gossip ->
                        assertThat(gossip.clocks().majorityTimeMs(NODES)).isEqualTo(trueTimeMs));
    }

    private void lead(int node, long epoch) {
        var report = new GroupReport(0, node, epoch, NODES, List.of(), 0, 0, 0, 0);
        node(node).describe(new Condition(false, "", List.of(report)));
        node(node).onElected(0, node, epoch);
    }

    private Gossip node(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    private void pass(long ms) {
        for (long passed = 0; passed < ms; passed += Gossip.BEAT_EVERY_MS) {
            trueTimeMs += Gossip.BEAT_EVERY_MS;
            running.values().forEach(Gossip::beat);
        }
    }

    private void start(int id, long clockErrorMs) {
        var peers = network.peersOf(id);
        var members =
                NODES.stream().map(node -> new Member(node, "", "", "", "")).toList();
        var copy = new StateCopy(ClusterState.initial(Placer.found(members, 9, 2)), peers, Runnable::run);
        long bootMs = trueTimeMs - id * 1000L;
        var others = NODES.stream().filter(node -> node != id).collect(Collectors.toSet());
        running.put(
                id, new Gossip(peers, () -> others, copy, () -> trueTimeMs + clockErrorMs, () -> trueTimeMs - bootMs));
    }
}
