package harborwatch.feeds.decode;

import harborwatch.model.Degrees;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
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
    private static final float ONE_CRAFT_M = 2_000;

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

    /** True if both this and a report are a transponder's fixes, and no craft could have made the two. */
    boolean isOutOfReachOf(Observations rows, int row) {
        if (Float.isNaN(speedMps + rows.speedMps[row])) {
            return false;
        }
        double apartM = Degrees.metresBetween(latE7, lonE7, rows.latE7[row], rows.lonE7[row]);
        return apartM > ONE_CRAFT_M
                && apartM
                        > ONE_CRAFT_M + errorAt(rows.time[row]) + of(rows, row).errorAt(timeMs);
    }

    /** As an estimate of where the craft is at another time. */
    public float errorAt(long nowMs) {
        float usualMps = kind == Kind.AIRCRAFT ? 150 : kind == Kind.DRONE ? 15 : 4;
        float mps = Float.isNaN(speedMps) ? usualMps : Math.max(DRIFT_MPS, speedMps);
        float thenM = Float.isNaN(errM) ? USUAL_ERROR_M : errM;
        return Math.min(MOST_ERROR_M, Math.round(thenM + mps * Math.abs(nowMs - timeMs) / 1000));
    }
}
