package harborwatch.clustersim;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine: its disks outlive the processes that run on it. */
final class Host {
    final int node;
    long clockErrorMs;

    private final SimulatedCluster cluster;
    private Map<Integer, Disk> disks = new HashMap<>();
    private Map<Integer, Disk> backup = new HashMap<>();
    private @Nullable NodeProcess process;

    Host(SimulatedCluster cluster, int node) {
        this.cluster = cluster;
        this.node = node;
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
            process = new NodeProcess(cluster, node, shard -> disks.computeIfAbsent(shard, _ -> new Disk()));
        }
    }

    void kill() {
        if (process != null) {
            process.kill();
            process = null;
        }
    }

    void reboot() {
        kill();
        disks.values().forEach(disk -> disk.marked = false);
    }

    void wipeDisks() {
        reboot();
        disks = new HashMap<>();
    }

    Disk disk(int shard) {
        return Objects.requireNonNull(disks.get(shard));
    }

    void replaceDisk(int shard, Disk disk) {
        reboot();
        disks.put(shard, disk);
    }

    void backUpDisks() {
        backup = copy(disks);
    }

    void restoreOldDisks() {
        reboot();
        disks = copy(backup);
    }

    boolean isCaughtUp() {
        return process != null && process.logs.values().stream().allMatch(SimulatedLog::isCaughtUp);
    }

    private static Map<Integer, Disk> copy(Map<Integer, Disk> disks) {
        var copy = new HashMap<Integer, Disk>();
        disks.forEach((shard, disk) -> copy.put(shard, disk.copy()));
        return copy;
    }
}
