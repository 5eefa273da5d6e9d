package harborwatch.tracking.filtering;

import harborwatch.tracking.existence.Score;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;

/**
 * One plot has carried a track far off its course. That plot may have been clutter, and a track that seems to turn hard
 * has so wide a gate that it finds more. So the old course is kept, and the score held down, until plots bear it out.
 */
public final class Leap {
    static final double LEAST_M = 45;
    private static final double LEAST_S = 0.5;
    private static final double EVIDENCE_TO_BELIEVE = 13;
    private static final double SCORE_MARGIN = 3;

    public final Course before;
    private double evidence;

    Leap(Course before) {
        this.before = before;
    }

    static boolean isMade(Course before, Track track) {
        return before.distanceTo(track) > LEAST_M + LEAST_S * before.speedMps();
    }

    /** Takes in a plot, and returns true once the leap is believed. */
    boolean isBorneOutBy(double plotEvidence) {
        evidence += Math.max(0, plotEvidence);
        return evidence > EVIDENCE_TO_BELIEVE;
    }

    public double highestScore() {
        return Score.toHide(before.speedMps() > Motion.FASTEST_VESSEL_MPS) + SCORE_MARGIN + evidence;
    }
}
