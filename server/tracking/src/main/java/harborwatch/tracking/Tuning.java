package harborwatch.tracking;

/**
 * The tuning that several stages share. A constant that only one class uses stays beside its rule. Names end in their
 * unit: metres, milliseconds, metres a second.
 */
public final class Tuning {
    /** Reports after which a filter knows the velocity, so that its residuals say more of the sensor than of the track. */
    public static final int CONVERGED_HITS = 6;

    /** Reports after which a track is taken to be real, and so is carried through a silence. */
    public static final int SETTLED_HITS = 8;

    /** Reports after which a track keeps its course well enough for its neighbouring shards to be looked up less often. */
    public static final int PREDICTABLE_HITS = 10;

    /** A ship that swings at anchor reports up to about a knot. */
    public static final double AT_REST_MPS = 0.5;

    /** The probability of the still model above which a track is treated as at anchor. */
    public static final double SURELY_STILL = 0.8;

    /** How far from its dead-reckoned place an object is likely to be, as a share of the distance run. */
    public static final double OFF_COURSE_SHARE = 0.25;

    /** The gate, as a squared Mahalanobis distance. With two degrees of freedom it loses one true plot in 60,000. */
    public static final double GATE_SQUARED = 22;

    /** The fewest scans of a slow sensor by which two tracks are compared. It misses a ship in one scan of ten. */
    public static final int LEAST_SCANS = 3;

    /** A report this far behind is late: more than a radar's turn, and its delivery. */
    public static final int LATE_MS = 4_000;

    /** A round of reviews, which passes every track once. */
    public static final long REVIEW_MS = 1_000;

    public static final long OUTAGE_MS = 5_000;

    /** The ints or floats in a cache line. */
    public static final int CACHE_LINE_WORDS = 16;

    /** With no scan to say that an object has gone, its track outlasts the longest storm silence. */
    public static final long QUIET_TO_END_MS = 75_000;

    private Tuning() {}
}
