package harborwatch.feeds.decode;

import harborwatch.model.Degrees;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Sighting.Match;
import org.jspecify.annotations.Nullable;

/** Where a craft was last reported. {@code errM}, {@code speedMps} and {@code courseDeg} may be NaN. */
public record Sighting(
        long timeMs,
        int latE7,
        int lonE7,
        float errM,
        float speedMps,
        float courseDeg,
        Kind kind,
        long identity,
        @Nullable String identityText) {
    private static final float USUAL_ERROR_M = 30;
    private static final float DRIFT_MPS = 0.5f;
    private static final float MOST_ERROR_M = 100_000;

    public static Sighting of(Observations rows, int row) {
        return new Sighting(
                rows.time[row],
                rows.latE7[row],
                rows.lonE7[row],
                rows.errM[row],
                rows.speedMps[row],
                rows.courseDeg[row],
                Kind.of(rows.kind[row]),
                rows.identity[row],
                rows.identityText[row]);
    }

    /** Where a call or a cancellation says that its sender is, if it does. */
    public static @Nullable Sighting stated(String identity, long timeMs, double lat, double lon, float errM) {
        return Decoding.isPlace(lat, lon)
                ? new Sighting(
                        timeMs,
                        Degrees.toE7(lat),
                        Degrees.toE7(lon),
                        errM,
                        Float.NaN,
                        Float.NaN,
                        Kind.UNKNOWN,
                        Identity.keyOf(identity),
                        identity)
                : null;
    }

    /** A transponder's fix has a speed. Any other position may have been typed in. */
    boolean isFix() {
        return !Float.isNaN(speedMps);
    }

    Sighting asStated() {
        return new Sighting(timeMs, latE7, lonE7, errM, Float.NaN, Float.NaN, kind, identity, identityText);
    }

    /** Whether the two are one craft's, as the cluster judges that. */
    Match match(Sighting other) {
        return forAlerts().match(other.forAlerts());
    }

    boolean mayBe(Sighting other) {
        return match(other) != Match.OTHER;
    }

    /** After a long silence, the speeds at its two ends say little of the way between. */
    boolean mayHaveSailedTo(Sighting other) {
        long apartMs = Math.abs(timeMs - other.timeMs);
        return apartMs > Calls.LIFE_MS
                && placeAt(timeMs).metresTo(other.placeAt(timeMs)) < forAlerts().topSpeedMps() * apartMs / 1e3;
    }

    private harborwatch.model.alert.Sighting forAlerts() {
        return new harborwatch.model.alert.Sighting(
                identity, 0, new Place(latE7, lonE7, errM), timeMs, speedMps, !isFix());
    }

    Place placeAt(long nowMs) {
        return new Place(latE7, lonE7, errorAt(nowMs));
    }

    /** As an estimate of where the craft is at another time. */
    public float errorAt(long nowMs) {
        float usualMps = kind == Kind.AIRCRAFT ? 150 : kind == Kind.DRONE ? 15 : 4;
        float mps = Float.isNaN(speedMps) ? usualMps : Math.max(DRIFT_MPS, speedMps);
        float thenM = Float.isNaN(errM) ? USUAL_ERROR_M : errM;
        return Math.min(MOST_ERROR_M, Math.round(thenM + mps * Math.abs(nowMs - timeMs) / 1000));
    }
}
