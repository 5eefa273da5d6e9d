package harborwatch.client;

import harborwatch.model.Bbox;
import harborwatch.model.ObservationFormat;
import harborwatch.model.Observations;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** A connection to a Harbor Watch cluster, through whichever of its nodes answer. Thread-safe. */
public final class HarborClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration HEAD_START = Duration.ofSeconds(1);

    private final Nodes nodes;

    /** {@code addresses} are those of one or more nodes, as in {@code http://127.0.0.1:8401}. A path is kept, for a proxy. */
    public HarborClient(List<URI> addresses, String token) {
        this(addresses, () -> token, HttpClient.newBuilder());
    }

    /** For a cluster whose certificates the JDK does not trust: see {@link #trusting}. */
    public HarborClient(List<URI> addresses, String token, SSLContext tls) {
        this(addresses, () -> token, tls);
    }

    /**
     * For a token that is replaced while the client runs. It is asked for at each request, from any thread. While the
     * supplier throws or gives no token, the last one serves.
     */
    public HarborClient(List<URI> addresses, Supplier<String> token, SSLContext tls) {
        this(addresses, token, HttpClient.newBuilder().sslContext(tls));
    }

    private HarborClient(List<URI> addresses, Supplier<String> token, HttpClient.Builder builder) {
        if (addresses.isEmpty() || !addresses.stream().allMatch(HarborClient::isHttp)) {
            throw new IllegalArgumentException("need addresses such as http://127.0.0.1:8401, not " + addresses);
        }
        builder.version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        nodes = new Nodes(builder.build(), addresses, new Token(token));
    }

    /**
     * Trusts the certificates in a PEM file, such as a cluster's own authority, and no others. It refuses the nodes that
     * the file shuts out, also if it is replaced later.
     */
    public static SSLContext trusting(Path pem) throws IOException {
        try {
            return Trust.of(pem);
        } catch (GeneralSecurityException e) {
            throw new IOException(pem + " is not a PEM file of certificates", e);
        }
    }

    /** Where a request goes, given a node's address and a path such as {@code /v1/tracks}. */
    public static URI under(URI node, String pathAndQuery) {
        String prefix = node.getRawPath();
        return node.resolve((prefix.isEmpty() ? "" : prefix.replaceFirst("/+$", "")) + pathAndQuery);
    }

    /**
     * Waits some 15 s while a proxy answers in place of the nodes, and throws if it still does. Call it before a request that is
     * not to be repeated. It also throws if the token is refused, and leaves any other failure for that request to tell.
     */
    public void awaitNode() throws IOException, InterruptedException {
        Retries.patiently(nodes::greet);
    }

    /** Close it before this client. */
    public Sender sender(Format format) {
        return sender(format, InstantSource.system());
    }

    /** Like {@link #sender(Format)}, for reports that are dated by a better clock than this machine's. */
    public Sender sender(Format format, InstantSource clock) {
        return new Sender(nodes, format, clock);
    }

    /** Returns once the stream has begun, so every later update will reach the consumer. Close it before this client. */
    public UpdateReader updates(UpdateQuery query, Consumer<UpdateBatch> consumer) throws IOException {
        return new UpdateReader(nodes, query, consumer);
    }

    /** Follows the tracks in a box, as a screen does. Returns once the view has begun. Close it before this client. */
    public Follower view(Bbox box, ViewListener listener) throws IOException {
        return new Follower(nodes, new ViewSource(box, listener), ViewSource.PATIENCE);
    }

    /** Stores positions that are up to a day old, such as satellite AIS. If it throws, some may have been stored. */
    public Receipt sendLate(Observations positions) throws IOException {
        return LatePositions.send(this, positions, false, false);
    }

    /** The same, but a shard that is down or busy fails only its own rows. They have no verdict, and must be sent again. */
    public Receipt offerLate(Observations positions) throws IOException {
        return LatePositions.send(this, positions, true, false);
    }

    /** The same, for reports that were sent as observations and got no answer. Those that were saved then are not stored again. */
    public Receipt resendAsLate(Observations reports) throws IOException {
        return LatePositions.send(this, reports, true, true);
    }

    public Alerts alerts() {
        return new Alerts(this, nodes);
    }

    /**
     * The body of a reply, from the first node that gives one. A node is left after 15 s of silence.
     *
     * @throws RefusedException if the request was turned down
     */
    public byte[] get(String pathAndQuery) throws IOException {
        return call("GET", pathAndQuery, BodyPublishers.noBody());
    }

    /** Like {@link #get}, but passes over nodes whose replies fail a test. Empty if all that answer do. */
    public Optional<byte[]> getIf(String pathAndQuery, Predicate<byte[]> test) throws IOException {
        var anyAnswered = new AtomicBoolean();
        try {
            return Optional.of(nodes.firstToAnswer(node -> {
                byte[] reply = nodes.call(node, nodes.request(node, pathAndQuery), CALL_TIMEOUT);
                if (!test.test(reply)) {
                    anyAnswered.set(true);
                    throw new IOException("its reply is of no use");
                }
                return reply;
            }));
        } catch (RefusedException | InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            if (!anyAnswered.get()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Like {@link #get}, for a long reply that is compressed already, such as an incident's. It replaces the file. */
    public void download(String pathAndQuery, Duration patience, Path file) throws IOException {
        nodes.firstToAnswer(node -> nodes.download(node, pathAndQuery, patience, file));
    }

    /** Like {@link #get}, for an endless reply. A read fails when the reply ends, or after 15 s of silence. */
    public InputStream open(String pathAndQuery) throws IOException {
        return open(pathAndQuery, CALL_TIMEOUT);
    }

    /** Like {@link #open(String)}, for a reply that is never silent for as long as {@code patience}. */
    public InputStream open(String pathAndQuery, Duration patience) throws IOException {
        return nodes.firstToAnswer(
                node -> nodes.open(node, pathAndQuery, patience).body());
    }

    /** The same for a reader that runs for long. Once no node has answered, its next call also tries those that it was not given. */
    public InputStream openAnywhere(String pathAndQuery, Duration patience) throws IOException {
        try {
            Nodes.Endless reply = nodes.firstToAnswer(node -> nodes.open(node, pathAndQuery, patience));
            nodes.spares.learnDuring(reply);
            return reply.body();
        } catch (IOException e) {
            nodes.spares.turnTo();
            throw e;
        }
    }

    /**
     * Like {@link #open(String, Duration)}, for the bytes of a view, from the node that serves that area. If another has
     * to stand in, a read fails once that node is back. Then open the view again.
     *
     * @param options the rest of the query, as in {@code format=binary&coarse=true}
     */
    public InputStream openView(Bbox box, String options, Duration patience) throws IOException {
        String path = "/v1/view?bbox=" + box.text() + (options.isEmpty() ? "" : "&" + options);
        return nodes.soonestToShow(
                        box, (node, more) -> nodes.open(node, path + more, patience), patience, reply -> reply)
                .body();
    }

    /** Like {@link #get}. A node that fails to answer may have acted all the same. */
    public byte[] post(String path, byte[] body) throws IOException {
        return call("POST", path, BodyPublishers.ofByteArray(body));
    }

    byte[] post(String path, byte[] body, boolean isResent) throws IOException {
        return nodes.firstToAnswer(node -> {
            HttpRequest.Builder request = nodes.request(node, path).POST(BodyPublishers.ofByteArray(body));
            return nodes.call(
                    node, isResent ? request.header(ObservationFormat.RESENT_HEADER, "1") : request, CALL_TIMEOUT);
        });
    }

    /** Like {@link #post}, for what is urgent and safe to repeat. A node that is silent for a second is not waited for. */
    public byte[] postUrgently(String path, byte[] body) throws IOException {
        return nodes.soonestToAnswer(
                null,
                node -> nodes.call(
                        node, nodes.request(node, path).POST(BodyPublishers.ofByteArray(body)), CALL_TIMEOUT),
                HEAD_START,
                _ -> {});
    }

    /** Like {@link #post}. */
    public byte[] put(String path, byte[] body) throws IOException {
        return call("PUT", path, BodyPublishers.ofByteArray(body));
    }

    public byte[] delete(String path) throws IOException {
        return call("DELETE", path, BodyPublishers.noBody());
    }

    @Override
    public void close() {
        nodes.http().shutdownNow();
    }

    private byte[] call(String method, String path, BodyPublisher body) throws IOException {
        return nodes.firstToAnswer(
                node -> nodes.call(node, nodes.request(node, path).method(method, body), CALL_TIMEOUT));
    }

    private static boolean isHttp(URI address) {
        return address.getHost() != null && List.of("http", "https").contains(String.valueOf(address.getScheme()));
    }
}
