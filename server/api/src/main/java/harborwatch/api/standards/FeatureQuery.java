package harborwatch.api.standards;

import com.google.common.primitives.Doubles;
import harborwatch.api.http.Params;
import harborwatch.api.http.Routes;
import harborwatch.model.Bbox;
import harborwatch.model.Kind;
import harborwatch.model.Rfc3339;
import harborwatch.model.TrackRows;
import harborwatch.services.ApiException;
import io.vertx.ext.web.RoutingContext;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * Which tracks a request for OGC features selects: those in a box whose time lies in a closed interval.
 *
 * @param unconfirmed null for both sorts
 */
record FeatureQuery(
        Bbox box,
        double lowestM,
        double highestM,
        long fromMs,
        long toMs,
        @Nullable Boolean unconfirmed) {
    static FeatureQuery of(RoutingContext request) {
        String datetime = request.queryParams().get("datetime");
        String[] ends = datetime == null ? new String[] {".."} : datetime.split("/", 2);
        long fromMs = end(ends[0], Long.MIN_VALUE);
        long toMs = end(ends[ends.length - 1], Long.MAX_VALUE);
        if (fromMs > toMs) {
            throw new ApiException(400, "datetime ends before it begins");
        }
        Boolean unconfirmed =
                request.queryParams().contains("unconfirmed") ? Params.flag(request, "unconfirmed") : null;
        String[] edges = String.valueOf(request.queryParams().get("bbox")).split(",", -1);
        if (edges.length != 6) {
            return new FeatureQuery(
                    Params.bbox(request),
                    Double.NEGATIVE_INFINITY,
                    Double.POSITIVE_INFINITY,
                    fromMs,
                    toMs,
                    unconfirmed);
        }
        Double lowest = Doubles.tryParse(edges[2].strip());
        Double highest = Doubles.tryParse(edges[5].strip());
        if (lowest == null || highest == null || !(lowest <= highest)) {
            throw new ApiException(
                    400, "the third and sixth numbers of bbox must be the lowest and the highest altitude");
        }
        Bbox box = Bbox.parse(String.join(",", edges[0], edges[1], edges[3], edges[4]))
                .within(Routes.caller(request).area());
        return new FeatureQuery(box, lowest, highest, fromMs, toMs, unconfirmed);
    }

    /** For a row that lies in the box. A vessel is at sea level, and any other unknown altitude may be anywhere. */
    boolean selects(TrackRows rows, int row) {
        float altitude = Float.isNaN(rows.altM(row)) && rows.kind(row) == Kind.VESSEL ? 0 : rows.altM(row);
        return rows.time(row) >= fromMs
                && rows.time(row) <= toMs
                && !(altitude < lowestM || altitude > highestM)
                && (unconfirmed == null || unconfirmed == rows.isUnconfirmed(row));
    }

    private static long end(String text, long open) {
        try {
            return text.isEmpty() || text.equals("..") ? open : Rfc3339.toMillis(text.replace(' ', '+'));
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new ApiException(400, "datetime must be a time or an interval, as in 2027-01-04T22:15:00Z/..");
        }
    }
}
