package harborwatch.tracking.track;

import harborwatch.tracking.estimation.Motion;
import org.jspecify.annotations.Nullable;

/**
 * One plot has carried a track far off its course. That plot may have been clutter, and a track that seems to turn hard
 * has so wide a gate that it finds more. So the old course is kept, and the score held down, until plots bear it out.
 */
public final class Leap {
    public static final double LEAST_M = 45;
    private static final double LEAST_S = 0.5;
    private static final double ERRORS = 2;
    private static final double EVIDENCE_TO_BELIEVE = 13;
    private static final double SCORE_MARGIN = 3;

    public final Course before;
    private double evidence;

    public Leap(Course before) {
        this.before = before;
    }

    public static boolean isMade(Course before, Track track) {
        double errorsM = before.speedMps() > Motion.FASTEST_VESSEL_MPS ? ERRORS * (before.errM() + track.errM) : 0;
        return before.distanceTo(track) > LEAST_M + LEAST_S * before.speedMps() + errorsM;
    }

    /** Takes in a plot, and returns true once the leap is believed. */
    public boolean isBorneOutBy(double plotEvidence) {
        evidence += Math.max(0, plotEvidence);
        return evidence > EVIDENCE_TO_BELIEVE;
    }

    /** How far above the score that hides a track its own may go meanwhile. */
    public double scoreMargin() {
        return SCORE_MARGIN + evidence;
    }

    /** A track's own, or that from before a leap that is in doubt. */
    public static Course lastSureCourse(Track track) {
        return track.leap == null ? Course.of(track) : track.leap.before;
    }

    /** Writes or reads a track's. */
    public static @Nullable Leap keep(Track track, Fields fields) {
        if (!fields.flag(track.leap != null)) {
            return null;
        }
        Leap own = track.leap == null ? new Leap(Course.of(track)) : track.leap;
        var kept = new Leap(own.before.keep(track, fields));
        kept.evidence = fields.real((float) own.evidence, 0);
        return fields.isReading() ? kept : own;
    }
}
