package harborwatch.api.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** An export is one deed, however many pages or parts it has. This knows those that are on record as granted. Thread-safe. */
final class LoggedExports {
    private static final String BACKUP = "/v1/backup";
    private static final String PLAYBACK = "/v1/history";

    private record Export(String token, String path, List<String> parameters) {}

    private final Cache<Export, Long> starts = CacheBuilder.newBuilder()
            .maximumSize(2_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    /** For a request that has a deed. */
    void addOnceGranted(RoutingContext request) {
        Export export = exportOf(request);
        request.addHeadersEndHandler(_ -> {
            if (request.response().getStatusCode() == 200) {
                starts.put(export, startOf(request));
            }
        });
    }

    boolean isContinuedBy(RoutingContext request) {
        Long start = starts.getIfPresent(exportOf(request));
        return start != null
                && switch (request.currentRoute().getPath()) {
                    case BACKUP + "/:item" -> true;
                    case PLAYBACK -> startOf(request) > start;
                    case "/v1/observations" ->
                        !request.request().getParam("after", "").isEmpty();
                    default -> false;
                };
    }

    private static Export exportOf(RoutingContext request) {
        String token = Routes.caller(request).id();
        String route = request.currentRoute().getPath();
        if (route.startsWith(BACKUP)) {
            return new Export(token, BACKUP, List.of());
        }
        String page = route.equals(PLAYBACK) ? "from" : "after";
        return new Export(
                token,
                route,
                request.queryParams().entries().stream()
                        .filter(parameter -> !parameter.getKey().equals(page))
                        .map(parameter -> parameter.getKey() + "=" + parameter.getValue())
                        .toList());
    }

    private static long startOf(RoutingContext request) {
        return Objects.requireNonNullElse(Longs.tryParse(request.request().getParam("from", "")), 0L);
    }
}
