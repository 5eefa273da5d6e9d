package harborwatch.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.control.plan.GroupReport;
import harborwatch.control.plan.Health;
import harborwatch.control.plan.Placer;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.model.Levels;
import harborwatch.node.FakeNetwork;
import harborwatch.node.gossip.Heartbeat.Condition;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Directory.Leader;
import harborwatch.stream.cluster.Lane;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class GossipTest {
    private static final List<Integer> NODES = List.of(1, 2, 3);

    private final Map<Integer, Gossip> running = new TreeMap<>();
    private final FakeNetwork network = new FakeNetwork((_, to) -> running.containsKey(to));
    private long trueTimeMs = 1_799_100_000_000L;
    private long clocksErrorMs;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clocksThatArePutRightAreFollowedAlsoBesideNodesThatDoNotTellTheirTime(boolean othersAreOlder) {
        clocksErrorMs = 120_000;
        NODES.forEach(this::start);
        for (int older : othersAreOlder ? List.of(2, 3) : List.<Integer>of()) {
            network.peersOf(older)
                    .respond(
                            Lane.HEARTBEAT.channel("clock"),
                            (_, _) -> CompletableFuture.failedFuture(new IOException("not ready")));
        }
        pass(1000);

        clocksErrorMs = 0;
        pass(1000);

        assertThat(node(1).clock().nowMs()).isBetween(trueTimeMs, trueTimeMs + Gossip.BEAT_EVERY_MS);
    }

    @Test
    void aNewLeaderIsKnownAtOnceAndAWokenOldOneIsIgnored() {
        NODES.forEach(this::start);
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
    void aShardIsStoppedWhileItHasNoLeaderButNotInATakeover() {
        NODES.forEach(this::start);
        lead(1, 4);
        pass(2000);
        running.remove(1);
        pass(1800);
        assertThat(node(3).directory().isStopped(0)).isFalse();

        pass(1200);
        assertThat(node(3).directory().isStopped(0)).isTrue();

        lead(2, 5);
        pass(400);
        assertThat(node(3).directory().isStopped(0)).isFalse();

        node(2).describe(new Condition(false, "", List.of()));
        pass(1600);
        assertThat(node(3).directory().isStopped(0))
                .as("its leader has stepped down")
                .isTrue();
    }

    @Test
    void theLeaderOfARewoundLogIsBelievedOnceNobodyClaimsAHigherEpoch() {
        NODES.forEach(this::start);
        lead(1, 40);
        pass(1000);

        start(1);
        start(2);
        pass(1000);
        lead(2, 1);

        assertThat(node(3).directory().leader(0)).isEqualTo(new Leader(2, 1));
    }

    @Test
    void everyNodeHearsOfALastingLagOfAHealthyNodesReaders() {
        NODES.forEach(this::start);
        NODES.forEach(node -> node(node).describe(new Condition(node == 2, "", List.of())));
        node(2).noteReadersLag(9_000);
        node(2).noteReadersLag(9_000);
        node(3).noteReadersLag(2_000);
        pass(1000);
        assertThat(node(1).directory().readersLagMs()).isZero();

        node(3).noteReadersLag(2_200);
        pass(2 * Gossip.BEAT_EVERY_MS);
        assertThat(NODES).allMatch(node -> node(node).directory().readersLagMs() == 2_000);

        running.remove(3);
        pass(3000);
        assertThat(node(1).directory().readersLagMs()).isZero();
    }

    @Test
    void aStoppingNodeIsUpButTakesNoWork() {
        NODES.forEach(this::start);
        NODES.forEach(node -> node(node).describe(new Condition(node == 2, "", List.of())));
        pass(1000);

        assertThat(node(1).isUp(2)).isTrue();
        assertThat(node(1).health().upForMs()).containsOnlyKeys(1, 3);
        assertThat(node(1).health().downForMs()).isEmpty();
    }

    @Test
    void aNodeThatOthersWaitForIsSlowUntilItHasBeenPromptForTenSeconds() {
        NODES.forEach(this::start);
        lead(1, 4);
        replicate(3, 2, 2, 2);
        replicate(1, 2, 2, 300);
        replicate(3, 2, 2, 2);
        assertThat(node(3).isSlow()).as("one hiccup").isFalse();

        replicate(3, 2, 2, 50);
        assertThat(NODES).filteredOn(node -> node(node).isSlow()).containsExactly(3);
        assertThat(node(2).health().reports().values())
                .flatMap(GroupReport::successors)
                .containsExactly(2);

        replicate(8, 2, 2, 2);
        assertThat(node(3).isSlow()).isTrue();
        replicate(4, 2, 2, 2);
        assertThat(node(3).isSlow()).isFalse();
    }

    @Test
    void aNodeIsNotSlowForWhatItsStartCosts() {
        NODES.forEach(this::start);
        for (boolean starting : List.of(true, false)) {
            NODES.forEach(node -> node(node).describe(new Condition(starting && node == 3, "", List.of())));
            for (int beat = 0; beat < 25; beat++) {
                pass(Gossip.BEAT_EVERY_MS);
                node(1).onAppended(2, 2);
                node(1).onAppended(3, 300);
            }
            assertThat(node(3).isSlow()).isEqualTo(!starting);
        }
    }

    @Test
    void aNodeWhoseLinksMayOnlyBeTheFirstToFillIsGivenTime() {
        NODES.forEach(this::start);
        replicate(2, 2, 2, 2);
        for (boolean isNew : List.of(true, false)) {
            NODES.forEach(node -> node(node).pace().onLinks(false, follower -> isNew && follower == 3));
            replicate(4, 2, 2, 300);
            assertThat(node(3).isSlow()).isEqualTo(!isNew);
        }
    }

    @Test
    void nobodyIsSlowWhereAllAreOverloaded() {
        NODES.forEach(this::start);
        replicate(20, 40, 40, 400);
        assertThat(NODES).noneMatch(node -> node(node).isSlow());
    }

    @Test
    void nodesThatHaveNoTimeForMoreWorkAccuseNobody() {
        NODES.forEach(this::start);
        for (int second = 0; second < 20; second++) {
            NODES.forEach(node -> node(node).pace().onWorkerBusy(0.8));
            replicate(1, 2, 2, 50);
        }
        assertThat(node(3).isSlow()).isFalse();
    }

    @Test
    void norDoNodesThatHaveLatelyRefusedReports() {
        NODES.forEach(this::start);
        for (int round = 0; round < 4; round++) {
            NODES.forEach(node -> node(node).pace().onWorkerOverloaded());
            replicate(5, 2, 2, 300);
            assertThat(node(3).isSlow()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 1000, false", "2, 70000, true", "3, 1000, true"})
    void aNodeIsNotStarvedByTheStartOfAnotherOnItsHost(int starting, long sinceItsStartMs, boolean isStarved) {
        NODES.forEach(this::start);
        NODES.stream().filter(node -> node != starting).forEach(this::offerWork);
        pass(sinceItsStartMs);
        var starvation = new Starvation(new Starvation.Gauges(() -> trueTimeMs, () -> trueTimeMs, () -> 0, () -> 6));

        for (int review = 0; review < 5; review++) {
            pass(Gossip.BEAT_EVERY_MS);
            node(1).reviewCores(starvation);
        }
        offerWork(starting);
        pass(1000);

        assertThat(node(3).current(1).orElseThrow().followers().slow().contains(1))
                .isEqualTo(isStarved);
    }

    @Test
    void aNodeThatHasWarmedUpOnItsReturnMayBeGivenWorkersAtOnce() {
        NODES.forEach(this::start);
        pass(2 * Health.WARM_UP_MS);
        assertThat(node(2).health().isWarm(1)).isFalse();

        List.of(1, 2).forEach(this::offerWork);
        pass(Gossip.BEAT_EVERY_MS);
        assertThat(node(2).health().isWarm(1)).as("another is about to follow").isFalse();

        offerWork(3);
        pass(Gossip.BEAT_EVERY_MS);
        assertThat(node(2).health().isWarm(1)).isTrue();

        Gossip paused = Objects.requireNonNull(running.remove(1));
        pass(3000);
        running.put(1, paused);
        pass(Health.WARM_UP_MS - 1000);
        assertThat(node(2).health().isWarm(1))
                .as("but not one that has just woken")
                .isFalse();
    }

    private void offerWork(int node) {
        node(node).describe(new Condition(false, "", List.of()));
    }

    /** Each node leads a log, and an append takes as long as the slower of its two ends. */
    private void replicate(int seconds, double... msByNode) {
        for (long passed = 0; passed < seconds * 1000L; passed += Gossip.BEAT_EVERY_MS) {
            for (int leader : NODES) {
                NODES.stream()
                        .filter(follower -> follower != leader)
                        .forEach(follower -> node(leader)
                                .pace()
                                .onAppended(follower, Math.max(msByNode[leader - 1], msByNode[follower - 1])));
            }
            pass(Gossip.BEAT_EVERY_MS);
        }
    }

    private void lead(int node, long epoch) {
        var report = new GroupReport(0, node, epoch, NODES, List.of(2, 3), 0, 0, 0, 0);
        node(node).describe(new Condition(false, "", List.of(report)));
        node(node).onElected(0, node, epoch);
    }

    private Gossip node(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    @Test
    void aListedNodeThatNeverJoinedIsNotWaitedForToTellTheTime() {
        var own = new FakeNetwork((_, _) -> true);
        var members =
                Stream.of(1, 2, 3).map(node -> new Member(node, "", "", "")).toList();
        var state = new ClusterState(1, Placer.found(members, 9, new Placer.Policy(2, 5, 60_000)), Map.of());
        List<Gossip> up = Stream.of(1, 2)
                .map(id -> new Gossip(
                        own.peersOf(id),
                        () -> Set.of(3 - id, 3, 4),
                        new StateCopy(state, own.peersOf(id), Runnable::run),
                        ClusterLevel.unsaved(Levels.OWN),
                        () -> trueTimeMs,
                        () -> 0))
                .toList();
        up.forEach(Gossip::beat);
        up.forEach(Gossip::beat);

        assertThat(up).allMatch(node -> node.clock().nowMs() == trueTimeMs);
    }

    private void pass(long ms) {
        for (long passed = 0; passed < ms; passed += Gossip.BEAT_EVERY_MS) {
            trueTimeMs += Gossip.BEAT_EVERY_MS;
            running.values().forEach(Gossip::beat);
        }
    }

    private void start(int id) {
        var peers = network.peersOf(id);
        var members = NODES.stream()
                .map(node -> new Member(node, "", "", (node < 3 ? "shared:" : "own:") + node))
                .toList();
        var copy = new StateCopy(
                ClusterState.initial(Placer.found(members, 9, new Placer.Policy(2, 5, 60_000))), peers, Runnable::run);
        long bootMs = trueTimeMs - id * 1000L;
        var others = NODES.stream().filter(node -> node != id).collect(Collectors.toSet());
        running.put(
                id,
                new Gossip(
                        peers,
                        () -> others,
                        copy,
                        ClusterLevel.unsaved(Levels.OWN),
                        () -> trueTimeMs + clocksErrorMs,
                        () -> trueTimeMs - bootMs));
    }
}
