package harborwatch.clustersim.raft;

import static harborwatch.clustersim.raft.Invariants.require;

import harborwatch.raft.LogEnd;
import harborwatch.raft.Raft;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * A log that again and again goes on from snapshots, or from nothing, under any clocks. A minority then returns with
 * disks of other histories. What was served since must stay, and no term may be used twice.
 */
public final class RewindSimulation {
    private static final int ROUNDS = 5;
    private static final long WITHIN_MS = 40_000;
    private static final long PATIENCE_MS = 10_000;

    /** No message outlives this. */
    private static final long RESTORING_MS = 6000;

    private record Snapshot(List<Integer> members, Map<Integer, Disk> disks) {
        Disk of(Server server) {
            return disks.getOrDefault(server.node, new Disk()).copy();
        }
    }

    private final RaftSimulation log;
    private final SplittableRandom random;
    private final List<Snapshot> snapshots = new ArrayList<>();
    private List<Server> strays = List.of();
    private LogEnd served = LogEnd.EMPTY;
    private long rewoundAfter;
    private boolean hasVouched;
    private int elections;

    private RewindSimulation(long seed) {
        log = RaftSimulation.withSoundDisks(seed, seed % 3 == 0 ? 5 : 3);
        random = log.random.split();
        log.onServed = (server, entry) -> {
            if (!strays.contains(server) && entry.tag() > rewoundAfter && served.isBefore(entry.end())) {
                log.invariants.requireInLog(served, entry.term(), entry.end());
                served = entry.end();
            }
        };
        log.onDiverged = server -> {
            require(strays.contains(server), Rule.COMMITTED_NEVER_CHANGES, "node %d gave way", server.node);
            server.kill();
            diskOf(server).abandon();
            long since = rewoundAfter;
            log.scheduler.after(random.nextInt(2000), () -> {
                if (since == rewoundAfter) {
                    server.start();
                }
            });
        };
    }

    /** Throws {@link AssertionError} at the first broken {@link Rule}. */
    public static void run(long seed) {
        new RewindSimulation(seed).runRounds();
    }

    /** The same, with many elections between two boots. */
    public static void runWithManyElections(long seed) {
        var simulation = new RewindSimulation(seed);
        simulation.elections = 100;
        simulation.runRounds();
    }

    private void runRounds() {
        snapshots.add(new Snapshot(log.operator.settled(), Map.of()));
        log.operator.startMembers();
        log.propose();
        log.scheduler.every(300, log.operator::steer);
        settle();
        for (int round = 0; round < ROUNDS; round++) {
            takeSnapshot();
            goOn();
            takeSnapshot();
            Snapshot old = anySnapshot();
            if (old.members.equals(log.operator.settled()) && random.nextInt(3) == 0) {
                strays = minorityOf(members());
                rewindWhileTheStraysSleep(old);
            } else {
                rewind(old);
                strays = minorityOf(members());
                strays.forEach(this::giveAnotherDisk);
            }
            strike();
            settle();
        }
    }

    private void goOn() {
        for (int held = 0; held < elections; held++) {
            long term = served.term();
            members().forEach(server -> server.tell(raft -> raft.resign(term, "a fault")));
            await(() -> served.term() > term);
        }
        strike();
        settle();
        if (random.nextBoolean()) {
            log.servers.forEach(Server::cutPower);
            log.servers.forEach(Server::start);
            settle();
        }
        if (random.nextInt(4) == 0) {
            List<Integer> goal = log.operator.chooseMembers();
            await(() -> goal.stream()
                    .map(node -> diskOf(log.server(node)).memberships())
                    .allMatch(stored -> !stored.isEmpty()
                            && stored.getLast().voters().encode().equals(goal)));
            log.operator.placeOn(goal);
            settle();
        }
    }

    private void rewind(Snapshot old) {
        log.servers.forEach(server -> putBack(server, old));
        log.operator.placeOn(old.members);
        log.scheduler.runFor(RESTORING_MS);
        log.servers.forEach(Server::start);
        strike();
        await(() -> !served.equals(LogEnd.EMPTY));
    }

    private void rewindWhileTheStraysSleep(Snapshot old) {
        List<Server> rest =
                log.servers.stream().filter(server -> !strays.contains(server)).toList();
        strays.forEach(random.nextBoolean() ? Server::pause : Server::kill);
        rest.forEach(server -> putBack(server, old));
        log.scheduler.runFor(RESTORING_MS);
        for (Server server : rest) {
            server.start();
            server.tell(Raft::recoverUnsafely);
        }
        await(() -> !served.equals(LogEnd.EMPTY));
        strays.forEach(Server::resume);
        strays.forEach(Server::start);
    }

    private void putBack(Server server, Snapshot old) {
        served = LogEnd.EMPTY;
        rewoundAfter = log.proposals;
        server.cutPower();
        server.setDisk(old.members.contains(server.node) ? old.of(server) : null);
    }

    private void giveAnotherDisk(Server server) {
        if (random.nextBoolean()) {
            server.kill();
        } else {
            server.cutPower();
        }
        server.setDisk(diskOf(server).replacedBy(anySnapshot().of(server)));
        server.start();
    }

    private void strike() {
        if (random.nextBoolean()) {
            log.faults.begin();
            log.scheduler.runFor(random.nextInt(3000));
            log.faults.end();
            log.servers.forEach(Server::start);
        }
    }

    /** Until every member has applied something new, after all that was served. */
    private void settle() {
        LogEnd before = served;
        long patientUntilMs = log.scheduler.nowMs() + PATIENCE_MS;
        await(() -> {
            if (log.scheduler.nowMs() > patientUntilMs) {
                vouchIfNeeded();
            }
            return before.isBefore(served)
                    && members().stream()
                            .allMatch(server -> server.isOpen()
                                    && Objects.requireNonNull(server.status()).inStep()
                                    && Objects.requireNonNull(server.status()).term() == served.term()
                                    && Objects.requireNonNull(server.driver()).appliedIndex() > before.index());
        });
        strays = List.of();
        hasVouched = false;
    }

    /** Only if most disks lack what was served may the replicas need an operator, who knows where that is. */
    private void vouchIfNeeded() {
        List<Server> rest =
                members().stream().filter(server -> !strays.contains(server)).toList();
        List<Server> holders = rest.stream()
                .filter(server -> log.invariants.isInLog(served, diskOf(server).end()))
                .toList();
        if (holders.stream().anyMatch(Server::isOpen) && hasVouched) {
            rest.forEach(server -> server.tell(Raft::recoverUnsafely));
        } else if (2
                        * holders.stream()
                                .filter(server -> diskOf(server).isSound())
                                .count()
                <= members().size()) {
            hasVouched = true;
            holders.forEach(server -> server.tell(Raft::recoverUnsafely));
        }
    }

    private static Disk diskOf(Server server) {
        return Objects.requireNonNull(server.disk);
    }

    private void await(BooleanSupplier done) {
        require(log.runUntil(done, WITHIN_MS), Rule.RECOVERS, "it is stuck at %s", log.servers);
    }

    private void takeSnapshot() {
        Map<Integer, Disk> disks = new HashMap<>();
        members().forEach(server -> disks.put(server.node, diskOf(server).copy()));
        snapshots.add(new Snapshot(log.operator.settled(), disks));
    }

    private Snapshot anySnapshot() {
        return snapshots.get(random.nextInt(snapshots.size()));
    }

    private List<Server> members() {
        return log.operator.settled().stream().map(log::server).toList();
    }

    private List<Server> minorityOf(List<Server> all) {
        var shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, all.size() / 2);
    }
}
