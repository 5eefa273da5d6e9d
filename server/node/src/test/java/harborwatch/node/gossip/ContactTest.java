package harborwatch.node.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import harborwatch.control.ControllerClient;
import harborwatch.control.Request;
import harborwatch.control.plan.Placer;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;
import harborwatch.control.state.StateCopy;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Placement;
import harborwatch.control.topology.Topology;
import harborwatch.model.Levels;
import harborwatch.node.FakeNetwork;
import harborwatch.services.access.Confirmation;
import harborwatch.stream.cluster.ClusterLevel;
import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import harborwatch.testing.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ContactTest {
    private record Node(Peers peers, StateCopy copy, Gossip gossip, Contact contact) {}

    private final List<Node> nodes = new ArrayList<>();
    private final Set<Node> paused = new HashSet<>();
    private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
    private BiPredicate<Integer, Integer> reaches = (_, _) -> true;
    private boolean servesInMinority;
    private Levels levels = Levels.OWN;
    private int leader = 1;
    private long nowMs;

    @Test
    void aWokenNodeKnowsThatItMustCatchUp() {
        start(3);
        paused.add(node(1));
        pass(2000);
        assertThat(node(2).contact.catchingUpForMs()).isZero();
        assertThat(node(1).contact.catchingUpForMs()).isEqualTo(1000);

        paused.clear();
        pass(600);
        assertThat(node(1).contact.catchingUpForMs()).isEqualTo(600);
        pass(600);
        assertThat(node(1).contact.whyNotReady()).isEmpty();
    }

    @Test
    void aNodeThatWasCutOffTrustsItsTokensOnlyOnceItHasTheRevocation() {
        start(3);
        cutOff(Set.of(3));
        CompletableFuture<Confirmation> revoked = revokeOn(1);
        while (!revoked.isDone()) {
            pass(Gossip.BEAT_EVERY_MS);
        }
        assertThat(revoked).isCompletedWithValue(new Confirmation(List.of(3), false));
        assertThat(node(3).contact.isCutOff()).isTrue();
        assertThat(node(1).contact.whyNotReady()).isEmpty();

        // Heartbeats arrive, but node 3 cannot fetch yet.
        reaches = (from, to) -> from != 3 || to == 3;
        node(1).gossip.beat();
        for (int beat = 0; beat < 20; beat++) {
            assertThat(node(3).contact.catchingUpForMs()).isPositive();
            pass(Gossip.BEAT_EVERY_MS);
        }

        reaches = (_, _) -> true;
        pass(600);
        assertThat(node(3).copy.get().version()).isEqualTo(1);
        assertThat(node(3).contact.whyNotReady()).isEmpty();
    }

    @Test
    void aNameIsConfirmedOnlyOnceANodeThatMissedItHasStoppedServing() {
        start(3);
        cutOff(Set.of(3));
        awaitNaming();
        assertThat(node(3).contact.isCutOff()).isTrue();
        assertThat(node(1).contact.reachServing()).as("the next name").isDone();
    }

    @Test
    @KnownBug("names-stale-on-slow-node")
    void soItIsIfThatNodeIsHeardButCannotFetch() {
        start(3);
        nodes.forEach(node ->
                node.peers.respond("state", (_, _) -> CompletableFuture.failedFuture(new IOException("too slow"))));
        awaitNaming();
        assertThat(node(3)).matches(slow -> slow.copy.get().version() == 1 || !slow.contact.isCurrent());
    }

    private void awaitNaming() {
        node(1).copy.apply(new Entry(0, new Change.TableEdit("names", Map.of("n", "ARGO"), Set.of())));
        for (var named = node(1).contact.reachServing(); !named.isDone(); ) {
            pass(Gossip.BEAT_EVERY_MS);
        }
    }

    @Test
    void aNodeThatOnlyHearsStopsBeforeARevocationIsConfirmed() {
        start(3);
        reaches = (from, to) -> from != 3 || to == 3;
        CompletableFuture<Confirmation> revoked = revokeOn(1);
        pass(Contact.LONGEST_UNAWARE_MS + Gossip.BEAT_EVERY_MS);

        assertThat(revoked).isCompletedWithValue(new Confirmation(List.of(3), false));
        assertThat(node(3).contact.isCurrent()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"tokens", "founding-token", "revoked-founding-tokens"})
    void aNodeThatCannotFetchServesUntilTheTokensChange(String table) {
        start(3);
        nodes.forEach(node ->
                node.peers.respond("state", (_, _) -> CompletableFuture.failedFuture(new IOException("too slow"))));
        for (int id = 1; id <= 2; id++) {
            node(id).copy.apply(new Entry(0, new Change.TableEdit("zones", Map.of("large", ""), Set.of())));
        }
        pass(10_000);
        assertThat(node(3).contact.isCurrent()).isTrue();

        for (int id = 1; id <= 2; id++) {
            node(id).copy.apply(new Entry(1, new Change.TableEdit(table, Map.of("hash", "!"), Set.of())));
        }
        pass(Contact.LONGEST_UNAWARE_MS);
        assertThat(node(3).contact.isCurrent()).isFalse();
    }

    @Test
    void anUpgradeNeedsNoAnswersFromOlderNodes() {
        levels = new Levels(Levels.THIRD, Levels.THIRD);
        start(3);
        leader = 0;
        nodes.forEach(node -> node.peers.respond(
                Lane.HEARTBEAT.channel("tokens-version"),
                (_, _) -> CompletableFuture.failedFuture(new IOException("unknown"))));
        pass(10_000);
        assertThat(nodes).allMatch(node -> node.contact.isCurrent());
    }

    /** Those of 0.14.0 run at the same level, and do not know the question. The leader is one of them, the new node, or none. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 0})
    void besideReplicasThatGiveNoLeaseANodeServesAndStillStopsBeforeARevocationIsConfirmed(int leading) {
        start(3);
        leader = leading;
        List.of(node(1), node(2))
                .forEach(old -> old.peers.respond(
                        Lane.HEARTBEAT.channel("tokens-version"),
                        (_, _) -> CompletableFuture.failedFuture(new IOException("not ready for it"))));
        for (int beat = 0; beat < 100; beat++) {
            pass(Gossip.BEAT_EVERY_MS);
            assertThat(node(3).contact.isCurrent()).isTrue();
        }

        leader = 1;
        reaches = (from, to) -> from != 3 || to == 3;
        for (var revoked = revokeOn(1); !revoked.isDone(); ) {
            pass(Gossip.BEAT_EVERY_MS);
        }
        assertThat(node(3).contact.isCurrent()).isFalse();
    }

    @Test
    void aRevocationIsConfirmedOnlyOnceTheNodesThatHaveItHaveItOnDisk() {
        start(3);
        var disk = new CompletableFuture<Void>();
        node(2).copy.saveWith(() -> disk);
        CompletableFuture<Confirmation> revoked = revokeOn(1);
        assertThat(revoked).isNotDone();

        disk.complete(null);
        assertThat(revoked).isCompletedWithValue(Confirmation.BY_ALL);
    }

    @Test
    void revokingDoesNotWaitWhenAllNodesAnswer() {
        start(3);
        assertThat(revokeOn(1)).isCompletedWithValue(Confirmation.BY_ALL);
    }

    @Test
    void aNodeThatIsHeardButCannotFetchIsNamedAndASlowOneIsNot() {
        start(3);
        reaches = (from, _) -> from != 1;
        paused.add(node(2));
        CompletableFuture<Confirmation> revoked = revokeOn(1);
        node(2).copy.install(node(1).copy.get());
        reaches = (_, to) -> to != 3;
        paused.clear();
        pass(Contact.LONGEST_UNAWARE_MS + Gossip.BEAT_EVERY_MS);
        assertThat(revoked).isCompletedWithValue(new Confirmation(List.of(3), true));
    }

    /** Tries every way to split the cluster in two, and revokes a token on the controller's side. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9})
    void aRevokedTokenOutlivesNoSplit(int count) {
        for (Set<Integer> apart : Sets.powerSet(ContiguousSet.closed(1, count))) {
            start(count);
            List<Integer> deciding = node(1).copy.get().topology().placement(Topology.CONTROLLER).replicas().stream()
                    .filter(id -> !apart.contains(id))
                    .toList();
            if (2 * deciding.size() < Placer.copiesFor(count)) {
                continue;
            }
            cutOff(apart);
            CompletableFuture<Confirmation> revoked = revokeOn(deciding.getFirst());
            pass(Contact.LONGEST_UNAWARE_MS);

            boolean hasMostNodes = 2 * apart.size() > count;
            assertThat(revoked.state())
                    .as("%s", apart)
                    .isEqualTo(hasMostNodes ? Future.State.FAILED : Future.State.SUCCESS);
            if (!hasMostNodes) {
                Confirmation confirmation = revoked.resultNow();
                assertThat(confirmation.unconfirmedNodes()).containsExactlyInAnyOrderElementsOf(apart);
                assertThat(apart.size() > 2 || count < 5 || !confirmation.mayStillWork())
                        .as("%s", apart)
                        .isTrue();
            }
            for (int id = 1; id <= count; id++) {
                assertThat(node(id).contact.isCutOff())
                        .as("node %d, with %s apart", id, apart)
                        .isEqualTo(apart.contains(id) && !hasMostNodes);
            }
        }
    }

    @Test
    void theLargerSideOfASplitServesSoTheControllersSideConfirmsNoChangeUntilItIsBack() {
        start(7);
        List<Integer> controller =
                node(1).copy.get().topology().placement(Topology.CONTROLLER).replicas();
        cutOff(Set.copyOf(controller.subList(0, 3)));
        Contact deciding = node(controller.getFirst()).contact;
        CompletableFuture<?> revoked = revokeOn(controller.getFirst());
        CompletableFuture<?> named = deciding.reachServing();
        pass(10_000);

        assertThat(nodes).allMatch(node -> node.contact.isCurrent());
        assertThat(revoked.exceptionNow()).hasMessageContaining("not confirmed");
        assertThat(named.exceptionNow()).hasMessageContaining("not confirmed");

        reaches = (_, _) -> true;
        assertThat(deciding.reachAll()).isCompletedWithValue(Confirmation.BY_ALL);
    }

    @Test
    void beforeTheUpgradeIsFinalNoNodeOnTheLargerSideOfASplitTrustsAListThatLacksARevocation() {
        levels = new Levels(Levels.THIRD, Levels.THIRD);
        start(7);
        List<Integer> controller =
                node(1).copy.get().topology().placement(Topology.CONTROLLER).replicas();
        cutOff(Set.copyOf(controller.subList(0, 3)));
        var _ = revokeOn(controller.getFirst());
        pass(10_000);

        assertThat(nodes)
                .noneMatch(node -> node.contact.isCurrent() && node.copy.get().version() == 0);
    }

    @Test
    void mostOfTheReplicasThatTheControllerIsLeavingAreNotEnough() {
        start(4);
        Topology moving = node(1).copy
                .get()
                .topology()
                .with(Topology.CONTROLLER, new Placement(List.of(1, 2, 3), List.of(2, 3, 4)));
        nodes.forEach(node -> node.copy.apply(new Entry(0, new Change.NewTopology(moving))));

        cutOff(Set.of(1, 2));
        pass(2000);
        assertThat(node(1).contact.isCutOff()).isTrue();

        cutOff(Set.of(2, 3));
        pass(2000);
        assertThat(node(2).contact.isCutOff()).isFalse();
    }

    @Test
    void nodesThatServeInAMinorityCarryOnWhileTheyCanCommitOnSomeShard() {
        servesInMinority = true;
        start(9);
        List<Integer> replicas = node(1).copy.get().topology().placement(0).replicas();
        cutOff(Set.copyOf(replicas.subList(0, 3)));
        pass(3000);
        assertThat(node(replicas.getFirst()).contact.isCutOff()).isFalse();

        cutOff(Set.copyOf(replicas.subList(0, 2)));
        pass(3000);
        assertThat(node(replicas.getFirst()).contact.isCutOff()).isTrue();
    }

    @Test
    void aPartThatIsSetToServeWithoutTheControllerAsksForNoChangeUntilItHasCaughtUp() {
        servesInMinority = true;
        start(7);
        Topology topology = node(1).copy.get().topology();
        List<Integer> controller = topology.placement(Topology.CONTROLLER).replicas();
        Node leader = node(controller.getFirst());
        Node apart = node(controller.getLast());
        var asked = new ArrayList<Request>();
        ControllerClient.serve(leader.peers, request -> {
            asked.add(request);
            return CompletableFuture.completedFuture(0L);
        });
        var client = new ControllerClient(
                apart.peers, apart.copy, leader.peers::self, apart.contact::mayAskForChanges, new Random(1));
        Supplier<CompletableFuture<Void>> issue = () -> client.update("tokens", Map.of("new", ""), Set.of());

        cutOff(Set.copyOf(controller.subList(0, 3)));
        var _ = revokeOn(controller.getFirst());
        pass(3000);
        assertThat(apart.contact.whyNotReady()).isEmpty();
        assertThat(leader.contact.mayAskForChanges()).isTrue();
        assertThat(issue.get()).isCompletedExceptionally();

        reaches = (_, _) -> true;
        pass(Gossip.BEAT_EVERY_MS);
        assertThat(apart.contact.catchingUpForMs()).isPositive();
        assertThat(issue.get()).isCompletedExceptionally();
        assertThat(asked).isEmpty();

        pass(1000);
        assertThat(apart.copy.get().version()).isEqualTo(1);
        assertThat(issue.get()).isCompleted();
    }

    @Test
    void nodesThatStartWithEquallyOldCopiesAreNotCurrentUntilTheLeaderSaysSo() {
        leader = 0;
        start(3);
        pass(10_000);
        for (Node node : nodes) {
            assertThat(node.contact.isCurrent()).isFalse();
            assertThat(node.contact.mayAskForChanges()).isFalse();
            assertThat(node.contact.whyNotReady()).get().asString().contains("controller");
        }

        leader = 1;
        pass(Gossip.BEAT_EVERY_MS);
        assertThat(nodes).allMatch(node -> node.contact.isCurrent());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeThatWasPausedOrCutOffMustBeConfirmedAgainAndNoOtherNeed(boolean pause) {
        levels = new Levels(Levels.THIRD, Levels.THIRD);
        start(3);
        leader = 0;
        if (pause) {
            paused.add(node(3));
        } else {
            cutOff(Set.of(3));
        }
        pass(2000);
        paused.clear();
        reaches = (_, _) -> true;
        pass(5000);
        assertThat(nodes).map(node -> node.contact.isCurrent()).containsExactly(true, true, false);

        leader = 1;
        pass(Gossip.BEAT_EVERY_MS);
        assertThat(node(3).contact.isCurrent()).isTrue();
    }

    private CompletableFuture<Void> sync(int asker) {
        return leader != 0 && reaches.test(asker, leader)
                ? node(asker).copy.fetch(leader, node(leader).copy.get().version())
                : CompletableFuture.failedFuture(new IOException("no leader"));
    }

    private CompletableFuture<Confirmation> revokeOn(int id) {
        node(id).copy.apply(new Entry(0, new Change.TableEdit("tokens", Map.of("hash", "!"), Set.of())));
        return node(id).contact.reachAll();
    }

    private void cutOff(Set<Integer> side) {
        reaches = (from, to) -> side.contains(from) == side.contains(to);
    }

    private Node node(int id) {
        return nodes.get(id - 1);
    }

    private void pass(long ms) {
        for (long passed = 0; passed < ms; passed += Gossip.BEAT_EVERY_MS) {
            nowMs += Gossip.BEAT_EVERY_MS;
            List<Node> awake =
                    nodes.stream().filter(node -> !paused.contains(node)).toList();
            awake.forEach(node -> node.gossip.beat());
            awake.forEach(node -> node.contact.review());
            while (!timers.isEmpty() && timers.firstKey() <= nowMs) {
                timers.pollFirstEntry().getValue().forEach(Runnable::run);
            }
        }
    }

    private void start(int count) {
        nodes.clear();
        reaches = (_, _) -> true;
        var network = new FakeNetwork((from, to) -> reaches.test(from, to));
        List<Member> members = IntStream.rangeClosed(1, count)
                .mapToObj(id -> new Member(id, "", "", ""))
                .toList();
        ClusterState founding = ClusterState.initial(Placer.found(members, 9, new Placer.Policy(2, 5, 60_000)));
        for (Member member : members) {
            var peers = network.peersOf(member.id());
            var others = members.stream()
                    .map(Member::id)
                    .filter(id -> id != member.id())
                    .collect(Collectors.toSet());
            var witness = new Witness(OptionalLong.empty(), _ -> {});
            var copy = new StateCopy(founding, peers, Runnable::run, witness::beforeVersion);
            var gossip =
                    new Gossip(peers, () -> others, copy, ClusterLevel.unsaved(Levels.OWN), () -> nowMs, () -> nowMs);
            var contact = new Contact(
                    gossip,
                    copy,
                    new ControllerLease(peers, copy, witness, ClusterLevel.unsaved(levels), () -> nowMs),
                    new MajorityLease(peers, copy, witness, ClusterLevel.unsaved(levels), () -> nowMs),
                    () -> sync(member.id()),
                    servesInMinority,
                    () -> nowMs,
                    ms -> task -> timers.computeIfAbsent(nowMs + ms, _ -> new ArrayList<>())
                            .add(task));
            nodes.add(new Node(peers, copy, gossip, contact));
        }
        pass(2000);
    }
}
