package harborwatch.api.http;

import io.vertx.core.net.KeyCertOptions;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How one node serves HTTP.
 *
 * @param port 0 for any free port
 * @param tls needed on any address but loopback
 * @param nodeUrls every node's address, as in {@code https://host:port}: the page may call them, and be served by them
 * @param otherUrls those of removed nodes, and nodes' other names. The page may not call them, but may have come from one
 * @param tileOrigins the other origins from which the page may load map data
 */
public record ApiConfig(
        String host,
        int port,
        @Nullable KeyCertOptions tls,
        Supplier<List<String>> nodeUrls,
        Supplier<List<String>> otherUrls,
        List<String> tileOrigins,
        Limits limits) {
    /** For a cluster from which no node has been removed. */
    public ApiConfig(
            String host,
            int port,
            @Nullable KeyCertOptions tls,
            Supplier<List<String>> nodeUrls,
            List<String> tileOrigins,
            Limits limits) {
        this(host, port, tls, nodeUrls, List::of, tileOrigins, limits);
    }
}
