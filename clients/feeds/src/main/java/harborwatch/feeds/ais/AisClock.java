package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Units;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Dates position reports, which themselves give only the UTC second of their fix. Where a log has no times of reception,
 * the clock is set by stations that state the time, and between those it follows the reports' seconds. In a busy log a
 * second that lies behind is a late report, and in a quiet one it is the next minute's. How far a ship has sailed has the
 * last word on its minute, since a ship whose times contradict its positions is shown twice. Where the seconds of a busy
 * log scatter, as with slow relays, the clock runs by the log's {@link Pace}, and each ship keeps its distance from it.
 */
final class AisClock {
    static final int NO_SECOND = 60;
    /** The station number of the satellite receiver whose sentences are mixed into a log. */
    static final int OWN_RECEIVER = -1;

    /** Reports whose seconds are this close may come in either order. */
    private static final long CLOSE_MS = 4_000;
    /** One ship's reports may come this far out of order. */
    private static final long OUT_OF_ORDER_MS = 10_000;

    private static final long QUIET_STEP_MS = 10_000;
    /** A log is busy while this share of its last reports were close to the clock. */
    private static final double BUSY_FROM = 0.5;

    private static final double SCATTERED_BELOW = 0.8;
    /** Scattered seconds each pull the clock by this share of their lead, so that only their mean counts. */
    private static final double SCATTERED_PULL = 1.0 / 64;

    private static final double REPORTS_REMEMBERED = 12;
    /** A busy log's clock skips a silence once this many reports in a row have sailed through it. */
    private static final int WITNESSES = 3;
    /** Below this speed, a minute's run is lost in the positions' noise. */
    static final double SAILING_MPS = 1;

    private static final double POSITION_NOISE_M = 15;
    private static final long LONGEST_RUN_MS = 30 * Units.MINUTE;
    /** The station that is followed has gone, once others have stated a different time this often in a row. */
    private static final int MAX_DISSENT = 20;

    /** {@code second} is {@link #NO_SECOND} or more if the report has none. The others are NaN if unknown. */
    record Fix(int ship, int second, double lat, double lon, double speedMps, double courseDeg) {}

    /** {@code clockMs} is what the clock read then. */
    private record Dated(Fix fix, long timeMs, long clockMs, long number, boolean inDenseLog) {}

    /** How long a ship took between two fixes, by its own account. */
    record Run(double ms, double errorMs) {
        static final Run UNKNOWN = new Run(0, Double.POSITIVE_INFINITY);
    }

    private final Map<Integer, Dated> lastFixes = new Recent<>(100_000);
    private final Pace pace = new Pace();
    private long nowMs = NO_TIME;
    private int followedStation;
    private int dissent;
    private double closeShare = BUSY_FROM;
    private int witnesses;
    private int lastShip;

    boolean isSet() {
        return nowMs != NO_TIME;
    }

    long nowMs() {
        return nowMs;
    }

    /** Notes a message's time of reception, if it has one. */
    void onReception(long receivedMs) {
        if (receivedMs != NO_TIME) {
            long jumpMs = lastFixes.isEmpty() ? 0 : Math.abs(receivedMs - nowMs);
            if (jumpMs > Units.MINUTE / 2) {
                // A dense log's relays differ by minutes, which must not break a ship's run. Other guesses were wrong.
                lastFixes.values().removeIf(dated -> !dated.inDenseLog || jumpMs > LONGEST_RUN_MS);
            }
            nowMs = receivedMs;
        }
    }

    /** Some base stations' clocks are years off, so one station is followed, and others only while they agree. */
    void onStatedTime(int station, long timeMs) {
        boolean agrees = isSet() && Math.abs(timeMs - nowMs) < Units.MINUTE;
        if (followedStation == 0 || station == OWN_RECEIVER || (!agrees && ++dissent > MAX_DISSENT)) {
            followedStation = station;
        }
        if (station == followedStation) {
            // A clock that is set this often has no long silences to guess at.
            closeShare = agrees && Math.abs(timeMs - nowMs) < Units.MINUTE / 4 ? 1 : closeShare;
            onReception(timeMs);
        }
        dissent = agrees || station == followedStation ? 0 : dissent;
    }

    static long timeOfFix(int second, long receivedMs) {
        return second < NO_SECOND ? Units.timeOfFix(receivedMs, receivedMs, second * 1000L, Units.MINUTE) : receivedMs;
    }

    /** The time of the next report of a log without times. */
    long follow(Fix fix) {
        long number = pace.next();
        Dated last = fix.ship == 0 ? null : lastFixes.get(fix.ship);
        Run run = last == null ? Run.UNKNOWN : run(last.fix, fix);
        if (last != null) {
            pace.onRun(run, last.number);
        }
        boolean scattered = closeShare < SCATTERED_BELOW && pace.isDense();
        boolean busy = closeShare > BUSY_FROM || scattered;
        long sailedMs = last == null ? nowMs : last.timeMs + Math.round(run.ms);
        long timeMs;
        if (fix.second >= NO_SECOND) {
            timeMs = run.errorMs < Units.MINUTE && (!busy || Math.abs(sailedMs - nowMs) < CLOSE_MS) ? sailedMs : nowMs;
            nowMs = busy ? nowMs : Math.max(nowMs, timeMs);
        } else {
            long guessMs = scattered && last != null ? keepingItsLead(fix, last) : guess(fix, last, busy);
            boolean contradicted = Math.abs(sailedMs - guessMs) > Math.max(run.errorMs, Units.MINUTE / 2);
            timeMs = contradicted ? Units.nearest(sailedMs, guessMs, Units.MINUTE) : guessMs;
            witnesses = timeMs > guessMs ? witnesses + 1 : run.errorMs < Units.MINUTE ? 0 : witnesses;
            if (fix.ship != lastShip) {
                closeShare += ((Math.abs(guessMs - nowMs) <= CLOSE_MS ? 1 : 0) - closeShare) / REPORTS_REMEMBERED;
            }
            if (!busy || (witnesses >= WITNESSES && !(pace.isDense() && followedStation != 0))) {
                nowMs = timeMs;
            } else if (scattered) {
                long leadMs = Units.nearest(nowMs, guessMs, Units.MINUTE) - nowMs;
                nowMs += Math.round(pace.ms() + SCATTERED_PULL * leadMs);
            } else {
                // Half way, so that one bad transponder cannot slip a busy log's clock.
                nowMs += (guessMs - nowMs) / 2;
            }
            witnesses %= WITNESSES;
        }
        lastShip = fix.ship;
        lastFixes.put(
                fix.ship, new Dated(fix, timeMs, nowMs, number, pace.isDense() && (last == null || last.inDenseLog)));
        return timeMs;
    }

    private long keepingItsLead(Fix fix, Dated last) {
        long leadMs = last.timeMs - last.clockMs;
        // A lead of minutes is kept only by a ship's run. Kept by itself, one slip would never heal.
        boolean keeps = Math.abs(leadMs) < Units.MINUTE || fix.speedMps >= SAILING_MPS;
        return Units.nearest(nowMs + (keeps ? leadMs : 0), fix.second * 1000L, Units.MINUTE);
    }

    /** By the second alone. In a quiet log, time has more likely passed, and a ship's own time does not go back. */
    private long guess(Fix fix, @Nullable Dated last, boolean busy) {
        long guessMs = Units.nearest(busy ? nowMs : nowMs + QUIET_STEP_MS, fix.second * 1000L, Units.MINUTE);
        if (last == null || (busy && fix.ship != lastShip)) {
            return guessMs;
        }
        boolean moved = fix.lat != last.fix.lat || fix.lon != last.fix.lon;
        boolean behind = guessMs < last.timeMs - OUT_OF_ORDER_MS || (guessMs == last.timeMs && moved && !busy);
        return behind ? guessMs + Units.MINUTE : guessMs;
    }

    /** Negative if the second fix lies astern of the first. A turn or a change of speed makes it less sure. */
    static Run run(Fix from, Fix to) {
        if (!(Math.min(from.speedMps, to.speedMps) >= SAILING_MPS)) {
            return Run.UNKNOWN;
        }
        double north = (to.lat - from.lat) * Units.DEGREE_OF_LATITUDE;
        double east = Math.IEEEremainder(to.lon - from.lon, 360)
                * Units.DEGREE_OF_LATITUDE
                * Math.cos(Math.toRadians(to.lat));
        double speed = (from.speedMps + to.speedMps) / 2;
        double turn = Math.toRadians(Math.IEEEremainder(to.courseDeg - from.courseDeg, 360));
        double course = Math.toRadians(from.courseDeg) + turn / 2;
        double ahead = east * Math.sin(course) + north * Math.cos(course);
        double aside = Math.abs(east * Math.cos(course) - north * Math.sin(course));
        double doubt = 0.1 + Math.abs(from.speedMps - to.speedMps) / speed + Math.abs(turn) / 2;
        double ms = 1000 * ahead / speed;
        double errorMs = 1000 * (POSITION_NOISE_M + aside + doubt * Math.abs(ahead)) / speed;
        // A longer leap is more likely another ship's with the same number.
        boolean plausible =
                ms < LONGEST_RUN_MS && ms > -LONGEST_RUN_MS / 10 && aside < POSITION_NOISE_M + Math.abs(ahead) / 2;
        return plausible ? new Run(ms, errorMs) : Run.UNKNOWN;
    }
}
