package harborwatch.tracking.track;

import harborwatch.tracking.geometry.Numbers;

/** How a report was won, among the tracks that could have had it. Reused, to save garbage. */
public final class Contest {
    /** The weight of the newest plot in a track's running means. */
    private static final float GAIN = 0.18f;

    private static final int LASTING_PLOTS = 20;
    private static final float TRACE = 1e-9f;
    private static final double LEAST_EVIDENCE = -4;
    private static final double MOST_EVIDENCE = 8;
    private static final double FORWARDED_EVIDENCE = 2;
    private static final double FORWARDED_TRUST = 0.7;

    /** The probability that the report is the winner's. A doubtful one moves the track less. */
    public double certainty;
    /** What the report adds to the log odds that the winner is real. */
    public double evidence;
    /** From 0 with no rival, towards 1 with many. */
    public double crowding;
    /** The share of the rivals that lie still: near 1 in an anchorage, and 0 in a lane or alone. */
    public double anchorage;

    public Contest unopposed(double gain) {
        certainty = 1;
        evidence = gain;
        crowding = 0;
        anchorage = 0;
        return this;
    }

    public void set(Contest other) {
        certainty = other.certainty;
        evidence = other.evidence;
        crowding = other.crowding;
        anchorage = other.anchorage;
    }

    public boolean hadRivals() {
        return crowding > 0;
    }

    /** A forwarded plot comes without the rest of its scan, so every rival seems free. Its sender has ruled them out. */
    public void allowForForwarding() {
        evidence += FORWARDED_EVIDENCE;
        certainty += FORWARDED_TRUST * (1 - certainty);
    }

    /** Takes a plot into its track's running means. They are soft state, and return within a few plots. */
    public void noteOn(Track track) {
        track.contests = Math.min(track.contests + 1, 255);
        float least = track.contests < LASTING_PLOTS ? 1f / (track.contests + 1) : 1f / LASTING_PLOTS;
        float gain = least > GAIN ? least : GAIN;
        track.evidence += gain * ((float) Numbers.clamp(evidence, LEAST_EVIDENCE, MOST_EVIDENCE) - track.evidence);
        track.lastingEvidence += least * (track.evidence - track.lastingEvidence);
        track.certainty += gain * ((float) certainty - track.certainty);
        // A mean that fades for ever would become subnormal, which is slow to multiply.
        track.crowding += gain * ((float) crowding + TRACE - track.crowding);
        track.anchorage += gain * ((float) anchorage + TRACE - track.anchorage);
    }
}
