package harborwatch.checker.worlds;

import harborwatch.simulator.small.Body;
import harborwatch.simulator.small.Pose;
import harborwatch.simulator.small.Sighting;
import harborwatch.simulator.small.Sighting.Quality;
import harborwatch.simulator.small.Sighting.Velocity;
import harborwatch.simulator.small.Sighting.Worth;
import java.util.ArrayList;
import java.util.List;

/** What one radar or transponder has reported of one craft so far, and what a tracker could know from that alone. */
final class Series {
    /** A report counts once the tracker has had it for this long. */
    static final long GRACE_MS = 2_000;

    private static final int PLOTS = 8;
    private static final double SCANS_FOR_PLOTS = 10.5;
    private static final long SLOWEST_SCAN_MS = 12_000;
    /** One fix does not tell when the next is due. */
    private static final long LONE_FIX_MS = 60_000;

    private static final int FIXES_FOR_VELOCITY = 3;
    private static final int FIXES_TO_REFUTE_VELOCITY = 5;
    private static final double SIGMAS = 4;
    private static final double LEAST_REACH_M = 10;
    private static final double VELOCITY_ERROR_MPS = 0.5;
    private static final int DRIFT_SAMPLES = 8;

    private final Body body;
    /** Oldest first. A message that several receivers heard is here once. */
    private final List<Sighting> sightings = new ArrayList<>();

    Series(Body body) {
        this.body = body;
    }

    void add(Sighting sighting) {
        int index = sightings.size();
        while (index > 0 && sightings.get(index - 1).seenMs() > sighting.seenMs()) {
            index--;
        }
        if (index == 0 || sightings.get(index - 1).seenMs() < sighting.seenMs()) {
            sightings.add(index, sighting);
        }
    }

    /** One fix, two under a doubtful identity, or eight plots in eleven scans; and at most one report is overdue. */
    boolean isSteady(long nowMs) {
        Sighting last = sightings.getLast();
        long intervalMs = intervalMs();
        double keepsMs = sightings.size() == 1 ? Math.min(intervalMs, LONE_FIX_MS) : 2.0 * intervalMs;
        return nowMs - last.seenMs() <= last.usualDelayMs() + GRACE_MS + keepsMs
                && switch (last.worth()) {
                    case FIX -> true;
                    case DOUBTFUL_FIX -> spanMs(2) <= 2.5 * intervalMs;
                    case PLOT, MERGED_PLOT ->
                        intervalMs <= SLOWEST_SCAN_MS && spanMs(PLOTS) <= SCANS_FOR_PLOTS * intervalMs;
                    case NOTHING -> false;
                };
    }

    long intervalMs() {
        return sightings.getLast().quality().intervalMs();
    }

    boolean isNamed() {
        return sightings.getLast().worth() == Worth.FIX;
    }

    /** Whether its last plots all show the craft apart from any other. */
    boolean resolves() {
        return last(PLOTS).stream().allMatch(one -> one.worth() == Worth.PLOT);
    }

    /** How far from the craft's keel a track may be: the reports' errors, and what they could not foretell. */
    double reachM(long nowMs) {
        Sighting last = sightings.getLast();
        Quality quality = last.quality();
        boolean isPlot = last.worth() == Worth.PLOT || last.worth() == Worth.MERGED_PLOT;
        List<Sighting> recent =
                last(isPlot || quality.velocity() == Velocity.FALSE ? FIXES_TO_REFUTE_VELOCITY : FIXES_FOR_VELOCITY);
        double errorM = recent.stream()
                .mapToDouble(
                        one -> SIGMAS * one.quality().sigmaM() + one.quality().offM())
                .max()
                .orElseThrow();
        double ageMs = (double) (nowMs - last.seenMs());
        double spacingMs = (double) Math.min(quality.intervalMs(), spanMs(2));
        double growth = quality.velocity() == Velocity.TRUE ? 0 : ageMs / Math.max(spacingMs, 500) / 2;
        return LEAST_REACH_M
                + errorM * (1 + growth)
                + VELOCITY_ERROR_MPS * ageMs / 1000
                + driftM(recent.getFirst().seenMs(), last.seenMs(), nowMs)
                + guessworkM(recent, nowMs);
    }

    /** How far the craft has strayed from any straight course that it was on during its last few reports. */
    private double driftM(long fromMs, long untilMs, long nowMs) {
        Pose now = body.at(nowMs);
        double worstM = 0;
        for (int sample = 0; sample <= DRIFT_SAMPLES; sample++) {
            long thenMs = fromMs + (untilMs - fromMs) * sample / DRIFT_SAMPLES;
            Pose then = body.at(thenMs);
            double sinceS = (nowMs - thenMs) / 1000.0;
            worstM = Math.max(worstM, now.distanceTo(then.x() + then.vx() * sinceS, then.y() + then.vy() * sinceS));
        }
        return worstM;
    }

    /** Until there are positions enough to give a velocity, or to refute a false one, the track may go astray. */
    private double guessworkM(List<Sighting> recent, long nowMs) {
        Sighting last = recent.getLast();
        Velocity velocity = last.quality().velocity();
        double speedMps = recent.stream()
                .mapToDouble(one -> body.at(one.seenMs()).speedMps())
                .max()
                .orElseThrow();
        long falseFixes = recent.stream()
                .filter(one -> one.quality().velocity() == Velocity.FALSE)
                .count();
        if (velocity == Velocity.FALSE && falseFixes < FIXES_TO_REFUTE_VELOCITY) {
            return 2 * speedMps * (nowMs - recent.getFirst().seenMs()) / 1000;
        }
        boolean isUnknown = velocity == Velocity.UNSTATED && recent.size() < FIXES_FOR_VELOCITY;
        return isUnknown ? speedMps * (nowMs - last.seenMs()) / 1000 : 0;
    }

    private List<Sighting> last(int count) {
        return sightings.subList(Math.max(0, sightings.size() - count), sightings.size());
    }

    private long spanMs(int count) {
        return sightings.size() < count
                ? Long.MAX_VALUE
                : sightings.getLast().seenMs() - last(count).getFirst().seenMs();
    }
}
