package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.ais.RadarTargets.Arrival;
import harborwatch.feeds.ais.RadarTargets.Target;
import harborwatch.feeds.decode.Units;
import java.util.HashMap;
import java.util.Map;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;

/** Tells whether a radar's targets come faster than it saw them, as they do while a narrow link drains a backlog. */
final class RadarPace {
    private static final long SPAN_MS = 1_000;
    private static final long LONGEST_TURN_MS = 4_000;
    private static final double FASTER = 1.15;
    /** An antenna can be set to turn twice as fast. */
    private static final double FASTER_THAN_ANY_SETTING = 2.4;

    private static final double ROUNDS_REMEMBERED = 16;

    enum Verdict {
        NOT_YET,
        DRAINING,
        LIVE,
        UNKNOWN
    }

    /** The radar's own time against that of arrival. */
    private static final class Ratio {
        double ownMs;
        double arrivalMs;
        boolean isKnown;

        void add(double own, double arrival, double weight) {
            ownMs += weight * own;
            arrivalMs += weight * arrival;
            isKnown = true;
        }

        boolean exceeds(double factor) {
            return ownMs > factor * arrivalMs;
        }
    }

    private final Map<Integer, Long> heardMs = new HashMap<>();
    /** Each target's first report at its latest place or time, since a radar repeats itself between turns. */
    private final Map<Integer, Arrival> changed = new HashMap<>();

    private Ratio byTimes = new Ratio();
    private Ratio byRuns = new Ratio();
    private Ratio byRounds = new Ratio();
    /** How often a target comes when nothing is held up; zero if unknown. */
    private double roundMs;

    private long spanFromMs;

    void continueFrom(RadarPace before) {
        roundMs = before.roundMs;
    }

    void onSilenceUntil(long nowMs) {
        heardMs.clear();
        changed.clear();
        beginSpan(nowMs);
    }

    void onLive(Target target, long atMs) {
        Long lastMs = heardMs.put(target.key(), atMs);
        if (lastMs != null && atMs >= lastMs && atMs - lastMs <= LONGEST_TURN_MS) {
            roundMs += ((double) (atMs - lastMs) - roundMs) / (roundMs == 0 ? 1 : ROUNDS_REMEMBERED);
        }
    }

    /** Gives a verdict about once a second, on what has come since the last. */
    Verdict judge(Arrival next) {
        boolean couldTell = canTell();
        compare(next);
        if (canTell() && !couldTell) {
            spanFromMs = next.atMs();
        }
        if (Math.abs(next.atMs() - spanFromMs) < (canTell() ? SPAN_MS : LONGEST_TURN_MS)) {
            return Verdict.NOT_YET;
        }
        Verdict verdict = !canTell() ? Verdict.UNKNOWN : isFast() ? Verdict.DRAINING : Verdict.LIVE;
        beginSpan(next.atMs());
        return verdict;
    }

    private boolean canTell() {
        return byTimes.isKnown || byRuns.isKnown || byRounds.isKnown;
    }

    private boolean isFast() {
        if (byTimes.isKnown) {
            return byTimes.exceeds(FASTER);
        }
        return byRounds.exceeds(FASTER_THAN_ANY_SETTING)
                || (byRuns.exceeds(FASTER) && (!byRounds.isKnown || byRounds.exceeds(FASTER)));
    }

    private void compare(Arrival next) {
        Target to = next.target();
        Long lastMs = heardMs.put(to.key(), next.atMs());
        if (lastMs != null && roundMs > 0) {
            byRounds.add(roundMs, (double) (next.atMs() - lastMs), 1);
        }
        Arrival last = changed.putIfAbsent(to.key(), next);
        if (last == null
                || (last.ofDayMs() == next.ofDayMs() && last.target().at().equals(to.at()))) {
            return;
        }
        changed.put(to.key(), next);
        double tookMs = (double) (next.atMs() - last.atMs());
        if (last.ofDayMs() != NO_TIME && next.ofDayMs() != NO_TIME) {
            byTimes.add(
                    (double) (Units.nearest(last.ofDayMs(), next.ofDayMs(), Units.DAY) - last.ofDayMs()), tookMs, 1);
        } else if (to.speedMps() >= AisClock.SAILING_MPS && !Float.isNaN(to.courseDeg())) {
            Target from = last.target();
            GeodesicData way = Geodesic.WGS84.Inverse(
                    from.at().lat(), from.at().lon(), to.at().lat(), to.at().lon());
            if (way.s12 < RadarTargets.ONE_TARGET_M) {
                // Noise cancels out along the course, and matters least for the fastest.
                double aheadM = way.s12 * Math.cos(Math.toRadians(way.azi2 - to.courseDeg()));
                byRuns.add(1000 * aheadM / to.speedMps(), tookMs, to.speedMps() * to.speedMps());
            }
        }
    }

    private void beginSpan(long nowMs) {
        spanFromMs = nowMs;
        byTimes = new Ratio();
        byRuns = new Ratio();
        byRounds = new Ratio();
    }
}
