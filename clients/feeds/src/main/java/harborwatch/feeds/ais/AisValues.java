package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import org.jspecify.annotations.Nullable;

/** What AIS values mean, whether they come as bits or as columns. */
public final class AisValues {
    static final Skip NOT_AVAILABLE = Skip.noPosition("the position is marked as not available");
    static final Skip BASE_STATION = Skip.noPosition("a base station's report");
    static final Skip AID_TO_NAVIGATION = Skip.noPosition("an aid to navigation's report");
    /** One standard deviation of an ordinary satellite fix. */
    public static final float USUAL_ERROR_M = 10;

    static final int MAX_MMSI = 999_999_999;

    /** For a message or a table that has no navigational status. */
    static final int NO_STATUS = -1;
    /** The default, which a distress beacon sends only while it is tested. */
    static final int UNDEFINED_STATUS = 15;

    static final int BEACON_ACTIVE = 14;

    private static final double MOVING_MPS = 1;
    private static final double UNKNOWN_KNOTS = 102.25;

    private AisValues() {}

    static boolean isNotAvailable(double lat, double lon) {
        return lat == 91 || lon == 181;
    }

    static float speedMps(double knots) {
        return knots >= 0 && knots < UNKNOWN_KNOTS ? (float) (knots * Units.KNOT) : Float.NaN;
    }

    /** An aircraft sends whole knots, but a table may give it the ships' mark for an unknown speed. */
    static float aircraftSpeedMps(double knots) {
        return knots >= 0 && knots < 1022.5 && Math.abs(knots - 102.3) > 1e-3
                ? (float) (knots * Units.KNOT)
                : Float.NaN;
    }

    public static float courseDeg(double degrees) {
        return degrees >= 0 && degrees < 359.95 ? (float) degrees : Float.NaN;
    }

    public static char condition(long identity, int status, double headingDeg) {
        NavStatus named = switch (status) {
            case 0 -> NavStatus.UNDER_WAY;
            case 1 -> NavStatus.AT_ANCHOR;
            case 2 -> NavStatus.NOT_UNDER_COMMAND;
            case 3 -> NavStatus.RESTRICTED_MANOEUVRABILITY;
            case 4 -> NavStatus.CONSTRAINED_BY_DRAUGHT;
            case 5 -> NavStatus.MOORED;
            case 6 -> NavStatus.AGROUND;
            case 7 -> NavStatus.FISHING;
            case 8 -> NavStatus.SAILING;
            case 11 -> NavStatus.TOWING;
            case 12 -> NavStatus.PUSHING;
            case UNDEFINED_STATUS ->
                Emergency.ofBeacon(identity) == Emergency.NONE ? NavStatus.UNKNOWN : NavStatus.BEACON_TEST;
            default -> NavStatus.UNKNOWN;
        };
        double heading = headingDeg >= 0 && headingDeg < 360 ? headingDeg : Double.NaN;
        // A beacon's number tells which kind it is. This status tells one that has another number.
        boolean active = status == BEACON_ACTIVE && Emergency.ofBeacon(identity) == Emergency.NONE;
        return Condition.withBeacon(Condition.of(active ? Emergency.SART : Emergency.NONE, named, heading), identity);
    }

    /** ITU-R M.585 gives rescue aircraft 111, then a country's code, which begins with 2 to 7. */
    public static Kind kindOf(int mmsi) {
        return hasCountry(mmsi - 111_000_000, 1_000) ? Kind.AIRCRAFT : Kind.VESSEL;
    }

    /** Some ships are set up with a fixed station's number, and they give themselves away by moving. */
    public static @Nullable Skip ofFixedStation(int mmsi, double speedMps) {
        return speedMps > MOVING_MPS
                ? null
                : isBaseStation(mmsi) ? BASE_STATION : isAidToNavigation(mmsi) ? AID_TO_NAVIGATION : null;
    }

    private static boolean isBaseStation(int mmsi) {
        return hasCountry(mmsi, 10_000);
    }

    private static boolean isAidToNavigation(int mmsi) {
        return hasCountry(mmsi - 990_000_000, 10_000);
    }

    private static boolean hasCountry(int afterPrefix, int serialNumbers) {
        return afterPrefix / serialNumbers >= 200 && afterPrefix / serialNumbers < 800;
    }

    /** Unconfigured transponders all send 0, so that is no identity. */
    public static void setIdentity(Observations batch, int row, int mmsi) {
        if (mmsi > MAX_MMSI) {
            batch.setIdentity(row, identity(mmsi));
        } else if (mmsi > 0) {
            batch.identity[row] = Identity.mmsi(mmsi);
        }
    }

    public static String identity(int mmsi) {
        String digits = Integer.toString(mmsi);
        return "mmsi:" + "0".repeat(Math.max(0, 9 - digits.length())) + digits;
    }
}
