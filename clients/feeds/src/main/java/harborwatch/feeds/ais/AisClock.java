package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Units;

/**
 * Dates position reports, which themselves give only the UTC second of their fix. Where a log has no times of reception,
 * the clock is set by stations that state the time, and between those it follows the reports' seconds.
 */
final class AisClock {
    static final int NO_SECOND = 60;
    /** The station number of the satellite receiver whose sentences are mixed into a log. */
    static final int OWN_RECEIVER = -1;

    // Beyond these, the transponder's clock is more likely wrong than the reception so early or late.
    private static final long MAX_LEAD_MS = 3_000;
    private static final long MAX_DELAY_MS = 25_000;
    /** Of two reports of one ship in a row, the second is this much later at most, or else it came out of order. */
    private static final long LONGEST_STEP_MS = 50_000;
    /** The station that is followed has gone, once others have stated a different time this often in a row. */
    private static final int MAX_DISSENT = 20;

    private long nowMs = NO_TIME;
    private int followedStation;
    private int dissent;
    private int lastShip = -1;
    private long lastFixMs;

    boolean isSet() {
        return nowMs != NO_TIME;
    }

    /** Notes a message's time of reception, if it has one. */
    void onReception(long receivedMs) {
        if (receivedMs != NO_TIME) {
            nowMs = receivedMs;
            lastShip = -1;
        }
    }

    /** Some base stations' clocks are years off, so one station is followed, and others only while they agree. */
    void onStatedTime(int station, long timeMs) {
        boolean agrees = isSet() && Math.abs(timeMs - nowMs) < Units.MINUTE;
        if (followedStation == 0 || station == OWN_RECEIVER || (!agrees && ++dissent > MAX_DISSENT)) {
            followedStation = station;
        }
        if (station == followedStation) {
            onReception(timeMs);
        }
        dissent = agrees || station == followedStation ? 0 : dissent;
    }

    /** {@code second} is {@link #NO_SECOND} or more if the report has none. */
    long timeOfFix(int ship, int second, long receivedMs) {
        if (receivedMs == NO_TIME) {
            return follow(ship, second, 1);
        }
        long fixMs = Units.nearest(receivedMs, second * 1000L, Units.MINUTE);
        boolean plausible =
                second < NO_SECOND && fixMs - receivedMs <= MAX_LEAD_MS && receivedMs - fixMs <= MAX_DELAY_MS;
        return plausible ? fixMs : receivedMs;
    }

    /** The time of the next report of a log that is read forwards (1) or backwards (-1). */
    long follow(int ship, int second, int direction) {
        if (second >= NO_SECOND) {
            return nowMs;
        }
        long stepMs = Math.floorMod(direction * (second * 1000L - lastFixMs), Units.MINUTE);
        if (ship == lastShip && stepMs <= LONGEST_STEP_MS) {
            lastFixMs += direction * stepMs;
            nowMs += direction * stepMs;
        } else {
            lastFixMs = direction * Units.nearest(direction * nowMs + 1, 1000L * direction * second, Units.MINUTE);
            // Half way, so that one bad transponder cannot slip the clock.
            nowMs += (lastFixMs - nowMs) / 2;
        }
        lastShip = ship;
        return lastFixMs;
    }
}
