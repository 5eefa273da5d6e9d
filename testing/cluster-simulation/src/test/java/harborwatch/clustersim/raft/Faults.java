package harborwatch.clustersim.raft;

import harborwatch.raft.Room;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Harms a log at random times, and at the moments when that matters most. Each seed uses only some kinds of fault,
 * since a run with all of them seldom gets far enough for any to matter.
 */
final class Faults {
    private enum Kind {
        KILL,
        POWER_CUT,
        POWER_CUT_TO_ALL,
        PAUSE,
        ISOLATE,
        CUT_ONE_WAY,
        SPLIT,
        TROUBLE,
        CLOSE_LINK,
        STALL_DISK,
        FILL_DISK,
        HARM_DISK,
        FORGET_A_PROMISE,
        CANNOT_SERVE,
        HAND_OVER,
        CHANGE_MEMBERS
    }

    /** How many disks were emptied, damaged or put back. */
    int disksHarmed;

    private final RaftSimulation simulation;
    private final SplittableRandom random;
    private final List<Kind> kinds = new ArrayList<>();
    private final Map<Driver.Moment, Double> chances = new EnumMap<>(Driver.Moment.class);
    private final int longestGapMs;
    private final int longestFaultMs;
    private final boolean cutsOffNewLeaders;
    private boolean active;
    private int period;
    private boolean endsOnNewMembers;

    Faults(RaftSimulation simulation) {
        this.simulation = simulation;
        random = simulation.random.split();
        for (Kind kind : Kind.values()) {
            boolean favoured = kind == Kind.CHANGE_MEMBERS || kind == Kind.HARM_DISK || kind == Kind.SPLIT;
            kinds.addAll(Collections.nCopies(random.nextInt(favoured ? 5 : 2), kind));
        }
        kinds.add(Kind.ISOLATE);
        for (Driver.Moment moment : Driver.Moment.values()) {
            boolean frequent = moment == Driver.Moment.CONFIRMED || moment == Driver.Moment.COMMITTED;
            chances.put(moment, random.nextBoolean() ? 0 : random.nextDouble(frequent ? 0.05 : 0.7));
        }
        cutsOffNewLeaders = random.nextInt(4) == 0;
        longestGapMs = 200 << random.nextInt(4);
        longestFaultMs = 500 << random.nextInt(4);
    }

    void spareDisksAndMembers() {
        kinds.removeAll(List.of(Kind.HARM_DISK, Kind.FORGET_A_PROMISE, Kind.CHANGE_MEMBERS));
    }

    void begin() {
        active = true;
        endsOnNewMembers = random.nextBoolean();
        strikeLater();
    }

    boolean isActive() {
        return active;
    }

    private void strikeLater() {
        later(random.nextInt(longestGapMs), () -> {
            Server leader = simulation.leader();
            strike(leader != null && random.nextInt(3) == 0 ? leader : simulation.anyServer());
            strikeLater();
        });
    }

    void onMoment(Server server, Driver.Moment moment) {
        if (moment == Driver.Moment.STORED_NEW_MEMBERS && endsOnNewMembers && random.nextInt(8) == 0) {
            active = false;
        }
        // Leaders whose first entries reach nobody leave logs that differ in the most ways.
        if (active && moment == Driver.Moment.ELECTED && cutsOffNewLeaders && random.nextBoolean()) {
            split(Set.of(server.node), 1000 + random.nextInt(longestFaultMs));
        }
        if (active && random.nextDouble() < chances.getOrDefault(moment, 0.0)) {
            later(0, () -> strike(server));
        }
    }

    /** Servers that are down stay so. */
    void end() {
        active = false;
        period++;
        simulation.network.heal();
        for (Server server : simulation.servers) {
            server.resume();
            server.stalledUntilMs = 0;
            server.localNode().setRoom(Room.AMPLE);
            server.localNode().setCanServe(true);
        }
    }

    private void later(long delayMs, Runnable action) {
        int begunIn = period;
        simulation.scheduler.after(delayMs, () -> {
            if (period == begunIn) {
                action.run();
            }
        });
    }

    private void strike(Server server) {
        int lastsMs = random.nextInt(random.nextInt(4) == 0 ? 20 : longestFaultMs);
        Server other = simulation.anyServer();
        switch (kinds.get(random.nextInt(kinds.size()))) {
            case KILL -> stop(server, Server::kill, lastsMs);
            case POWER_CUT -> stop(server, Server::cutPower, lastsMs);
            case POWER_CUT_TO_ALL ->
                simulation.servers.forEach(each -> stop(each, Server::cutPower, random.nextInt(lastsMs + 1)));
            case PAUSE -> {
                server.pause();
                later(lastsMs, server::resume);
            }
            case ISOLATE -> split(Set.of(server.node), lastsMs);
            case CUT_ONE_WAY -> {
                boolean outward = random.nextBoolean();
                for (Server peer : simulation.servers) {
                    if (random.nextInt(3) > 0) {
                        cut(outward ? server.node : peer.node, outward ? peer.node : server.node, lastsMs);
                    }
                }
            }
            case SPLIT -> split(Set.copyOf(List.of(server.node, other.node, simulation.anyServer().node)), lastsMs);
            case TROUBLE -> {
                simulation.network.setTrouble(random.nextDouble(0.4));
                later(lastsMs, () -> simulation.network.setTrouble(0));
            }
            case CLOSE_LINK -> server.tell(raft -> raft.onLinkClosed(other.node));
            case STALL_DISK -> server.stalledUntilMs = simulation.scheduler.nowMs() + lastsMs;
            case FILL_DISK -> {
                server.localNode().setRoom(random.nextBoolean() ? Room.FULL : Room.NEARLY_FULL);
                later(lastsMs, () -> server.localNode().setRoom(Room.AMPLE));
            }
            case HARM_DISK -> harmDisk(server, lastsMs);
            case FORGET_A_PROMISE -> forgetAPromise(server, lastsMs);
            case CANNOT_SERVE -> {
                server.localNode().setCanServe(false);
                later(lastsMs, () -> server.localNode().setCanServe(true));
            }
            case HAND_OVER ->
                server.tell(raft -> {
                    if (raft.transferTo(other.node).isPresent()) {
                        raft.resign(raft.status().term(), "a fault");
                    }
                });
            case CHANGE_MEMBERS -> simulation.operator.chooseMembers();
        }
    }

    private void stop(Server server, Consumer<Server> how, int lastsMs) {
        how.accept(server);
        if (server.disk != null && !server.disk.harmed && random.nextInt(4) == 0) {
            server.backup = server.disk.copy();
        }
        later(lastsMs, server::start);
    }

    private void split(Set<Integer> side, int lastsMs) {
        for (Server from : simulation.servers) {
            for (Server to : simulation.servers) {
                if (side.contains(from.node) != side.contains(to.node)) {
                    cut(from.node, to.node, lastsMs);
                }
            }
        }
    }

    private void cut(int from, int to, int lastsMs) {
        simulation.network.cut(from, to, random.nextBoolean());
        later(lastsMs + random.nextInt(300), () -> simulation.network.mend(from, to));
    }

    /** A follower confirms what no other has, and loses its disk while the leader, which holds its word, is silent. */
    private void forgetAPromise(Server follower, int lastsMs) {
        Server leader = simulation.leader();
        if (leader != null && leader.node != follower.node) {
            for (Server other : simulation.servers) {
                if (other.node != follower.node) {
                    simulation.network.cut(leader.node, other.node, true);
                    later(random.nextInt(250, 600), () -> simulation.network.mend(leader.node, other.node));
                }
            }
            later(100, () -> {
                cut(leader.node, follower.node, lastsMs);
                harmDisk(follower, 100);
            });
        }
    }

    private void harmDisk(Server server, int lastsMs) {
        Disk disk = server.disk;
        long othersHarmed = simulation.servers.stream()
                .filter(other -> other.node != server.node && other.disk != null && other.disk.harmed)
                .count();
        if (disk == null || othersHarmed >= simulation.operator.disksThatMayBeHarmed()) {
            return;
        }
        disksHarmed++;
        Disk older = server.backup;
        stop(server, random.nextInt(3) == 0 ? Server::kill : Server::cutPower, lastsMs / (1 + random.nextInt(50)));
        long checkpointed = disk.checkpointEnd().index();
        switch (random.nextInt(4)) {
            case 0 -> server.setDisk(disk.replacedBy(new Disk()));
            case 1 ->
                disk.loseEntriesFrom(
                        1 + random.nextLong(checkpointed, disk.end().index() + 1));
            default -> server.setDisk(disk.replacedBy(older));
        }
    }
}
