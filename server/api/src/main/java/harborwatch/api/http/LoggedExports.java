package harborwatch.api.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.vertx.ext.web.RoutingContext;
import java.time.Duration;
import java.util.List;

/** An export is one audit event, however many pages or parts it has. This knows those that are on record as granted. Thread-safe. */
final class LoggedExports {
    private static final String BACKUP = "/v1/backup";
    private static final String PLAYBACK = "/v1/history";
    private static final String ALERTS = "/v1/alerts";
    private static final String PASSAGES = "/v1/passages";

    private record Export(String token, String path, List<String> parameters, HashCode body) {}

    private final Cache<Export, Long> starts = CacheBuilder.newBuilder()
            .maximumSize(2_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();

    /** For a request that has an audit event. */
    void addOnceGranted(RoutingContext request) {
        Export export = exportOf(request);
        request.addHeadersEndHandler(_ -> {
            if (request.response().getStatusCode() == 200) {
                starts.put(export, isPagedByTime(request) ? startOf(request) : 0);
            }
        });
    }

    boolean isContinuedBy(RoutingContext request) {
        Long start = starts.getIfPresent(exportOf(request));
        return start != null
                && switch (request.currentRoute().getPath()) {
                    case BACKUP + "/:item", ALERTS -> true;
                    case PLAYBACK, PASSAGES -> startOf(request) > start;
                    case "/v1/observations" ->
                        !request.request().getParam("after", "").isEmpty();
                    default -> false;
                };
    }

    private static Export exportOf(RoutingContext request) {
        String token = Routes.caller(request).id();
        String route = request.currentRoute().getPath();
        HashCode body = Hashing.sha256().hashBytes(request.get(Routes.BODY, new byte[0]));
        if (route.startsWith(BACKUP)) {
            return new Export(token, BACKUP, List.of(), body);
        }
        String page = isPagedByTime(request) ? "from" : route.equals(ALERTS) ? "part" : "after";
        return new Export(
                token,
                route,
                request.queryParams().entries().stream()
                        .filter(parameter -> !parameter.getKey().equals(page))
                        .map(parameter -> parameter.getKey() + "=" + parameter.getValue())
                        .toList(),
                body);
    }

    static boolean isPagedByTime(RoutingContext request) {
        return List.of(PLAYBACK, PASSAGES).contains(request.currentRoute().getPath());
    }

    private static long startOf(RoutingContext request) {
        return Params.time(request, "from").orElse(0);
    }
}
