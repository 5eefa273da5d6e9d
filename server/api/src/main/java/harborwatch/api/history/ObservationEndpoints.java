package harborwatch.api.history;

import com.google.common.collect.Maps;
import harborwatch.api.http.Access;
import harborwatch.api.http.Endpoints;
import harborwatch.api.http.Params;
import harborwatch.api.http.Permits;
import harborwatch.api.http.Replies;
import harborwatch.api.http.Routes;
import harborwatch.history.History;
import harborwatch.history.gaps.Period;
import harborwatch.history.observations.Cursor;
import harborwatch.history.observations.ObservationPage;
import harborwatch.history.observations.ObservationQuery;
import harborwatch.model.Bbox;
import harborwatch.model.JsonBytes;
import harborwatch.model.ObservationJson;
import harborwatch.model.ObservationRules;
import harborwatch.model.TrackRows;
import harborwatch.services.ApiException;
import harborwatch.services.Json;
import io.vertx.ext.web.RoutingContext;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads saved observations back. */
public final class ObservationEndpoints implements Endpoints {

    private static final List<String> PARAMETERS = List.of("from", "to", "after", "track", "identity", "sensor");
    private static final int READS_AT_ONCE = 16;
    private static final long END_OF_TIME = Long.MAX_VALUE / 2;

    private final History history;
    private final Permits reads = new Permits(READS_AT_ONCE);

    private record LastLine(
            long oldest,
            @Nullable List<Period> gaps,
            @Nullable String next) {}

    public ObservationEndpoints(History history) {
        this.history = history;
    }

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/observations", Access.HISTORY_IN_AREA, this::read);
    }

    private void read(RoutingContext request) {
        ObservationQuery query = queryOf(
                Maps.toMap(
                        PARAMETERS.stream()
                                .filter(request.queryParams()::contains)
                                .iterator(),
                        request.queryParams()::get),
                Params.bbox(request),
                (int) Params.number(request, "limit", 1, ObservationQuery.MAX_LINES, ObservationQuery.MAX_LINES));
        Replies.bounded(
                request,
                reads,
                "application/x-ndjson",
                () -> history.observations(query).thenCompose(page -> Replies.inSpareTime(() -> lines(page, query))));
    }

    /** Throws {@link ApiException} or {@link FormatException} for a bad parameter. */
    public static ObservationQuery queryOf(Map<String, String> parameters, Bbox box, int limit) {
        long from = Math.max(0, Params.time("from", parameters.get("from")).orElse(0));
        long to = Params.time("to", parameters.get("to")).orElse(END_OF_TIME);
        if (from > to) {
            throw new ApiException(400, "from is after to");
        }
        String after = parameters.get("after");
        Cursor start = after == null ? Cursor.before(from) : Cursor.parse(after);
        String track = text(parameters, "track");
        if (!track.matches("\\p{XDigit}{0,16}") || track.matches("0+")) {
            throw new ApiException(400, "track must be a track's id, as in 7f3a01c2");
        }
        String identity = text(parameters, "identity");
        return new ObservationQuery(
                start.time() < from ? Cursor.before(from) : start,
                Cursor.before(to + 1),
                track.isEmpty() ? LongSet.of() : LongSet.of(TrackRows.parseId(track)),
                identity.isEmpty() ? LongSet.of() : ObservationQuery.keysOf(identity),
                text(parameters, "sensor"),
                box,
                limit,
                false);
    }

    /** Empty if absent. */
    private static String text(Map<String, String> parameters, String name) {
        String text = parameters.get(name);
        if (text == null) {
            return "";
        }
        ObservationRules.checkText(name, text);
        return text;
    }

    private static byte[] lines(ObservationPage page, ObservationQuery query) {
        JsonBytes out = ObservationJson.lines(page.found(), 0, page.found().size());
        boolean cut = page.through().compareTo(query.through()) < 0;
        out.put(Json.MAPPER.writeValueAsBytes(new LastLine(
                page.oldest(),
                page.gaps().size() > 1 ? page.gaps() : null,
                cut ? page.through().text() : null)));
        return out.put('\n').take();
    }
}
