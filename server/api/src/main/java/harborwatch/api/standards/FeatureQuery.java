package harborwatch.api.standards;

import harborwatch.api.http.ApiException;
import harborwatch.api.http.Params;
import harborwatch.model.Bbox;
import harborwatch.model.Rfc3339;
import io.vertx.ext.web.RoutingContext;
import java.time.format.DateTimeParseException;
import java.util.Set;

/** Which tracks a request for OGC features selects: those in a box whose time lies in a closed interval. */
record FeatureQuery(Bbox box, long fromMs, long toMs) {
    private static final Set<String> PARAMETERS = Set.of("bbox", "datetime", "limit", "after", "snapshot", "f");

    static FeatureQuery of(RoutingContext request) {
        for (String name : request.queryParams().names()) {
            if (!PARAMETERS.contains(name)) {
                throw new ApiException(400, name + " is not a parameter here; there are bbox, datetime and limit");
            }
        }
        String datetime = request.queryParams().get("datetime");
        String[] ends = datetime == null ? new String[] {".."} : datetime.split("/", 2);
        return new FeatureQuery(box(request), end(ends[0], Long.MIN_VALUE), end(ends[ends.length - 1], Long.MAX_VALUE));
    }

    /** The standard also allows six numbers, with a lowest and a highest altitude, which are not used. */
    private static Bbox box(RoutingContext request) {
        String[] edges = String.valueOf(request.queryParams().get("bbox")).split(",", -1);
        return edges.length == 6
                ? Bbox.parse(String.join(",", edges[0], edges[1], edges[3], edges[4]))
                : Params.bbox(request);
    }

    private static long end(String text, long open) {
        try {
            return text.isEmpty() || text.equals("..") ? open : Rfc3339.toMillis(text.replace(' ', '+'));
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new ApiException(400, "datetime must be a time or an interval, as in 2027-01-04T22:15:00Z/..");
        }
    }
}
