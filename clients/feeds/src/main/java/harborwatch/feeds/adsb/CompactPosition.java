package harborwatch.feeds.adsb;

import harborwatch.feeds.decode.Units;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One aircraft's compact position reports (CPR). Each gives a place within a zone some 670 km wide. An even and an
 * odd report together tell the zone; after that, each is placed near the one before.
 */
final class CompactPosition {
    // The degrees that all the zones cover together.
    private static final int AIRBORNE_SPAN = 360;
    private static final int SURFACE_SPAN = 90;
    private static final long PAIR_WITHIN_MS = 10_000;
    private static final long FOLLOW_WITHIN_MS = 60_000;
    private static final long BEAR_OUT_WITHIN_MS = 600_000;
    /** The same frame again within this time is one transmission that was heard twice. */
    private static final long ECHO_WITHIN_MS = 300;

    private static final int BOTH_PARITIES = 3;
    private static final double FASTEST_MPS = 700;
    /** Allows for logs that give whole seconds, and for the errors of multilateration. */
    private static final double REACH_AT_ONCE_M = 2_000;
    /** The latitudes at which the number of longitude zones drops, from 59 down to 1. */
    private static final double[] ZONE_EDGES = new double[58];

    static {
        Arrays.setAll(
                ZONE_EDGES,
                i -> Math.toDegrees(
                        Math.acos(Math.sqrt((1 - Math.cos(Math.PI / 30)) / (1 - Math.cos(2 * Math.PI / (59 - i)))))));
    }

    /** A report's position, as two 17-bit fractions of a zone. The parity is 0 for even and 1 for odd. */
    record Frame(long timeMs, int parity, int latBits, int lonBits, boolean onSurface) {
        int span() {
            return onSurface ? SURFACE_SPAN : AIRBORNE_SPAN;
        }

        double latFraction() {
            return latBits / 131_072.0;
        }

        double lonFraction() {
            return lonBits / 131_072.0;
        }
    }

    private final @Nullable Frame[] lastByParity = new Frame[2];
    private boolean isPlaced;
    /** A bit for each parity of which two frames have agreed on the place. */
    private int agreeing;

    private long placedMs;
    private double lat;
    private double lon;

    /** Places the frame near the last one, unless that is old or out of reach. Returns true if it did. */
    boolean follow(Frame frame) {
        if (!isRecent(frame.timeMs)) {
            return false;
        }
        double newLat = near(lat, frame.latFraction(), (double) frame.span() / (60 - frame.parity));
        double newLon = near(
                lon, frame.lonFraction(), (double) frame.span() / Math.max(1, longitudeZones(newLat) - frame.parity));
        if (!isWithinReach(frame.timeMs, newLat, newLon)) {
            return false;
        }
        Frame before = lastByParity[frame.parity];
        boolean isEcho = before != null
                && before.latBits == frame.latBits
                && before.lonBits == frame.lonBits
                && Math.abs(frame.timeMs - before.timeMs) < ECHO_WITHIN_MS;
        agreeing |= isEcho ? 0 : 1 << frame.parity;
        lastByParity[frame.parity] = frame;
        moveTo(frame.timeMs, newLat, newLon);
        return true;
    }

    /**
     * Places the frame afresh, with the last one of the other parity. Returns true if it could. A pair from the ground fits
     * eight places, and is put at that nearest to the reference.
     */
    boolean pair(Frame frame, double referenceLat, double referenceLon) {
        // A place that was lost only through silence still bears out a new one.
        isPlaced &= !isRecent(frame.timeMs);
        lastByParity[frame.parity] = frame;
        Frame even = lastByParity[0];
        Frame odd = lastByParity[1];
        if (even == null
                || odd == null
                || even.onSurface != odd.onSurface
                || Math.abs(even.timeMs - odd.timeMs) > PAIR_WITHIN_MS) {
            return false;
        }
        int span = frame.span();
        double nearLat = frame.onSurface ? referenceLat : 0;
        long latZone = Math.round(59 * even.latFraction() - 60 * odd.latFraction());
        double evenLat = near(nearLat, (Math.floorMod(latZone, 60) + even.latFraction()) / 60, span);
        double oddLat = near(nearLat, (Math.floorMod(latZone, 59) + odd.latFraction()) / 59, span);
        int zones = longitudeZones(evenLat);
        if (zones != longitudeZones(oddLat) || !(Math.abs(evenLat) <= 90)) {
            return false;
        }
        long lonZone = Math.round(even.lonFraction() * (zones - 1) - odd.lonFraction() * zones);
        int ownZones = Math.max(1, zones - frame.parity);
        double newLat = frame.parity == 0 ? evenLat : oddLat;
        double newLon = near(
                frame.onSurface ? referenceLon : 0,
                (Math.floorMod(lonZone, ownZones) + frame.lonFraction()) / ownZones,
                span);
        boolean borneOut = isPlaced
                && Math.abs(frame.timeMs - placedMs) <= BEAR_OUT_WITHIN_MS
                && isWithinReach(frame.timeMs, newLat, newLon);
        agreeing = borneOut ? BOTH_PARITIES : 0;
        moveTo(frame.timeMs, newLat, newLon);
        return true;
    }

    /** True once the place no longer rests on any single frame. */
    boolean isConfirmed() {
        return isPlaced && agreeing == BOTH_PARITIES;
    }

    boolean isRecent(long timeMs) {
        return isPlaced && Math.abs(timeMs - placedMs) <= FOLLOW_WITHIN_MS;
    }

    double lat() {
        return lat;
    }

    double lon() {
        return lon;
    }

    static int longitudeZones(double latitude) {
        int edge = Arrays.binarySearch(ZONE_EDGES, Math.abs(latitude));
        return 59 - (edge < 0 ? -edge - 1 : edge);
    }

    private boolean isWithinReach(long timeMs, double newLat, double newLon) {
        double reach = (REACH_AT_ONCE_M + FASTEST_MPS * Math.abs(timeMs - placedMs) / 1000) / Units.DEGREE_OF_LATITUDE;
        double north = newLat - lat;
        double east = newLon - lon - 360 * Math.rint((newLon - lon) / 360);
        // The cosine is seldom needed.
        if (north * north + east * east > reach * reach) {
            east *= Math.cos(Math.toRadians(lat));
        }
        return north * north + east * east <= reach * reach;
    }

    private void moveTo(long timeMs, double newLat, double newLon) {
        isPlaced = true;
        placedMs = timeMs;
        lat = newLat;
        lon = newLon - 360 * Math.rint(newLon / 360);
    }

    private static double near(double reference, double fraction, double zoneWidth) {
        return zoneWidth * (Math.rint(reference / zoneWidth - fraction) + fraction);
    }
}
