package harborwatch.tracking.anchorage;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A place in a {@link CrowdedArea} where a ship may lie, and what a round through the kept scans says of it. */
final class Berth {
    static final int MOST_RADARS = 16;

    private static final double FIRST_VARIANCE = 150;
    private static final double STEP_VARIANCE = 400;
    /** Each step goes beyond its aim, since the neighbours will give way. */
    private static final double OVERSHOOT = 1.5;
    /** Plots that could be a neighbour's say less than their number suggests. */
    private static final double VARIANCE_STRETCH = 2;
    /** The log odds against a ship arriving or leaving at any one scan. */
    private static final double CHANGE = 8;

    private static final double UNMERGED_BONUS = 0.07;
    private static final double PRIOR_SCANS = 4;
    private static final double MOST_LEAVING = 1e4;

    private static final double REPUTE_SCANS = 50;
    private static final double REPUTE_PER_M2 = 0.01;

    enum State {
        /** It is weighed, but takes no plots from the others. */
        PROPOSED,
        HELD,
        DROPPED
    }

    double x;
    double y;
    double variance = FIRST_VARIANCE;
    State state = State.PROPOSED;
    int rounds;
    /** Evidence lent by the track that it was made from, until it has scans enough of its own. */
    double repute;
    /** The log likelihood ratio of a ship here, over its likeliest stay. */
    double evidence;

    /** What is taken off that for a neighbour which lies too close. */
    double crampedBy;

    int scans;
    double passingPlots;
    /** Set for a round when a neighbour has come or gone, which makes its findings stale. */
    boolean disturbed;

    int column = Track.NONE;
    /** The ships whose transponders say that they lie here. */
    final List<Enrolment> claimants = new ArrayList<>(0);

    private long arrivedMs = Long.MIN_VALUE;
    private long leftMs = Long.MAX_VALUE;

    // This round's sums.
    private final Measurement pull = new Measurement();
    private final float[] hitsAndScans = new float[2 * MOST_RADARS];
    private double leaving;
    private long lastScanMs;
    private double running;
    private long runningFromMs;
    private double best;
    private long bestFromMs;
    private long bestUntilMs;

    Berth(double x, double y) {
        this.x = x;
        this.y = y;
        beginRound();
    }

    /** See {@code Prefetch}. */
    double fetch() {
        return pull.ee + hitsAndScans[0] + running;
    }

    boolean isOccupiedAt(long timeMs) {
        return state == State.HELD && timeMs >= arrivedMs && timeMs <= leftMs;
    }

    boolean isClaimedBeside(Enrolment one) {
        return claimants.size() > 1 && claimants.stream().anyMatch(other -> other != one && !other.isDisputed);
    }

    boolean isOccupied() {
        return isOccupiedAt(Long.MAX_VALUE);
    }

    boolean hasBeenLeft() {
        return state == State.HELD && !isOccupied();
    }

    boolean wasOccupiedThroughout() {
        return isOccupied() && arrivedMs == Long.MIN_VALUE;
    }

    /** From zero up: how strongly the newest scans say that the ship has left (the Shiryaev-Roberts statistic). */
    double absence() {
        return Math.log1p(Math.min(leaving, MOST_LEAVING));
    }

    double distanceTo(double otherX, double otherY) {
        return Math.sqrt(square(x - otherX) + square(y - otherY));
    }

    void beginRound() {
        pull.at(0, 0).spread(1 / STEP_VARIANCE, 0, 1 / STEP_VARIANCE);
        Arrays.fill(hitsAndScans, 0);
        running = leaving = passingPlots = scans = 0;
        best = -Double.MAX_VALUE;
        runningFromMs = Long.MIN_VALUE;
        lastScanMs = Long.MAX_VALUE;
    }

    /** Takes in a scan's plots: the sum of their information matrices, and of those times their offsets from here. */
    void pull(double ee, double en, double nn, double east, double north) {
        pull.at(pull.east + east, pull.north + north).spread(pull.ee + ee, pull.en + en, pull.nn + nn);
    }

    /** Takes in a scan, oldest first. The fit is how much likelier the scan is if it saw a ship here than if not. */
    void count(long timeMs, int radar, double detection, double fit) {
        scans++;
        extendStay(timeMs, Numbers.roughLog(1 - detection + detection * fit));
        watchForLeaving(timeMs, radar, detection + UNMERGED_BONUS, fit);
    }

    /** Draws conclusions from the scans so far. */
    void judgeStay() {
        boolean stays = running >= best;
        evidence = Math.max(running, best) + lent() - crampedBy;
        arrivedMs = stays ? runningFromMs : bestFromMs;
        leftMs = stays ? Long.MAX_VALUE : bestUntilMs;
    }

    /** Takes one step of expectation-maximisation. */
    void endRound() {
        rounds++;
        double lent = lent();
        pull.spread(pull.ee + lent * REPUTE_PER_M2, pull.en, pull.nn + lent * REPUTE_PER_M2);
        variance = Math.min(FIRST_VARIANCE, VARIANCE_STRETCH * (pull.ee + pull.nn) / (2 * pull.determinant()));
        x += OVERSHOOT * pull.weigh(1, 0, pull.east, pull.north);
        y += OVERSHOOT * pull.weigh(0, 1, pull.east, pull.north);
    }

    private double lent() {
        return repute * Math.max(0, 1 - scans / REPUTE_SCANS);
    }

    /** Finds the run of scans that speaks most for a ship, so that one which has left still explains its old plots. */
    private void extendStay(long timeMs, double scanEvidence) {
        if (running < -CHANGE) {
            running = -CHANGE;
            runningFromMs = timeMs;
        }
        running += scanEvidence;
        if (running - CHANGE > best) {
            best = running - CHANGE;
            bestFromMs = runningFromMs;
            bestUntilMs = timeMs;
        }
    }

    /** Two hulls in one beam give one plot, scan after scan. So a miss counts most from a radar that seldom missed. */
    private void watchForLeaving(long timeMs, int radar, double usualDetection, double fit) {
        double detection =
                (hitsAndScans[2 * radar] + usualDetection * PRIOR_SCANS) / (hitsAndScans[2 * radar + 1] + PRIOR_SCANS);
        double likelihood = 1 - detection + detection * fit;
        hitsAndScans[2 * radar] += (float) (detection * fit / likelihood);
        hitsAndScans[2 * radar + 1]++;
        leaving = (leaving + (timeMs > lastScanMs ? (timeMs - lastScanMs) * 1e-3 : 0)) / likelihood;
        lastScanMs = timeMs;
    }
}
