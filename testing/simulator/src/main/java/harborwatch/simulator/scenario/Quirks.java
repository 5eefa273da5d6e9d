package harborwatch.simulator.scenario;

/**
 * How awkward the sensors are. No radar ever marks its sectors, or says whether a plot is in the air.
 *
 * @param biasM a radar's largest range bias; its largest bearing bias is a hundredth of this, in degrees
 * @param clutter a radar's largest share of false plots
 * @param noScanShare radars that do not number their scans
 * @param shuffledShare radars whose sectors come in pieces and out of order
 * @param wrongClockShare sensors whose clocks are up to a second off
 * @param noErrorShare sensors that do not state their errors
 * @param jumpyShare sensors whose {@code seq} jumps
 * @param lateShare reports that come 1 to 28 s late
 * @param repeatShare packets that are sent twice
 * @param sharedIdentityShare transponders that use another's identity
 * @param wildFixShare transponder fixes that are 0.5 to 5 km off
 */
public record Quirks(
        double biasM,
        double clutter,
        double noScanShare,
        double shuffledShare,
        double wrongClockShare,
        double noErrorShare,
        double jumpyShare,
        double lateShare,
        double repeatShare,
        double sharedIdentityShare,
        double wildFixShare) {
    /** Noise, misses and merged plots only. */
    public static final Quirks NONE = new Quirks(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

    public static final Quirks USUAL = new Quirks(15, 0.05, 0.25, 0.25, 0.2, 0.2, 0.2, 0.05, 0.005, 0.002, 0.001);
}
