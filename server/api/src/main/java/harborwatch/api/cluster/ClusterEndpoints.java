package harborwatch.api.cluster;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.Cluster;
import harborwatch.model.ByteWriter;
import harborwatch.services.Json;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What any node tells of the cluster. It needs no controller. */
public final class ClusterEndpoints implements Endpoints {
    private record Address(int id, String url, boolean up) {}

    /** {@code workers} holds a node for each shard, or 0. {@code now} is given only once every node heeds deadlines. */
    private record ClientRoutes(
            byte[] cellMap,
            List<Address> nodes,
            List<Integer> workers,
            @Nullable Long now) {}

    /** Each asks every worker. */
    private static final int SURVEYS_AT_ONCE = 64;

    private final Permits surveys = new Permits(SURVEYS_AT_ONCE);
    private final Cluster cluster;
    private final InstantSource clock;

    public ClusterEndpoints(Cluster cluster, InstantSource clock) {
        this.clock = clock;
        this.cluster = cluster;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/cluster", Access.SETTING, request -> Replies.json(request, ClusterStatus.of(cluster)));
        routes.get("/v1/routes", Access.ANY_TOKEN, request -> Replies.json(request, clientRoutes()));
        routes.get(
                "/v1/cells",
                Access.STATUS,
                request -> Replies.bounded(
                        request,
                        surveys,
                        "application/json",
                        () -> CellLoads.survey(cluster).thenApplyAsync(Json.MAPPER::writeValueAsBytes)));
    }

    private ClientRoutes clientRoutes() {
        var cells = new ByteWriter();
        cluster.topology().cells().write(cells);
        ClusterStatus status = ClusterStatus.of(cluster);
        return new ClientRoutes(
                cells.toBytes(),
                status.nodes().stream()
                        .map(node -> new Address(node.id(), node.url(), node.up()))
                        .toList(),
                status.shards().stream()
                        .map(shard -> cluster.leader(shard.id()))
                        .toList(),
                cluster.knowsTime() ? clock.millis() : null);
    }
}
