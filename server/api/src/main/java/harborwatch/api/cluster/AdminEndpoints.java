package harborwatch.api.cluster;

import com.google.common.geometry.S2CellId;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.control.Cluster;
import harborwatch.control.Refusal;
import harborwatch.control.Request;
import harborwatch.control.topology.Standing;
import harborwatch.control.topology.Topology;
import harborwatch.model.CellMap;
import harborwatch.model.CellSet;
import harborwatch.services.ApiException;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** An admin's changes to the cluster. Each may be repeated safely. */
public final class AdminEndpoints implements Endpoints {
    private static final long MOVE_TIMEOUT_MS = 12_000;

    private final Cluster cluster;

    public AdminEndpoints(Cluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void addTo(Routes routes) {
        routes.post("/v1/nodes/:id/drain", Access.MANAGE, request -> setStanding(request, Standing.DRAINING));
        routes.post("/v1/nodes/:id/activate", Access.MANAGE, request -> setStanding(request, Standing.ACTIVE));
        routes.delete("/v1/nodes/:id", Access.MANAGE, request -> setStanding(request, Standing.LEAVING));
        routes.post("/v1/nodes/:id/vouch", Access.RESCUE, this::recoverUnsafely);
        routes.post("/v1/balancer", Access.MANAGE, this::switchBalancer);
        routes.post("/v1/finalize", Access.MANAGE, this::finalizeUpgrade);
        routes.post("/v1/cells/:cell/move", Access.MANAGE, this::moveCell);
    }

    private void setStanding(RoutingContext request, Standing standing) {
        Params.order(request);
        replyWithStatus(request, cluster.submit(new Request.SetStanding(node(request), standing)));
    }

    private void recoverUnsafely(RoutingContext request) {
        Params.order(request);
        Replies.when(
                request,
                cluster.recoverUnsafely(node(request)),
                released -> Replies.json(request, Map.of("released", released)));
    }

    private void switchBalancer(RoutingContext request) {
        JsonNode on = Params.order(request, "on").path("on");
        if (!on.isBoolean()) {
            throw new ApiException(400, "on must be true or false");
        }
        replyWithStatus(request, cluster.submit(new Request.SetBalancing(on.asBoolean())));
    }

    /** Heartbeats show a node that has just gone back before it has told the controller, so both must agree. */
    private void finalizeUpgrade(RoutingContext request) {
        Params.order(request);
        int current = cluster.upgrade().level();
        var highest = new TreeMap<Integer, Integer>();
        for (int node : cluster.topology().members().keySet()) {
            highest.put(
                    node,
                    cluster.program(node)
                            .map(program -> program.levels().highest())
                            .orElse(current));
        }
        int level = highest.values().stream().min(Integer::compare).orElse(current);
        highest.values().removeIf(own -> own > current);
        if (level <= current && highest.size() < cluster.topology().members().size()) {
            throw Request.RaiseLevel.refusal(current + 1, List.copyOf(highest.keySet()));
        }
        replyWithStatus(request, cluster.submit(new Request.RaiseLevel(level)));
    }

    /** Answers once the new owner has the cell. */
    private void moveCell(RoutingContext request) {
        Topology topology = cluster.topology();
        long cell = cell(request, topology.cells());
        JsonNode shard = Params.order(request, "shard").path("shard");
        if (!shard.isInt() || shard.asInt() < 0 || shard.asInt() >= topology.shardCount()) {
            throw new ApiException(400, "shard must be a whole number from 0 to " + (topology.shardCount() - 1));
        }
        int to = shard.asInt();
        int from = topology.cells().ownerOfWhole(cell);
        if (from == CellMap.MIXED) {
            throw new Refusal("that cell is split between shards; move its parts");
        }
        CompletableFuture<Boolean> started = from == to
                ? CompletableFuture.completedFuture(true)
                : cluster.workers().moveCells(from, CellSet.of(cell), to);
        replyWithStatus(request, started.thenCompose(yes -> {
            if (!yes) {
                throw new Refusal("shard " + from + " is moving that cell already, or has just given it away");
            }
            return cluster.await(now -> now.cells().ownerOfWhole(cell) == to, MOVE_TIMEOUT_MS);
        }));
    }

    private void replyWithStatus(RoutingContext request, CompletableFuture<Void> change) {
        Replies.when(request, change, _ -> Replies.json(request, ClusterStatus.of(cluster)));
    }

    private int node(RoutingContext request) {
        String text = request.pathParam("id");
        if (!text.matches("[0-9]{1,9}") || !cluster.topology().standings().containsKey(Integer.valueOf(text))) {
            throw new ApiException(404, "there is no such node");
        }
        return Integer.parseInt(text);
    }

    private static long cell(RoutingContext request, CellMap cells) {
        String token = request.pathParam("cell");
        S2CellId cell = token.matches("\\p{XDigit}{1,16}") ? S2CellId.fromToken(token) : S2CellId.none();
        if (!cell.isValid() || cell.level() < cells.baseLevel()) {
            throw new ApiException(400, "the cell must be an S2 token of level " + cells.baseLevel() + " or finer");
        }
        return cell.id();
    }
}
