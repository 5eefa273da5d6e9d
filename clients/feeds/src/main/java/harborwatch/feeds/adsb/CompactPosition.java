package harborwatch.feeds.adsb;

import java.util.Arrays;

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
    /** The latitudes at which the number of longitude zones drops, from 59 down to 1. */
    private static final double[] ZONE_EDGES = new double[58];

    static {
        Arrays.setAll(
                ZONE_EDGES,
                i -> Math.toDegrees(
                        Math.acos(Math.sqrt((1 - Math.cos(Math.PI / 30)) / (1 - Math.cos(2 * Math.PI / (59 - i)))))));
    }

    // By parity: 0 for even, 1 for odd. Positions are fractions of a zone.
    private final double[] latFraction = new double[2];
    private final double[] lonFraction = new double[2];
    private final long[] heardMs = new long[2];
    private int span = AIRBORNE_SPAN;
    private long placedMs;
    private double lat;
    private double lon;

    /** Takes an airborne report's 17-bit fields. Returns true if {@link #lat} and {@link #lon} now hold its position. */
    boolean add(long timeMs, int parity, int latBits, int lonBits) {
        return add(timeMs, parity, latBits, lonBits, AIRBORNE_SPAN, 0, 0);
    }

    /** The same for a report from the ground, whose pair fits eight places: it is put at that nearest to the reference. */
    boolean addOnSurface(long timeMs, int parity, int latBits, int lonBits, double referenceLat, double referenceLon) {
        return add(timeMs, parity, latBits, lonBits, SURFACE_SPAN, referenceLat, referenceLon);
    }

    private boolean add(
            long timeMs, int parity, int latBits, int lonBits, int newSpan, double nearLat, double nearLon) {
        if (newSpan != span) {
            span = newSpan;
            heardMs[1 - parity] = 0;
        }
        latFraction[parity] = latBits / 131_072.0;
        lonFraction[parity] = lonBits / 131_072.0;
        heardMs[parity] = timeMs;
        // A pair is preferred, so that one wrong zone is not followed for ever.
        if (!(Math.abs(timeMs - heardMs[1 - parity]) <= PAIR_WITHIN_MS && placeByPair(parity, nearLat, nearLon))) {
            if (Math.abs(timeMs - placedMs) > FOLLOW_WITHIN_MS) {
                return false;
            }
            lat = near(lat, latFraction[parity], (double) span / (60 - parity));
            lon = near(lon, lonFraction[parity], (double) span / Math.max(1, longitudeZones(lat) - parity));
        }
        lon -= 360 * Math.rint(lon / 360);
        placedMs = timeMs;
        return true;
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

    private boolean placeByPair(int parity, double nearLat, double nearLon) {
        long latZone = Math.round(59 * latFraction[0] - 60 * latFraction[1]);
        double evenLat = near(nearLat, (Math.floorMod(latZone, 60) + latFraction[0]) / 60, span);
        double oddLat = near(nearLat, (Math.floorMod(latZone, 59) + latFraction[1]) / 59, span);
        int zones = longitudeZones(evenLat);
        if (zones != longitudeZones(oddLat) || !(Math.abs(evenLat) <= 90)) {
            return false;
        }
        long lonZone = Math.round(lonFraction[0] * (zones - 1) - lonFraction[1] * zones);
        int ownZones = Math.max(1, zones - parity);
        lat = parity == 0 ? evenLat : oddLat;
        lon = near(nearLon, (Math.floorMod(lonZone, ownZones) + lonFraction[parity]) / ownZones, span);
        return true;
    }

    private static double near(double reference, double fraction, double zoneWidth) {
        return zoneWidth * (Math.rint(reference / zoneWidth - fraction) + fraction);
    }
}
