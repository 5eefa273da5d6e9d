package harborwatch.cli.cluster;

import harborwatch.api.cluster.CellLoads;
import harborwatch.api.cluster.CertificateEndpoint.Certificate;
import harborwatch.api.cluster.CertificateEndpoint.Certificates;
import harborwatch.api.cluster.ClusterStatus;
import harborwatch.api.history.StorageEndpoint.Storage;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.client.Retries;
import harborwatch.services.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An admin's calls on a cluster. Closing it closes the client. */
public record Admin(HarborClient client) implements AutoCloseable {
    private static final Duration POLL_EVERY = Duration.ofMillis(250);
    private static final String NO_CONTROLLER = "no node that answers hears the controller; if this lasts, they are"
            + " cut off or most nodes are down. --url can name other nodes";

    /** What every node that takes a copy says for a while. A copy that cannot catch up adds why. */
    private static final Pattern TAKING_A_COPY = Pattern.compile(
            "[^:]+: (its disk is new: it must (hear [^;]+|catch up to entry \\d+)|checking its disk)( \\(and \\d+ more\\))?");

    public ClusterStatus status() throws IOException {
        return statusIn(client.get("/v1/cluster"));
    }

    public Storage storage() throws IOException {
        return Json.MAPPER.readValue(client.get("/v1/storage"), Storage.class);
    }

    /** None if a node of 0.13.0 answers. */
    public List<Certificate> certificates() throws IOException {
        try {
            return Json.MAPPER
                    .readValue(client.get("/v1/certificates"), Certificates.class)
                    .certificates();
        } catch (RefusedException e) {
            if (e.status() == 404) {
                return List.of();
            }
            throw e;
        }
    }

    /** Hottest first. */
    public List<CellLoads.Cell> cells() throws IOException {
        return Json.MAPPER.readValue(client.get("/v1/cells"), CellLoads.class).cells();
    }

    public void drain(int node) throws IOException {
        post("/v1/nodes/" + node + "/drain", Map.of());
    }

    public void activate(int node) throws IOException {
        post("/v1/nodes/" + node + "/activate", Map.of());
    }

    public void remove(int node) throws IOException {
        client.delete("/v1/nodes/" + node);
    }

    /** Returns how many of the node's replicas were waiting. */
    public int vouch(int node) throws IOException {
        byte[] reply = post("/v1/nodes/" + node + "/vouch", Map.of());
        return Json.MAPPER.readTree(reply).path("released").asInt();
    }

    public ClusterStatus finalizeUpgrade() throws IOException {
        post("/v1/finalize", Map.of());
        return status();
    }

    public void setBalancing(boolean on) throws IOException {
        post("/v1/balancer", Map.of("on", on));
    }

    public void changeSensor(String sensor, String action) throws IOException {
        post("/v1/sensors", Map.of("sensor", sensor, "action", action));
    }

    /** Returns once the shard has the cell. */
    public void moveCell(String token, int shard) throws IOException {
        post("/v1/cells/" + token + "/move", Map.of("shard", shard));
    }

    /** Waits for a node's copies to move, and says once of each thing that may keep them from it. Returns the last view. */
    ClusterStatus awaitDrain(int node, Predicate<ClusterStatus> isDone, PrintWriter out)
            throws IOException, InterruptedException {
        out.println("draining node " + node + "; this goes on if you stop waiting");
        Set<String> said = new HashSet<>();
        while (true) {
            out.flush();
            Optional<ClusterStatus> status = Retries.patiently(this::currentStatus);
            if (status.filter(isDone).isPresent()) {
                return status.get();
            }
            status.map(view -> hindrances(view, node))
                    .orElseGet(() -> Stream.of(NO_CONTROLLER))
                    .filter(said::add)
                    .forEach(out::println);
            Thread.sleep(POLL_EVERY);
        }
    }

    /** From a node that hears the controller. One that is cut off goes on giving its last view. */
    private Optional<ClusterStatus> currentStatus() throws IOException {
        return client.getIf("/v1/cluster", reply -> statusIn(reply).controller().leader() != 0)
                .map(Admin::statusIn);
    }

    private static ClusterStatus statusIn(byte[] reply) {
        return Json.MAPPER.readValue(reply, ClusterStatus.class);
    }

    static Stream<String> hindrances(ClusterStatus status, int draining) {
        return status.nodes().stream()
                .filter(node -> node.id() != draining && (!node.up() || isTrouble(node.waiting())))
                .map(node -> node.up()
                        ? "node " + node.id() + " is waiting; if this lasts, read why in harbor-watch status"
                        : "node " + node.id()
                                + " is down; a copy that has nowhere else to go waits until it is back or replaced");
    }

    private static boolean isTrouble(@Nullable String waiting) {
        return waiting != null && !TAKING_A_COPY.matcher(waiting).matches();
    }

    @Override
    public void close() {
        client.close();
    }

    private byte[] post(String path, Map<String, ?> body) throws IOException {
        return client.post(path, Json.MAPPER.writeValueAsBytes(body));
    }
}
