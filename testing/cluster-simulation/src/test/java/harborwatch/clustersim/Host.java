package harborwatch.clustersim;

import harborwatch.clustersim.raft.Disk;
import harborwatch.control.state.ClusterState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine: its disks outlive the processes that run on it. */
final class Host {
    final int node;
    long clockErrorMs;
    /** How many times longer a worker's step takes, since other programs have its cores. */
    int slowdown = 1;

    /** What its disk holds of the controller's state. */
    ClusterState savedState;

    int savedLevel;

    private final SimulatedCluster cluster;
    private final Map<Integer, Disk> disks = new TreeMap<>();
    private final Map<Integer, Disk> backup = new HashMap<>();
    private ClusterState backedUpState;
    private int backedUpLevel;
    private @Nullable NodeProcess process;

    Host(SimulatedCluster cluster, int node) {
        this.cluster = cluster;
        this.node = node;
        savedState = ClusterState.initial(cluster.topology);
        savedLevel = backedUpLevel = cluster.levelKnownTo(node);
        backedUpState = savedState;
    }

    @Nullable
    NodeProcess process() {
        return process;
    }

    /** Runs a task in the process: later if it is paused, and never if there is none. */
    void run(Consumer<NodeProcess> task) {
        NodeProcess current = process;
        if (current != null) {
            current.run(() -> task.accept(current));
        }
    }

    void start() {
        if (process == null) {
            process = new NodeProcess(cluster, this);
            process.start();
        }
    }

    void pause() {
        Objects.requireNonNull(process).pause();
    }

    void resume() {
        Objects.requireNonNull(process).resume();
    }

    /** Its peers see its links close. */
    void kill() {
        if (process != null) {
            process.replicas.closeLinks();
        }
        stop();
    }

    private void stop() {
        if (process != null) {
            process.kill();
            process = null;
        }
    }

    void reboot() {
        stop();
        disks.values().forEach(Disk::reboot);
    }

    Set<Integer> groupsOnDisk() {
        return disks.keySet();
    }

    /** A new one, if it has none of that log. */
    Disk disk(int group) {
        return disks.computeIfAbsent(group, _ -> new Disk());
    }

    void deleteDisk(int group) {
        disks.remove(group);
        cluster.invariants(group).watch(node, null);
    }

    void replaceDisk(int group, Disk contents) {
        reboot();
        disks.put(group, disk(group).replacedBy(contents));
        cluster.invariants(group).watch(node, disks.get(group));
    }

    void wipeDisks() {
        reboot();
        List.copyOf(disks.keySet()).forEach(group -> replaceDisk(group, new Disk()));
        savedState = ClusterState.initial(cluster.topology);
    }

    void backUpDisks() {
        backup.clear();
        disks.forEach((group, disk) -> backup.put(group, disk.copy()));
        backedUpLevel = savedLevel;
        backedUpState = savedState;
    }

    void restoreOldDisks() {
        wipeDisks();
        backup.forEach(this::replaceDisk);
        savedState = backedUpState;
        savedLevel = backedUpLevel;
    }

    boolean isCaughtUp() {
        return process != null
                && disks.values().stream().allMatch(Disk::isSound)
                && process.replicas.all().stream().allMatch(SimulatedReplica::isOpen);
    }
}
