package harborwatch.tracking.evidence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Contest;
import harborwatch.tracking.track.Track;

/**
 * Keeps one invariant: <b>a nameless flight earns nothing by plots that it did not foretell.</b> Its gate is hundreds of
 * metres wide, so one made of clutter finds plots too. Missed scans speak against it, but none is charged while scans are
 * skipped or lost. Where in the gate its plots fall needs no knowledge of scans.
 */
public final class Foresight {

    private static final int TO_BE_LIVE = 4;
    private static final int PROVEN = 6;
    private static final int MOST = 12;
    private static final int PER_PLOT = 2;
    private static final int RUN_SHIFT = 4;

    private static final double MARGIN_M = 30;
    private static final double ERRORS = 3;
    /** Two sensors that see one stray at once say nothing of a course. */
    private static final long SAME_MOMENT_MS = 1_000;
    /** An aircraft that turns is off its course, but clutter does not follow it through every scan of a sensor. */
    private static final int UNBROKEN_SCANS = 6;

    /** Under a clear sky, a plot is a flight's own even if a turn has put it a mile off. */
    private static final double MOST_BY_CHANCE = 0.04;

    /** But a track that has lost its aircraft gets nothing else, and would live on such plots. */
    private static final double MOST_BY_CHANCE_IF_LOST = 0.003;

    private static final int YOUNG_HITS = 8;
    private static final long SLOW_SCAN_MS = 5_000;
    private static final double CLEAR_PER_M2 = 2.5e-8;

    /** What a plot that was not foretold says of a flight that is in doubt, as log odds. */
    private static final double AGAINST = -3;

    private static final long UNTRIED_MS = 8_500;
    private static final double VAGUE_MPS = 45;
    /** Two scans of a slow radar. */
    private static final long STALLED_MS = 20_000;

    private Foresight() {}

    /**
     * Call it before a plot moves a track on.
     *
     * @param missM how far the plot lies from where the track expected it
     * @param seenScans a bit for each of that sensor's last scans that saw the track
     */
    public static void weigh(Track track, Report plot, Contest contest, double missM, int seenScans, AwakeClock clock) {
        if (track.foresight == Track.UNTRIED) {
            track.foresight = track.isPublishedLive() ? PROVEN : 0;
        }
        if (!applies(track)) {
            return;
        }
        track.unbrokenScans = Math.min(Integer.numberOfTrailingZeros(~seenScans), UNBROKEN_SCANS);
        double errorM = Math.sqrt(plot.error.ee + plot.error.nn);
        double straysPerM2 = plot.chancePerM2();
        double byChance = Math.PI * (square(missM) + square(errorM)) * straysPerM2;
        boolean isBeyondChance = straysPerM2 < CLEAR_PER_M2 && byChance < MOST_BY_CHANCE && !contest.hadRivals();
        boolean isOnCourse = missM < MARGIN_M + ERRORS * errorM;
        boolean isBorneOut = isBeyondChance || isOnCourse || track.unbrokenScans == UNBROKEN_SCANS;
        // Under many radars no plot comes a second after the last. But any radar that sees it again tests its course.
        boolean isRepeat = track.lastSensorKey == plot.sensor.key || track.unbrokenScans > 1;
        // In and after a backlog, ships' plots go astray far more often than their sensor's strays have told.
        boolean mayBeAShips = plot.isLate()
                || (clock.areScansMissing()
                        && plot.errorM <= Report.ROUGH_M
                        && (isOnCourse
                                ? contest.hadRivals() && track.unbrokenScans < 2
                                : track.unbrokenScans < UNBROKEN_SCANS));
        if ((plot.timeMs - track.timeMs >= SAME_MOMENT_MS || isRepeat) && !(isBorneOut && mayBeAShips)) {
            track.foresight = Math.clamp(track.foresight + (isBorneOut ? PER_PLOT : -PER_PLOT), 0, MOST);
        }
        if (!isOnCourse && byChance > MOST_BY_CHANCE_IF_LOST && mayBeLost(track, plot)) {
            track.foresight = Math.min(track.foresight, TO_BE_LIVE - PER_PLOT);
        }
        if (isBeyondChance) {
            contest.evidence = Math.max(contest.evidence, -Math.log(byChance));
        } else if (!isBorneOut && track.wasEverLive && track.foresight == 0) {
            contest.evidence = Math.min(contest.evidence, AGAINST);
        }
    }

    /** True if a scan has just missed a flight, it is in doubt already, or its course is still a first guess. */
    private static boolean mayBeLost(Track track, Report plot) {
        long unseenMs = plot.timeMs - track.timeMs;
        boolean isStillInDoubt = track.isLive() && track.isUnconfirmed && track.unbrokenScans < UNBROKEN_SCANS;
        return isStillInDoubt
                || unseenMs
                        > (track.hits < YOUNG_HITS
                                ? SLOW_SCAN_MS
                                : Math.max(UNTRIED_MS, 1.5 * plot.sensor.rhythm.periodMs()));
    }

    /** What a row keeps of this, in a byte that is zero for an untried track. */
    public static int pack(Track track) {
        return (track.foresight - Track.UNTRIED) | track.unbrokenScans << RUN_SHIFT;
    }

    public static void unpack(Track track, int packed) {
        track.foresight = (packed & ((1 << RUN_SHIFT) - 1)) + Track.UNTRIED;
        track.unbrokenScans = packed >> RUN_SHIFT;
    }

    /**
     * For a track that a run of strays has begun. Sharp ones may have been ships', so it must first foretell a plot, and two
     * if they were picked from several sensors' clutter.
     */
    public static void grant(Track track, Report last, boolean isOfOneSensor) {
        int toForetell = last.isAmongFew() || isOfOneSensor ? 1 : 2;
        track.foresight = Math.max(
                track.foresight, last.isCoarse() && last.isAmongFew() ? PROVEN : TO_BE_LIVE - toForetell * PER_PLOT);
    }

    /** Call it once a plot has moved a flight on. One that stalls it was not its own, and no rule for flights would now hold the track. */
    public static void doubtIfStalled(Track track, double beforeMps, long awakeMs) {
        if (!track.isFlying() && track.speedMps() < beforeMps / 2 && track.isOnScreen() && !track.hasIdentity()) {
            track.doubts.doubtedAwakeMs = Math.max(track.doubts.doubtedAwakeMs, awakeMs + STALLED_MS);
        }
    }

    public static boolean doubts(Track track) {
        return applies(track) && track.foresight != Track.UNTRIED && track.foresight < TO_BE_LIVE;
    }

    /**
     * True for a flight that has long gone on by a new course, which a leap among clutter or a run of strays gave it and no plot has borne
     * out. Its aircraft may be miles off, under another track.
     */
    public static boolean coastsUntried(Track track, long nowMs) {
        if (track.isLoneFix() && track.errMps > VAGUE_MPS) {
            // One fix with no velocity gives no course at all.
            return nowMs - track.timeMs > UNTRIED_MS;
        }
        boolean isOnARun = track.sight.timeMs < track.timeMs;
        return applies(track)
                && nowMs - track.timeMs > UNTRIED_MS
                && (isOnARun || (track.leap != null && track.evidence < Track.USUAL_EVIDENCE))
                && (track.missesInARow > 0 || (isOnARun && (track.spanMs() > 0 || track.errMps > VAGUE_MPS)));
    }

    private static boolean applies(Track track) {
        return track.isFlying() && !track.hasIdentity() && track.label == null && !track.isInDistress();
    }
}
