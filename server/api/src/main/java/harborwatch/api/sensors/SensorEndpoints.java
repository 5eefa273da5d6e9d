package harborwatch.api.sensors;

import harborwatch.api.access.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import harborwatch.tracking.SensorEstimate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** {@code GET /v1/sensors}: every node's ledger and every worker's estimates, added up. */
public final class SensorEndpoints implements Endpoints {
    private static final String CHANNEL = "sensors";
    private static final int VERSION = 1;
    private static final long TIMEOUT_MS = 700;

    private record Reply(long time, List<Integer> missingNodes, List<SensorHealth> sensors) {}

    private final SensorLedger ledger;
    private final Peers peers;
    private final Supplier<List<Integer>> nodeIds;
    private final Supplier<List<SensorEstimate>> localEstimates;
    private CompletableFuture<byte[]> latest = CompletableFuture.completedFuture(new byte[0]);

    /** {@code localEstimates} are those of the workers on this node. Neither supplier may block. */
    public SensorEndpoints(
            SensorLedger ledger,
            Peers peers,
            Supplier<List<Integer>> nodeIds,
            Supplier<List<SensorEstimate>> localEstimates) {
        this.ledger = ledger;
        this.peers = peers;
        this.nodeIds = nodeIds;
        this.localEstimates = localEstimates;
    }

    @Override
    public void addTo(Routes routes) {
        peers.respond(CHANNEL, (node, request) -> CompletableFuture.supplyAsync(this::localReport));
        routes.get(
                "/v1/sensors",
                Access.STATUS,
                request -> Replies.when(request, shared(), json -> Replies.bytes(request, "application/json", json)));
    }

    /** Callers who overlap share one reply, so many of them take no more memory than one. */
    private synchronized CompletableFuture<byte[]> shared() {
        if (latest.isDone()) {
            latest = gather();
        }
        return latest;
    }

    private CompletableFuture<byte[]> gather() {
        Map<Integer, CompletableFuture<Optional<ByteBuffer>>> reports = new TreeMap<>();
        for (int node : nodeIds.get()) {
            reports.put(
                    node,
                    peers.request(node, CHANNEL, ByteBuffer.wrap(new byte[] {VERSION}), TIMEOUT_MS)
                            .handle((report, failure) -> Optional.ofNullable(report)));
        }
        return CompletableFuture.allOf(reports.values().toArray(CompletableFuture[]::new))
                .thenApplyAsync(done -> Replies.JSON.writeValueAsBytes(combine(reports)));
    }

    private ByteBuffer localReport() {
        var out = new ByteWriter().putByte(VERSION);
        ledger.write(out);
        List<SensorEstimate> estimates = localEstimates.get();
        out.putVarint(estimates.size());
        for (SensorEstimate estimate : estimates) {
            out.putString(estimate.sensor()).putFloat(estimate.weight()).putFloat(estimate.clockOffsetMs());
            out.putFloat(estimate.rangeBiasM()).putFloat(estimate.bearingBiasDeg());
        }
        return out.view();
    }

    private Reply combine(Map<Integer, CompletableFuture<Optional<ByteBuffer>>> reports) {
        var tallies = new TreeMap<String, SensorTally>();
        var estimates = new HashMap<String, List<SensorEstimate>>();
        var missing = new ArrayList<Integer>();
        reports.forEach((node, report) ->
                report.join().ifPresentOrElse(bytes -> read(bytes, tallies, estimates), () -> missing.add(node)));
        long now = ledger.now();
        var sensors = new ArrayList<SensorHealth>();
        tallies.forEach((sensor, tally) ->
                sensors.add(SensorHealth.of(sensor, tally.traffic(now), estimates.getOrDefault(sensor, List.of()))));
        return new Reply(now, missing, sensors);
    }

    private static void read(
            ByteBuffer report, Map<String, SensorTally> tallies, Map<String, List<SensorEstimate>> estimates) {
        var in = new ByteReader(report).expectVersion("a node's report on sensors", VERSION);
        for (int left = in.getCount(); left > 0; left--) {
            tallies.computeIfAbsent(in.getString(), sensor -> new SensorTally()).add(in);
        }
        for (int left = in.getCount(); left > 0; left--) {
            var estimate =
                    new SensorEstimate(in.getString(), in.getFloat(), in.getFloat(), in.getFloat(), in.getFloat());
            estimates
                    .computeIfAbsent(estimate.sensor(), sensor -> new ArrayList<>())
                    .add(estimate);
        }
    }
}
