package harborwatch.client;

import java.io.IOException;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Tells a node's replies from those of a proxy in front of it, which count as no answer whatever their status. It goes by what
 * the nodes of every release send. See journal/replies-of-proxies.md. Thread-safe.
 */
final class ReplyCheck {
    /** The hosts and ports that have passed on a node's headers. A gateway that drops them all must still serve. */
    private final Set<String> keepHeaders = ConcurrentHashMap.newKeySet();

    /** False for a proxy's page of its own, as for maintenance or signing in, though that has status 200. */
    boolean isSuccess(HttpResponse<?> reply) {
        if (reply.statusCode() / 100 != 2
                || (has(reply.headers(), "Content-Type", "text/html")
                        && reply.uri().getPath().contains("/v1/"))) {
            return false;
        }
        if (forbidsSniffing(reply.headers())) {
            keepHeaders.add(reply.uri().getAuthority());
            return true;
        }
        return !keepHeaders.contains(reply.uri().getAuthority());
    }

    /** For a reply to {@code /v1/whoami}. Its body is known, so it tells a node even before any has shown its headers. */
    boolean isNodesGreeting(HttpResponse<byte[]> reply) {
        try {
            return isSuccess(reply)
                    && (hasNodesHeaders(reply)
                            || JsonMapper.shared().readTree(reply.body()).has("role"));
        } catch (JacksonException e) {
            return false;
        }
    }

    /** What a reply that is no success means. It is a {@link RefusedException} only if a node says that asking again is no use. */
    static IOException failure(HttpResponse<?> reply, byte[] body) {
        int status = reply.statusCode();
        Optional<String> error = nodesError(reply, body);
        if (error.isPresent()) {
            if (status == 429) {
                return new BusyException(error.get());
            }
            boolean isFinal = status >= 400 && status < 500 && status != 408;
            return isFinal ? new RefusedException(status, error.get()) : new IOException(error.get());
        }
        return status == 413
                ? new TooLargeException(
                        "a proxy refused the request as too large (status 413); raise its limit on bodies")
                : new IOException("the reply is not from Harbor Watch (status " + status + ")");
    }

    /** Empty unless a node wrote the reply. Gateways write JSON errors too, but with other keys or other headers. */
    static Optional<String> nodesError(HttpResponse<?> reply, byte[] body) {
        if (!hasNodesHeaders(reply)) {
            return Optional.empty();
        }
        try {
            JsonNode json = JsonMapper.shared().readTree(body);
            return json.size() == 1 ? json.path("error").stringValueOpt() : Optional.empty();
        } catch (JacksonException e) {
            return Optional.empty();
        }
    }

    private static boolean hasNodesHeaders(HttpResponse<?> reply) {
        return forbidsSniffing(reply.headers()) && has(reply.headers(), "Cache-Control", "no-store");
    }

    private static boolean forbidsSniffing(HttpHeaders headers) {
        return has(headers, "X-Content-Type-Options", "nosniff");
    }

    private static boolean has(HttpHeaders headers, String name, String word) {
        return headers.allValues(name).stream().anyMatch(value -> value.contains(word));
    }
}
