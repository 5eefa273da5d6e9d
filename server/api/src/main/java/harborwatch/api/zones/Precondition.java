package harborwatch.api.zones;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.api.http.ApiException;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.control.registry.Tables;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a write says of the copy that it rests on, in the headers {@code If-Match} and {@code If-None-Match}. */
record Precondition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
    /** It does nothing here. Earlier releases pass over the headers, but refuse a write whose address has this. */
    static final String PARAMETER = "conditional";

    static Precondition of(RoutingContext request) {
        return new Precondition(
                request.request().getHeader(HttpHeaders.IF_MATCH),
                request.request().getHeader(HttpHeaders.IF_NONE_MATCH));
    }

    static String tagOf(String stored) {
        return "\"" + Hashing.farmHashFingerprint64().hashString(Shelf.unstamped(stored), UTF_8) + "\"";
    }

    boolean isGiven() {
        return ifMatch != null || ifNoneMatch != null;
    }

    /** Throws unless it holds in the table. Returns what must still be so when the controller decides. */
    List<Expected> check(Map<String, String> table, Map<String, String> puts, Set<String> removals) {
        if (!isGiven()) {
            return List.of();
        }
        List<Expected> found = Stream.concat(puts.keySet().stream(), removals.stream())
                .map(key -> new Expected(Tables.ORDERS, key, table.get(key)))
                .toList();
        for (Expected one : found) {
            // A write that is sent again finds its own result.
            if (!Objects.equals(contentOf(one.value()), contentOf(puts.get(one.key()))) && !holdsFor(one.value())) {
                throw new ApiException(
                        412,
                        "%s has been %s since it was read, so nothing was saved"
                                .formatted(one.key(), one.value() == null ? "deleted" : "changed"));
            }
        }
        return found;
    }

    private static @Nullable String contentOf(@Nullable String stored) {
        return stored == null ? null : Shelf.unstamped(stored);
    }

    private boolean holdsFor(@Nullable String stored) {
        return (ifMatch == null || names(ifMatch, stored)) && (ifNoneMatch == null || !names(ifNoneMatch, stored));
    }

    private static boolean names(String header, @Nullable String stored) {
        return stored != null && (header.equals("*") || header.contains(tagOf(stored)));
    }
}
