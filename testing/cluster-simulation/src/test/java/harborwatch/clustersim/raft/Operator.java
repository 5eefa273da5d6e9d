package harborwatch.clustersim.raft;

import harborwatch.raft.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves the log from node to node as the controller does: it starts newcomers, and deletes those that have left. */
final class Operator {
    private final RaftSimulation simulation;
    private final int fewest;
    private final int most;
    private List<Integer> settled;
    private List<Integer> goal;
    private List<Integer> holders;

    Operator(RaftSimulation simulation, int fewest, int most) {
        this.simulation = simulation;
        this.fewest = fewest;
        this.most = most;
        settled = IntStream.rangeClosed(1, simulation.random.nextInt(fewest, most + 1))
                .boxed()
                .toList();
        goal = settled;
        holders = settled;
    }

    List<Integer> settled() {
        return settled;
    }

    /** As in a placement, the newcomers of a move that was called off stay on the list until a move ends. */
    List<Integer> holders() {
        return holders;
    }

    /** Fewer than half of any membership that the log has had. */
    int disksThatMayBeHarmed() {
        return (fewest - 1) / 2;
    }

    boolean isDone() {
        return settled.equals(goal);
    }

    void startMembers() {
        for (int node : goal) {
            Server server = simulation.server(node);
            if (server.disk == null) {
                server.setDisk(new Disk());
                server.start();
            }
        }
    }

    /** Even while the last move is under way. */
    List<Integer> chooseMembers() {
        SplittableRandom random = simulation.random;
        var next = new ArrayList<>(goal);
        for (int leaving = random.nextInt(3); leaving > 0 && !next.isEmpty(); leaving--) {
            next.remove(/* index */ random.nextInt(next.size()));
        }
        int size = random.nextInt(Math.max(fewest, next.size()), most + 1);
        while (next.size() < size) {
            int node = simulation.anyServer().node;
            if (!next.contains(node)) {
                next.add(node);
            }
        }
        moveTo(next.stream().sorted().toList());
        return goal;
    }

    void moveTo(List<Integer> nodes) {
        goal = nodes;
        holders = Stream.concat(holders.stream(), goal.stream()).distinct().toList();
        startMembers();
        steer();
    }

    /** As the controller does when a move ends, or its own disks have gone back in time. */
    void placeOn(List<Integer> nodes) {
        settled = nodes;
        goal = nodes;
        holders = nodes;
    }

    /** Leaders that have been deposed, and do not know it, are asked as well. */
    void steer() {
        for (Server server : simulation.servers) {
            Status status = server.status();
            if (status != null
                    && status.leads()
                    && (status.changingMembers() || !status.voters().equals(goal))) {
                server.tell(raft -> raft.setMembers(goal));
            }
        }
    }

    void finishIfDone() {
        List<List<Integer>> possible = simulation.invariants.possibleVoters();
        boolean changing = simulation.servers.stream()
                .map(Server::driver)
                .anyMatch(driver -> driver != null && driver.status().changingMembers());
        if (!changing && !possible.isEmpty() && possible.stream().allMatch(goal::equals)) {
            placeOn(goal);
            for (Server server : simulation.servers) {
                // Some stay for a while, as on a node that has not heard of the move.
                if (server.disk != null && !goal.contains(server.node) && simulation.random.nextInt(8) == 0) {
                    server.cutPower();
                    server.setDisk(null);
                }
            }
        }
    }
}
