package harborwatch.clustersim.tokens;

import harborwatch.clustersim.Scheduler;
import harborwatch.control.plan.Placer;
import harborwatch.control.state.Change;
import harborwatch.control.state.ClusterState;
import harborwatch.control.state.Entry;
import harborwatch.control.topology.Member;
import harborwatch.control.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Revokes tokens in a cluster of up to twelve nodes, while these are split, paused, killed, and rebooted from old disks. Gossip and
 * the copies of the state are real. The controller is an ideal log, which decides whenever most of its replicas are linked.
 */
final class TokenSimulation {
    /** No node trusts a list that lacks a revocation which was answered. */
    static final String REVOCATION_IS_FINAL = "REVOCATION_IS_FINAL";

    /** While most nodes are well, they serve without the controller. */
    static final String MOST_NODES_SUFFICE = "MOST_NODES_SUFFICE";

    private static final long FAULTS_MS = 40_000;
    private static final long CHECK_EVERY_MS = 20;

    /** What a run got through. */
    record Tally(long confirmed, long unconfirmed) {
        Tally plus(Tally other) {
            return new Tally(confirmed + other.confirmed, unconfirmed + other.unconfirmed);
        }
    }

    final Scheduler scheduler = new Scheduler();
    final Random random;

    private final List<Integer> ids;
    private final List<Integer> replicas;
    private final List<ClusterState> decided = new ArrayList<>();
    private final Map<Integer, TokenNode> nodes = new TreeMap<>();
    private final long[][] cutUntilMs;
    private final long[][] lastArrivalMs;
    private final int longestDelayMs;
    private final boolean cutsHoldMessages;
    private long confirmedVersion;
    private int confirmed;
    private int unconfirmed;

    private TokenSimulation(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        int count = new int[] {7, 7, 7, 8, 9, 12, 5, 3}[Math.floorMod(seed, 8)];
        ids = IntStream.rangeClosed(1, count).boxed().toList();
        List<Member> members =
                ids.stream().map(id -> new Member(id, "", "", "")).toList();
        Topology topology = Placer.found(members, 9, new Placer.Policy(2, 5, 60_000));
        replicas = topology.placement(Topology.CONTROLLER).replicas();
        decided.add(ClusterState.initial(topology));
        cutUntilMs = new long[count + 1][count + 1];
        lastArrivalMs = new long[count + 1][count + 1];
        longestDelayMs = 2 << random.nextInt(6);
        cutsHoldMessages = random.nextBoolean();
        ids.forEach(id -> nodes.put(id, new TokenNode(this, id, decided.getFirst(), OptionalLong.empty())));
    }

    /** Throws {@link AssertionError} at the first broken rule. */
    static Tally run(long seed) {
        var world = new TokenSimulation(seed);
        world.scheduler.every(CHECK_EVERY_MS, world::checkRevocations);
        world.scheduler.runFor(3000);
        for (long endMs = world.nowMs() + FAULTS_MS; world.nowMs() < endMs; ) {
            world.strike();
            world.revokeFor(world.random.nextInt(3000));
        }
        world.scheduler.runFor(15_000);
        world.loseTheController();
        return new Tally(world.confirmed, world.unconfirmed);
    }

    long nowMs() {
        return scheduler.nowMs();
    }

    TokenNode node(int id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    /** In order, as on a connection. A cut either loses what is sent, or holds it until it is mended. */
    void carry(int from, int to, Runnable arrival) {
        if (isLinked(from, to) || cutsHoldMessages) {
            long atMs = Math.max(nowMs(), cutUntilMs[from][to]) + (from == to ? 0 : random.nextInt(longestDelayMs));
            lastArrivalMs[from][to] = Math.max(lastArrivalMs[from][to], atMs);
            scheduler.after(lastArrivalMs[from][to] - nowMs(), arrival);
        }
    }

    private boolean isLinked(int one, int other) {
        return nowMs() >= cutUntilMs[one][other];
    }

    private List<Integer> replicasLinkedTo(int id) {
        return replicas.stream()
                .filter(replica -> node(replica).isRunning() && isLinked(id, replica) && isLinked(replica, id))
                .toList();
    }

    /** Completes once the asker's copy has all that the controller has decided, with one more revocation if it asks for that. */
    CompletableFuture<Void> ask(TokenNode asker, boolean revokes) {
        for (int leader : replicasLinkedTo(asker.self())) {
            List<Integer> voters = replicasLinkedTo(leader);
            if (2 * voters.size() > replicas.size()) {
                if (revokes) {
                    var edit = new Change.TableEdit("tokens", Map.of("hash", "!" + decided.size()), Set.of());
                    decided.add(
                            decided.getLast().after(new Entry(decided.getLast().version(), edit)));
                }
                voters.forEach(voter -> node(voter).copy.install(decided.getLast()));
                return asker.copy.fetch(leader, decided.getLast().version());
            }
        }
        return CompletableFuture.failedFuture(new IOException("no leader"));
    }

    private void revokeFor(long ms) {
        scheduler.runFor(ms / 2);
        TokenNode asker = node(anyOf(ids));
        if (asker.isRunning() && asker.contact.mayAskForChanges()) {
            CompletableFuture<Void> saved = ask(asker, true);
            long version = decided.getLast().version();
            var _ = saved.thenRun(() -> {
                var _ = asker.contact.reachAll().whenComplete((_, failure) -> {
                    confirmed += failure == null ? 1 : 0;
                    unconfirmed += failure == null ? 0 : 1;
                    confirmedVersion = Math.max(confirmedVersion, failure == null ? version : 0);
                });
            });
        }
        scheduler.runFor(ms / 2);
    }

    private void strike() {
        int lastsMs = random.nextInt(random.nextBoolean() ? 3000 : 10_000);
        int victim = anyOf(ids);
        switch (random.nextInt(9)) {
            case 0 -> split(someOf(ids, 1 + random.nextInt(ids.size() - 1)), lastsMs);
            case 1 -> split(someOf(replicas, replicas.size() / 2 + 1), lastsMs);
            case 2 -> someOf(ids, random.nextInt(ids.size())).forEach(other -> cut(victim, other, lastsMs));
            case 3 -> {
                TokenNode sleeper = node(victim);
                sleeper.pause();
                scheduler.after(lastsMs, sleeper::resume);
            }
            case 4 -> restart(victim, lastsMs);
            case 5 -> node(victim).slowUntilMs = nowMs() + lastsMs;
            case 6 -> someOf(ids, random.nextInt(ids.size())).forEach(id -> restart(id, random.nextInt(lastsMs + 1)));
            case 7 -> mute(victim, lastsMs);
            default -> changeSides();
        }
    }

    /** The only node of the new side that knew of a revocation forgets it, or is too slow to pass it on. */
    private void changeSides() {
        List<Integer> deciding = someOf(replicas, replicas.size() / 2 + 1);
        var side = new ArrayList<>(deciding);
        someOf(ids, ids.size()).stream()
                .filter(id -> !deciding.contains(id))
                .limit((ids.size() + 1) / 2 - deciding.size())
                .forEach(side::add);
        split(side, 5000);
        for (int attempt = 0; attempt < 4; attempt++) {
            revokeFor(500);
        }
        scheduler.runFor(2900);
        Integer defector = side.removeLast();
        split(side, 6000);
        if (random.nextBoolean()) {
            restart(defector, 100);
        } else {
            node(anyOf(ids)).slowUntilMs = nowMs() + 6000;
        }
        scheduler.runFor(3000);
    }

    private void split(List<Integer> side, int lastsMs) {
        side.forEach(
                id -> ids.stream().filter(other -> !side.contains(other)).forEach(other -> cut(id, other, lastsMs)));
    }

    /** It still hears the others. */
    private void mute(int id, int lastsMs) {
        ids.stream()
                .filter(other -> other != id)
                .forEach(other -> cutUntilMs[id][other] = Math.max(cutUntilMs[id][other], nowMs() + lastsMs));
    }

    private void cut(int one, int other, int lastsMs) {
        if (one != other) {
            cutUntilMs[one][other] = Math.max(cutUntilMs[one][other], nowMs() + lastsMs);
            cutUntilMs[other][one] = Math.max(cutUntilMs[other][one], nowMs() + lastsMs);
        }
    }

    /** Its file may be of any age, and a reboot clears its mark. */
    private void restart(int id, int afterMs) {
        TokenNode old = node(id);
        if (!old.isDead()) {
            old.kill();
            ClusterState file = decided.get(random.nextInt((int) old.copy.get().version() + 1));
            OptionalLong mark = random.nextBoolean() ? old.mark : OptionalLong.empty();
            scheduler.after(afterMs, () -> nodes.put(id, new TokenNode(this, id, file, mark)));
        }
    }

    private void checkRevocations() {
        nodes.forEach((id, node) -> {
            if (node.isRunning() && node.copy.get().version() < confirmedVersion) {
                require(!node.contact.isCurrent(), REVOCATION_IS_FINAL, "node " + id + " lacks " + confirmedVersion);
            }
        });
    }

    /** The others serve without a break as it goes and as it returns, and in between get over a kill and a pause of their own. */
    private void loseTheController() {
        List<Integer> lost = someOf(replicas, Math.min(replicas.size() / 2 + 1, (ids.size() - 1) / 2));
        List<Integer> left = ids.stream().filter(id -> !lost.contains(id)).toList();
        lost.forEach(id -> restart(id, 20_000));
        requireService(left, 5000);

        TokenNode killed = node(anyOf(left));
        killed.kill();
        scheduler.runFor(2000);
        nodes.put(killed.self(), new TokenNode(this, killed.self(), decided.getFirst(), killed.mark));
        scheduler.runFor(4000);
        requireService(left, 1000);

        TokenNode sleeper = node(anyOf(left));
        sleeper.pause();
        scheduler.runFor(2500);
        sleeper.resume();
        scheduler.runFor(2500);
        requireService(left, 7000);
        requireService(ids, 1000);
    }

    private void requireService(List<Integer> by, long forMs) {
        for (long endMs = nowMs() + forMs; nowMs() < endMs; scheduler.runFor(CHECK_EVERY_MS)) {
            by.forEach(id -> require(node(id).contact.isCurrent(), MOST_NODES_SUFFICE, "node " + id + " of " + by));
        }
    }

    private void require(boolean holds, String rule, String what) {
        if (!holds) {
            throw new AssertionError(rule + ": " + what + " at " + nowMs() % 1_000_000);
        }
    }

    private int anyOf(List<Integer> among) {
        return among.get(random.nextInt(among.size()));
    }

    private List<Integer> someOf(List<Integer> among, int count) {
        var shuffled = new ArrayList<>(among);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }
}
