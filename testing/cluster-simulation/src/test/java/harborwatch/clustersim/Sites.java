package harborwatch.clustersim;

import harborwatch.clustersim.raft.Driver;
import harborwatch.stream.cluster.Directory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** A simulated coast whose nodes stand in sites, with a prompt reader at each node. It is running when it has been made. */
final class Sites {
    private static final long SETTLING_MS = 8_000;
    private static final long METERED_MS = 6_000;

    /** {@code neededBytesPerMs} is what it carried before any fault. */
    record Way(int from, int to, Pipe pipe, long neededBytesPerMs) {}

    final SimulatedCluster cluster;
    final List<Way> ways;
    private final List<Timeliness> readers;

    /** {@code sites} has a letter for each node. */
    Sites(long seed, String sites, int roundTripMs, int objects) {
        this(seed, sites, roundTripMs, objects, false);
    }

    /** Unless the sites {@code areNamed}, the nodes know nothing of them. */
    Sites(long seed, String sites, int roundTripMs, int objects, boolean areNamed) {
        cluster = SimulatedCluster.coast(
                seed, sites.length(), objects, node -> areNamed ? sites.substring(node - 1, node) : "");
        cluster.sensorsReachWorkers = true;
        cluster.relievesSlowNodes = true;
        // A checkpoint crosses the simulated links for nothing.
        cluster.retention = new Driver.Retention(Integer.MAX_VALUE, 0);
        cluster.sensors.mayOverload = true;
        cluster.sensors.needlessResendShare = 0;
        var laid = new ArrayList<Way>();
        for (Host from : cluster.hosts) {
            for (Host to : cluster.hosts) {
                if (sites.charAt(from.node - 1) != sites.charAt(to.node - 1)) {
                    laid.add(new Way(from.node, to.node, cluster.wires.lay(from.node, to.node, roundTripMs / 2), 0));
                }
            }
        }
        cluster.hosts.forEach(Host::start);
        readers = cluster.hosts.stream()
                .map(host -> new Timeliness(cluster, host))
                .toList();
        runFor(SETTLING_MS);
        laid.forEach(way -> way.pipe.carried = 0);
        runFor(METERED_MS);
        ways = laid.stream()
                .map(way -> new Way(way.from, way.to, way.pipe, way.pipe.carried / METERED_MS))
                .toList();
    }

    long nowMs() {
        return cluster.scheduler.nowMs();
    }

    void runFor(long ms) {
        cluster.scheduler.runFor(ms);
    }

    /** Gives each link this share of what the links need on average. */
    void narrowTo(double share) {
        double needed = ways.stream().mapToLong(Way::neededBytesPerMs).average().orElseThrow();
        ways.forEach(way -> way.pipe.setBytesPerMs((int) (share * needed)));
    }

    void restart(int node) {
        cluster.host(node).start();
        readers.get(node - 1).subscribe();
    }

    /** It is still known by its first node. */
    void moveReader(int from, int to) {
        readers.get(from - 1).moveTo(cluster.host(to));
    }

    void widen() {
        ways.forEach(way -> way.pipe.setBytesPerMs(Pipe.WIDE));
    }

    Timeliness.Figures seenAt(int node, long fromMs, long toMs) {
        return readers.get(node - 1).between(fromMs, toMs);
    }

    long longestSilenceAt(int node, long fromMs) {
        return readers.get(node - 1).longestSilenceMs(fromMs);
    }

    long latenessAtMs(int node) {
        return Objects.requireNonNull(cluster.host(node).process()).picture.latenessMs();
    }

    /** As the first node has heard. */
    List<Directory.Leader> workers() {
        NodeProcess first = Objects.requireNonNull(cluster.host(1).process());
        return IntStream.range(0, cluster.shards).mapToObj(first::leader).toList();
    }

    long workersOn(int node) {
        return Objects.requireNonNull(cluster.host(node).process()).replicas.shards.values().stream()
                .filter(shard -> shard.replica.lead().isPresent())
                .count();
    }
}
