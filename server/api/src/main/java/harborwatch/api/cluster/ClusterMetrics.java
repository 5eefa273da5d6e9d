package harborwatch.api.cluster;

import harborwatch.control.Cluster;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;

/** The whole cluster's gauges, as this node sees it: a dead node cannot report on itself. */
public final class ClusterMetrics {
    private ClusterMetrics() {}

    public static void register(PrometheusRegistry metrics, Cluster cluster) {
        var nodes = new Family<>(metrics, cluster, "node", ClusterStatus::nodes, ClusterStatus.Node::id);
        nodes.add("up", "1 if the node's heartbeats arrive.", node -> node.up() ? 1 : 0);
        nodes.add(
                "waiting",
                "1 if a replica on the node may not vote yet, or ails.",
                node -> node.waiting() == null ? 0 : 1);
        nodes.add("clock_offset_seconds", "Its clock less this node's.", node -> node.clockOffsetMs() / 1e3);

        var shards = new Family<>(metrics, cluster, "shard", ClusterStatus::shards, ClusterStatus.Shard::id);
        shards.add("worker", "The node that runs the shard's worker, or 0.", ClusterStatus.Shard::worker);
        shards.add("epoch", "Rises with each new worker.", ClusterStatus.Shard::epoch);
        shards.add("tracks", "Live tracks.", ClusterStatus.Shard::tracks);
        shards.add("load", "Observations offered in the last second.", ClusterStatus.Shard::load);
        shards.add("thinned_areas", "Areas where overload makes it skip scans.", ClusterStatus.Shard::thinnedAreas);
        shards.add("closed_areas", "Areas whose plots it refuses for overload.", ClusterStatus.Shard::closedAreas);
        shards.add("lag_seconds", "The longest wait for a commit in the last second.", shard -> shard.lagMs() / 1e3);
        shards.add("replicas_missing", "Replicas on nodes that are down.", shard -> (double)
                shard.replicas().stream().filter(node -> !cluster.isUp(node)).count());

        GaugeWithCallback.builder()
                .name("harborwatch_controller_leader")
                .help("The node that leads the controller, or 0.")
                .callback(gauge ->
                        gauge.call(ClusterStatus.of(cluster).controller().leader()))
                .register(metrics);
    }

    private record Family<T>(
            PrometheusRegistry metrics,
            Cluster cluster,
            String label,
            Function<ClusterStatus, List<T>> items,
            ToIntFunction<T> id) {
        void add(String name, String help, ToDoubleFunction<T> value) {
            GaugeWithCallback.builder()
                    .name("harborwatch_" + label + "_" + name)
                    .help(help)
                    .labelNames(label)
                    .callback(gauge -> items.apply(ClusterStatus.of(cluster))
                            .forEach(item -> gauge.call(value.applyAsDouble(item), "" + id.applyAsInt(item))))
                    .register(metrics);
        }
    }
}
