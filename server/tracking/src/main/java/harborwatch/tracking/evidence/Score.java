package harborwatch.tracking.evidence;

import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.track.Track;

/** A track's score: the log odds that its object exists. Reports raise it, and scans that miss it lower it. */
public final class Score {
    public static final double TOP = 16;
    public static final double TO_SHOW = 10;
    public static final double TO_HIDE = 3.5;
    public static final double TO_LEAVE_SCREEN = -4;
    /** A nameless track that was never live is more often made of rain, or of its neighbours' plots. */
    public static final double TO_LEAVE_UNPROVEN = 7;
    /** The least score of a track that its own transponder supports. */
    public static final double SUPPORTED_BY_FIXES = 6;

    public static final double IDENTITY_EVIDENCE = 5.5;

    private static final double TO_HIDE_FLYING = 8;
    private static final double TO_END = -13;
    private static final double TO_END_UNPROVEN = -4;
    private static final double MOST_EVIDENCE = 7;
    private static final double LEAST_EVIDENCE = -3;
    private static final double MISS_SCALE = 1.15;
    private static final double MERGED_PLOTS = 0.45;
    /** The census counts a moored track's misses, and does it better. */
    private static final double MOORED_EXCUSE = 0.9;

    private static final double BEYOND_DOUBT = 12;
    private static final double DOUBT_PER_POINT = 0.16;
    private static final double SHORTFALL_WEIGHT = 2;
    private static final double CROWD_MARGIN = 1;

    private Score() {}

    public static double bounded(double evidence) {
        return Numbers.clamp(evidence, LEAST_EVIDENCE, MOST_EVIDENCE);
    }

    public static void credit(Track track, double evidence) {
        double gain = bounded(evidence);
        track.lastGain = (float) gain;
        double highest = track.leap == null
                ? TOP
                : Math.min(
                        TOP,
                        toHide(track.leap.before.speedMps() > Motion.FASTEST_VESSEL_MPS) + track.leap.scoreMargin());
        track.score = (float) Math.min(track.score + gain, highest);
    }

    /** In an anchorage two hulls often give one plot, so a miss says less there. */
    public static void charge(Track track, double misses) {
        double excused = track.isMoored() ? MOORED_EXCUSE : MERGED_PLOTS * track.anchorage * (1 - track.weaving());
        track.score -= (float) (MISS_SCALE * misses * (1 - excused));
    }

    /** For a better plot of the scan that was last credited. */
    public static void improve(Track track, double evidence) {
        float better = (float) Numbers.clamp(evidence, track.lastGain, MOST_EVIDENCE);
        track.score = (float) Math.min(track.score + better - track.lastGain, TOP);
        track.lastGain = better;
    }

    /** Takes back what a track has earned. */
    public static void discredit(Track track) {
        track.score = (float) Math.min(track.score, TO_END_UNPROVEN - 1);
        track.doubts.vouchedUntilAwakeMs = track.hasIdentity() ? track.doubts.vouchedUntilAwakeMs : 0;
    }

    /** Makes a track that was once live just hopeless, so that one fix gives it hope again. */
    public static void giveUp(Track track) {
        track.score = (float) (TO_END - 1);
    }

    /** What a track that may not be real pays extra for a report. */
    public static double doubt(Track track) {
        return track.score < BEYOND_DOUBT ? (BEYOND_DOUBT - track.score) * DOUBT_PER_POINT : 0;
    }

    public static double toHide(boolean flying) {
        return flying ? TO_HIDE_FLYING : TO_HIDE;
    }

    public static double shortOfTop(Track track) {
        return Numbers.clamp(TOP - track.score, 0, TOP - TO_HIDE);
    }

    public static boolean isHopeless(Track track) {
        return track.score < (track.wasEverLive ? TO_END : TO_END_UNPROVEN);
    }

    /** In a crowd, any track finds plots. */
    public static boolean isEnoughToShow(Track track, long awakeMs) {
        double shortfall = track.isMoored() ? 0 : Pace.shortfall(track, awakeMs);
        return (track.mooring == null || !track.mooring.isSpare)
                && track.score - SHORTFALL_WEIGHT * shortfall >= TO_SHOW + CROWD_MARGIN * track.crowding;
    }
}
