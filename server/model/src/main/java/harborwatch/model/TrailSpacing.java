package harborwatch.model;

/** A trail gets a point once its track has moved about 25 m, but not more or less often than these gaps allow. */
public final class TrailSpacing {
    public static final int SHORTEST_GAP_MS = 2_000;
    public static final int LONGEST_GAP_MS = 20_000;
    /** A latitude from which every track has moved. */
    public static final int NOWHERE_E6 = 200_000_000;

    private static final int MOVED_E6 = 225;

    private TrailSpacing() {}

    /** All three count from the last point. */
    public static boolean isDue(int gapMs, int northE6, int eastE6) {
        // A degree of longitude counts as on the equator, which only keeps more points toward the poles.
        int moved = Math.max(Math.abs(northE6), Math.abs(eastE6));
        // One branch for three, of which the processor could predict only this outcome.
        return ((gapMs - LONGEST_GAP_MS) & ((gapMs - SHORTEST_GAP_MS) | (moved - MOVED_E6))) >= 0;
    }
}
