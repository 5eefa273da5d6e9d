package harborwatch.tracking;

/** A track's score: the log odds that its object exists. Reports raise it, and looks that miss it lower it. */
final class Score {
    static final double TO_SHOW = 10;
    static final double TO_HIDE = 4;
    /** The least score of a track that its own transponder vouches for. */
    static final double VOUCHED = 6;

    static final double IDENTITY_EVIDENCE = 5.5;

    private static final double TOP = 16;
    private static final double TO_END = -13;
    private static final double TO_END_UNPROVEN = -2.5;
    private static final double MOST_EVIDENCE = 6;
    private static final double LEAST_EVIDENCE = -1.5;
    private static final double LATE_EVIDENCE_SHARE = 0.2;
    private static final double BEYOND_DOUBT = 12;
    private static final double DOUBT_PER_POINT = 0.2;
    private static final double SHORTFALL_WEIGHT = 0.9;
    private static final long PACE_MEMORY_MS = 8_000;

    private Score() {}

    /** A late report says that the object was there, and little of whether it still is. */
    static void credit(Track track, double evidence, boolean late) {
        double gain = Numbers.clamp(evidence, LEAST_EVIDENCE, MOST_EVIDENCE)
                * (!late ? 1 : track.missesInARow == 0 ? LATE_EVIDENCE_SHARE : 0);
        track.score = (float) Math.min(track.score + gain, TOP);
    }

    /** What a track that may not be real pays extra for a report. */
    static double doubt(Track track) {
        return track.score < BEYOND_DOUBT ? (BEYOND_DOUBT - track.score) * DOUBT_PER_POINT : 0;
    }

    static boolean isHigh(Track track) {
        return track.score > TOP - 1;
    }

    static boolean isHopeless(Track track) {
        return track.score < (track.wasEverLive ? TO_END : TO_END_UNPROVEN);
    }

    /** Sensors that have never met a new track charge it no misses, so it is held to the pace of those around it. */
    static boolean isEnoughToShow(Track track) {
        double pace = track.wasEverLive || track.firstPatch == null ? 0 : track.firstPatch.plotsPerSecond;
        double shortfall = Math.min(track.spanMs(), PACE_MEMORY_MS) * 1e-3 * pace - (track.hits - 1);
        return track.score - SHORTFALL_WEIGHT * Math.max(0, shortfall) >= TO_SHOW;
    }
}
