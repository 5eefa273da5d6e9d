package harborwatch.simulator.scenario;

/** Something that goes wrong once the picture has settled. Times are from the start of the run. */
public enum Mishap {
    /** A sensor joins that is 5 km off, and says so. */
    COARSE_SENSOR(Long.MAX_VALUE),
    /** The middle radar gets 180 false plots a scan on each square kilometre of a squall. */
    HEAVY_RAIN(Long.MAX_VALUE),
    /** The middle radar is turned by 0.7 degrees. */
    KNOCKED_RADAR(Long.MAX_VALUE),
    /** Each radar is up to 5 degrees off. This holds from the start. */
    MISALIGNED_RADARS(Long.MAX_VALUE),
    /** No radar reports, and none keeps a backlog. */
    SILENT_RADARS(15_000),
    /** Every report is lost. A run with no cluster also stops its trackers, and restores them afterwards. */
    OUTAGE(120_000),
    /** Two relays pass on the transponders' messages, 45 s and two minutes late, stamped with their own time. */
    DELAYED_RELAYS(Long.MAX_VALUE),
    /** Every aircraft switches on a ship's transponder beside its own, as a rescue helicopter does. */
    SECOND_TRANSPONDERS(Long.MAX_VALUE),
    /** One ship in twenty has the same factory identity. This holds from the start. */
    FACTORY_IDENTITY(Long.MAX_VALUE),
    /** Of fifty transponders, one each is spoofed, is led away, freezes, repeats an old velocity, or changes its MMSI. */
    FAULTY_TRANSPONDERS(Long.MAX_VALUE),
    /** The middle receiver is a hub, which also passes on other frames 5 s late, dated as they come. */
    LAGGING_RECEIVER(Long.MAX_VALUE),
    /** Of five ships at anchor, one has an echo that comes and goes, and one a quay that gives echoes near it. */
    FICKLE_ECHOES(Long.MAX_VALUE),
    /**
     * Ships have hulls, transponders their bad habits, and radars their shadows; some radars are slow, on boats, or
     * moved. Half of the aircraft have no identity. This holds from the start.
     */
    REAL_EFFECTS(Long.MAX_VALUE);

    public static final long START_MS = 45_000;

    private final long durationMs;

    Mishap(long durationMs) {
        this.durationMs = durationMs;
    }

    boolean covers(long elapsedMs) {
        return elapsedMs >= START_MS && elapsedMs - START_MS < durationMs;
    }
}
