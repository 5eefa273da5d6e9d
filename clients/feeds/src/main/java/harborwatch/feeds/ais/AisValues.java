package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Identity;
import harborwatch.model.Observations;

/** What AIS values mean, whether they come as bits or as columns. */
final class AisValues {
    static final Skip NOT_AVAILABLE = Skip.noPosition("the position is marked as not available");
    static final Skip BASE_STATION = Skip.noPosition("a base station's report");
    static final Skip AID_TO_NAVIGATION = Skip.noPosition("an aid to navigation's report");
    /** One standard deviation of an ordinary satellite fix. */
    static final float USUAL_ERROR_M = 10;

    static final int MAX_MMSI = 999_999_999;

    private static final double UNKNOWN_KNOTS = 102.25;

    private AisValues() {}

    static boolean isNotAvailable(double lat, double lon) {
        return lat == 91 || lon == 181;
    }

    static float speedMps(double knots) {
        return knots >= 0 && knots < UNKNOWN_KNOTS ? (float) (knots * Units.KNOT) : Float.NaN;
    }

    static float courseDeg(double degrees) {
        return degrees >= 0 && degrees < 359.95 ? (float) degrees : Float.NaN;
    }

    /** Unconfigured transponders all send 0, so that is no identity. */
    static void setIdentity(Observations batch, int row, int mmsi) {
        if (mmsi > MAX_MMSI) {
            batch.setIdentity(row, identity(mmsi));
        } else if (mmsi > 0) {
            batch.identity[row] = Identity.mmsi(mmsi);
        }
    }

    static String identity(int mmsi) {
        String digits = Integer.toString(mmsi);
        return "mmsi:" + "0".repeat(Math.max(0, 9 - digits.length())) + digits;
    }
}
