package harborwatch.clustersim;

import harborwatch.control.Request;
import harborwatch.control.topology.Standing;
import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import harborwatch.model.Cells;
import harborwatch.stream.shard.ShardReport;
import harborwatch.stream.worker.ShardReplica;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Draws faults and cell moves from the seed. Faults overlap; only disks fail one at a time. */
final class Faults {
    private static final List<Long> CLOCK_ERRORS_MS = List.of(-3_600_000L, -20_000L, 3_600_000L, 8 * 86_400_000L);

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final List<Consumer<Host>> kinds = List.of(
            this::crash,
            this::pause,
            this::isolate,
            this::cutOneWay,
            this::blockOneKindOfLink,
            this::setOneClockAfterAnother,
            this::restartBesideAWrongClock,
            _ -> setMostClocks(),
            this::loseAppends,
            this::loseDisk,
            this::loseDiskWithItsOnlyWitness,
            _ -> rebootAll(),
            _ -> loseMessages());
    private boolean active = true;
    private boolean clocksAreBusy;

    Faults(SimulatedCluster cluster) {
        this(cluster, 1_500);
    }

    private Faults(SimulatedCluster cluster, long firstFaultMs) {
        this.cluster = cluster;
        random = cluster.random.split();
        cluster.scheduler.after(firstFaultMs, this::strike);
        if (cluster.hasController && cluster.hosts.size() > 3) {
            cluster.scheduler.every(random.nextInt(1_000, 5_000), this::drainOrTakeBack);
        }
        cluster.scheduler.every(400, this::moveCell);
    }

    static Faults onlyCellMoves(SimulatedCluster cluster) {
        return new Faults(cluster, Integer.MAX_VALUE);
    }

    /** For a test whose reports must all be saved. */
    static Faults withRightClocks(SimulatedCluster cluster) {
        var faults = new Faults(cluster);
        faults.clocksAreBusy = true;
        return faults;
    }

    void endAll() {
        active = false;
        cluster.wires.heal();
        for (Host host : cluster.hosts) {
            host.clockErrorMs = 0;
            host.start();
            withProcess(host, NodeProcess::resume);
        }
    }

    private void strike() {
        if (active) {
            cluster.anyHost().backUpDisks();
            kinds.get(random.nextInt(kinds.size())).accept(cluster.anyHost());
            cluster.scheduler.after(random.nextInt(200, 4_000), this::strike);
        }
    }

    private void crash(Host host) {
        host.kill();
        soon(host::start);
    }

    private void pause(Host host) {
        withProcess(host, process -> {
            process.pause();
            soon(process::resume);
        });
    }

    private void isolate(Host host) {
        for (Host other : othersThan(host)) {
            cluster.wires.cut(other.node, host.node);
            cluster.wires.cut(host.node, other.node);
        }
        soon(cluster.wires::heal);
    }

    private void cutOneWay(Host host) {
        List<Host> others = othersThan(host);
        cluster.wires.cut(host.node, others.get(random.nextInt(others.size())).node);
        soon(cluster.wires::heal);
    }

    private void blockOneKindOfLink(Host host) {
        cluster.wires.block(host.node, random.nextBoolean() ? Wires.Kind.PEER : Wires.Kind.LOG);
        soon(cluster.wires::heal);
    }

    /** A node dies with a wrong clock. Later, another's is wrong in the same way. */
    private void setOneClockAfterAnother(Host first) {
        Host second = othersThan(first).getFirst();
        long errorMs = anyClockError();
        if (claimClocksFor(7_000)) {
            first.clockErrorMs = errorMs;
            whileActive(500, () -> {
                first.kill();
                first.clockErrorMs = 0;
            });
            whileActive(2_500, () -> second.clockErrorMs = errorMs);
            whileActive(3_500, () -> second.clockErrorMs = 0);
            whileActive(3_500, first::start);
        }
    }

    /** Only two nodes start again, and their clocks disagree. */
    private void restartBesideAWrongClock(Host wrong) {
        if (cluster.hosts.size() == 3 && claimClocksFor(7_000)) {
            cluster.hosts.forEach(Host::kill);
            wrong.clockErrorMs = anyClockError();
            wrong.start();
            othersThan(wrong).getFirst().start();
            whileActive(3_500, () -> wrong.clockErrorMs = 0);
            whileActive(3_500, othersThan(wrong).getLast()::start);
        }
    }

    /** With a reboot, nothing tells this from an outage. */
    private void setMostClocks() {
        if (claimClocksFor(7_000)) {
            long errorMs = anyClockError();
            cluster.hosts.stream().skip(random.nextInt(2)).forEach(host -> host.clockErrorMs = errorMs);
            cluster.clocks.noteMostAreWrongFor(3_500);
            if (random.nextBoolean()) {
                rebootAll();
            }
            whileActive(3_500, () -> cluster.hosts.forEach(host -> host.clockErrorMs = 0));
        }
    }

    private long anyClockError() {
        return CLOCK_ERRORS_MS.get(random.nextInt(CLOCK_ERRORS_MS.size()));
    }

    private boolean claimClocksFor(long lengthMs) {
        if (clocksAreBusy) {
            return false;
        }
        clocksAreBusy = true;
        cluster.scheduler.after(lengthMs, () -> clocksAreBusy = false);
        return true;
    }

    private void whileActive(long afterMs, Runnable step) {
        cluster.scheduler.after(afterMs, () -> {
            if (active) {
                step.run();
            }
        });
    }

    private void loseAppends(Host host) {
        withProcess(host, process -> process.replicas.shards.values().forEach(shard -> shard.replica.loseNextAppend()));
    }

    private void loseMessages() {
        cluster.wires.setTrouble(0.05);
        soon(cluster.wires::heal);
    }

    private void rebootAll() {
        for (Host host : cluster.hosts) {
            host.reboot();
            soon(host::start);
        }
    }

    private void loseDisk(Host host) {
        if (active && cluster.hosts.stream().allMatch(Host::isCaughtUp)) {
            if (random.nextBoolean()) {
                host.wipeDisks();
            } else {
                host.restoreOldDisks();
            }
            host.start();
        }
    }

    /** One node falls behind; then a second forgets what it acknowledged, while the third is down. */
    private void loseDiskWithItsOnlyWitness(Host behind) {
        List<Host> others = othersThan(behind);
        others.forEach(other -> cluster.wires.cut(other.node, behind.node));
        others.forEach(other -> cluster.wires.cut(behind.node, other.node));
        cluster.scheduler.after(1_500, () -> {
            loseDisk(others.getFirst());
            if (active) {
                crash(others.getLast());
            }
            cluster.wires.heal();
        });
    }

    /** Moves replicas, and with five nodes changes their number. A move may be called off at any stage. */
    private void drainOrTakeBack() {
        if (active) {
            var request = new Request.SetStanding(
                    cluster.anyHost().node, random.nextBoolean() ? Standing.DRAINING : Standing.ACTIVE);
            cluster.hosts.forEach(host -> host.run(process -> process.replicas.submit(request)));
        }
    }

    /** Plays a careless controller: it has every shard give what it has of any cell, at any time. */
    private void moveCell() {
        List<Long> leaves = cluster.sensors.leaves;
        if (!active || leaves.isEmpty()) {
            return;
        }
        long cell = Cells.parent(
                leaves.get(random.nextInt(leaves.size())), cluster.foundingCells.baseLevel() + random.nextInt(-1, 3));
        Range region = Range.of(cell);
        int receiver = random.nextInt(cluster.shards);
        for (Host host : cluster.hosts) {
            host.run(process -> process.replicas
                    .shards
                    .values()
                    .forEach(shard -> shard.call(replica -> replica.moveCells(ownedBy(replica, region), receiver))));
        }
    }

    private static CellSet ownedBy(ShardReplica replica, Range region) {
        ShardReport report = replica.report();
        return CellSet.of(report.ownership().runsIn(region).stream()
                .filter(run -> run.owner() == report.shard())
                .map(CellMap.Run::range)
                .toList());
    }

    private void soon(Runnable undo) {
        cluster.scheduler.after(random.nextInt(100, 3_000), undo);
    }

    private List<Host> othersThan(Host host) {
        return cluster.hosts.stream().filter(other -> other.node != host.node).toList();
    }

    private static void withProcess(Host host, Consumer<NodeProcess> action) {
        NodeProcess process = host.process();
        if (process != null) {
            action.accept(process);
        }
    }
}
