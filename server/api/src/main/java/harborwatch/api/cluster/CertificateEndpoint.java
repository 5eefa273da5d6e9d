package harborwatch.api.cluster;

import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** {@code GET /v1/certificates}. It asks over the links between nodes, which still work when no client can connect to one. */
public record CertificateEndpoint(Peers peers, Supplier<List<Integer>> nodeIds, Supplier<Optional<Instant>> expiry)
        implements Endpoints {
    public static final Duration WARN_BEFORE = Duration.ofDays(14);

    private static final String CHANNEL = "certificate";
    private static final long TIMEOUT_MS = 700;

    /** The one that a node shows to clients. */
    public record Certificate(int node, long expires) {}

    /** It leaves out nodes that are silent, serve plain HTTP or run 0.13.0. */
    public record Certificates(List<Certificate> certificates) {}

    @Override
    public void addTo(Routes routes) {
        peers.respond(CHANNEL, (_, _) -> {
            var out = new ByteWriter();
            expiry.get().ifPresent(time -> out.putSignedVarint(time.toEpochMilli()));
            return CompletableFuture.completedFuture(out.view());
        });
        routes.get(
                "/v1/certificates",
                Access.STATUS,
                request -> Replies.when(request, gather(), reply -> Replies.json(request, reply)));
    }

    private CompletableFuture<Certificates> gather() {
        var answers = nodeIds.get().stream().map(this::ask).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> new Certificates(
                        answers.stream().flatMap(one -> one.join().stream()).toList()));
    }

    private CompletableFuture<Optional<Certificate>> ask(int node) {
        return peers.request(node, CHANNEL, ByteBuffer.allocate(0), TIMEOUT_MS)
                .handle((reply, _) -> Optional.ofNullable(reply)
                        .filter(ByteBuffer::hasRemaining)
                        .map(bytes -> new Certificate(node, new ByteReader(bytes).getSignedVarint())));
    }
}
