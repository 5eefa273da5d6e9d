package harborwatch.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.services.ApiException;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a write says of the copy that it rests on, in the headers {@code If-Match} and {@code If-None-Match}.
 *
 * @param content gives a stored value without what makes it unlike an equal one
 */
public record Precondition(
        @Nullable String ifMatch, @Nullable String ifNoneMatch, UnaryOperator<String> content) {

    private static final String OF_ALL = "\"all";

    public static Precondition of(RoutingContext request, UnaryOperator<String> content) {
        return new Precondition(
                request.request().getHeader(HttpHeaders.IF_MATCH),
                request.request().getHeader(HttpHeaders.IF_NONE_MATCH),
                content);
    }

    public static String tagOf(String stored, UnaryOperator<String> content) {
        return "\"" + Hashing.farmHashFingerprint64().hashString(content.apply(stored), UTF_8) + "\"";
    }

    /** It matches for any write until something in the table changes. */
    public static String tagOfAll(Map<String, String> table) {
        // Strings keep their hash codes, so this does not read the values again.
        long sum = table.entrySet().stream()
                .mapToLong(row -> Hashing.murmur3_128()
                        .hashLong(((long) row.getKey().hashCode() << Integer.SIZE)
                                + row.getValue().hashCode())
                        .asLong())
                .sum();
        return OF_ALL + Long.toHexString(sum) + "\"";
    }

    public boolean isGiven() {
        return ifMatch != null || ifNoneMatch != null;
    }

    /** Changes a table if this holds when the controller decides. Otherwise it throws, or fails, with status 412. */
    public CompletableFuture<Void> update(
            Registry registry, String table, Map<String, String> puts, Set<String> removals) {
        if (!isGiven()) {
            return registry.update(table, puts, removals);
        }
        return registry.update(table, puts, removals, check(table, registry.table(table), puts, removals))
                // Another write may have come between the check and the decision.
                .exceptionallyCompose(failure -> registry.sync().thenCompose(_ -> {
                    var _ = check(table, registry.table(table), puts, removals);
                    return CompletableFuture.failedFuture(failure);
                }));
    }

    /** Returns what must still be so when the controller decides. */
    private List<Expected> check(
            String name, Map<String, String> table, Map<String, String> puts, Set<String> removals) {
        List<Expected> found = Stream.concat(puts.keySet().stream(), removals.stream())
                .map(key -> new Expected(name, key, table.get(key)))
                .toList();
        if (ifNoneMatch == null && ifMatch != null && ifMatch.contains(OF_ALL) && ifMatch.contains(tagOfAll(table))) {
            return found;
        }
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

    private @Nullable String contentOf(@Nullable String stored) {
        return stored == null ? null : content.apply(stored);
    }

    private boolean holdsFor(@Nullable String stored) {
        return (ifMatch == null || names(ifMatch, stored)) && (ifNoneMatch == null || !names(ifNoneMatch, stored));
    }

    private boolean names(String header, @Nullable String stored) {
        return stored != null && (header.equals("*") || header.contains(tagOf(stored, content)));
    }
}
