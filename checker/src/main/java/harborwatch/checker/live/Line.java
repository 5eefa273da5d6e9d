package harborwatch.checker.live;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Plain HTTP to one node. It waits for a body however long it takes, and so hears what a frozen node says on waking. */
public final class Line implements AutoCloseable {
    private static final Duration HEADERS_DUE = Duration.ofSeconds(10);

    private final HttpClient http;
    private final URI node;
    private final String token;

    /** A reply whose status is not 200. */
    public static final class Declined extends IOException {
        private static final long serialVersionUID = 1;

        final int status;

        Declined(int status) {
            super("status " + status);
            this.status = status;
        }
    }

    public Line(Access access, int index) {
        node = access.nodes().get(index);
        token = access.token();
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(access.tls())
                .connectTimeout(Duration.ofSeconds(2))
                .build();
    }

    public InputStream open(String pathAndQuery) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(node.resolve(pathAndQuery))
                .header("Authorization", "Bearer " + token)
                .timeout(HEADERS_DUE)
                .build();
        HttpResponse<InputStream> reply = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
        if (reply.statusCode() != 200) {
            reply.body().close();
            throw new Declined(reply.statusCode());
        }
        return new BufferedInputStream(reply.body(), 1 << 16);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
