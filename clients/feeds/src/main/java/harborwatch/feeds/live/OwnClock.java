package harborwatch.feeds.live;

import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;

/**
 * What the machine's clock showed as something came that it may have dated, since the cluster's time was not yet known.
 *
 * @param mayBeSaved an attempt has had no answer
 */
record OwnClock(long shownMs, long elapsedMs, boolean mayBeSaved) {
    /** A report is dated as it arrives, and may then wait this long for the end of its burst. */
    static final long HELD_MS = 1_500;

    /** A smaller error cannot be told from a source's own true time. */
    static final long LEAST_ERROR_MS = Units.MAX_LEAD_MS + HELD_MS;

    /** When the feed's clock is put forward, a decoder may take the leap for a stall, and go on from the old time for a while. */
    private static final long AFTER_A_LEAP_MS = 120_000;

    static boolean mayStillDate(long shownMs, ClusterTime time) {
        long elapsedMs = time.elapsedMs();
        boolean hasLeapt = time.correctionMs(shownMs - elapsedMs) > Verdict.LATE_AFTER_MS;
        return !time.wasKnownAt(elapsedMs - (hasLeapt ? AFTER_A_LEAP_MS : HELD_MS));
    }

    /** A time that is near the machine's was taken from that. A cancellation must be nearer, as it may end an alarm. */
    static boolean gave(long leadMs, boolean cancels) {
        return leadMs >= -(cancels ? HELD_MS : Units.MAX_DELAY_MS) && leadMs <= Units.MAX_LEAD_MS;
    }

    /** By whole seconds, so that a restarted feed comes to the same times. What may be saved keeps its time, or it would be there twice. */
    void correct(Observations rows, ClusterTime time) {
        long slowMs = Math.round(time.correctionMs(shownMs - elapsedMs) / 1000.0) * 1000;
        if (slowMs <= (mayBeSaved ? Verdict.LATE_AFTER_MS + LEAST_ERROR_MS : LEAST_ERROR_MS)) {
            return;
        }
        for (int row = 0; row < rows.size(); row++) {
            if (gave(rows.time[row] - shownMs, Condition.cancels(rows.condition[row]))) {
                long trueMs = shownMs + slowMs;
                boolean statesItsSecond = Identity.isMmsi(rows.identity[row]) && rows.time[row] % 1000 == 0;
                rows.time[row] = statesItsSecond
                        ? Units.timeOfFix(trueMs, trueMs, rows.time[row], Units.MINUTE)
                        : rows.time[row] + slowMs;
            }
        }
    }
}
