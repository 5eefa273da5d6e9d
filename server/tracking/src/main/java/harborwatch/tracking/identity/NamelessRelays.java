package harborwatch.tracking.identity;

import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.sensor.Report;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * As {@link Relays}, for a transponder that sends no identity. No other craft under way gives the very same position and
 * velocity, so a second sensor that does so later repeats the message.
 */
public final class NamelessRelays {
    public static final long NO_REPEAT = 0;

    /** A new message takes the place of any other. */
    private static final int REMEMBERED = 1 << 16;

    // The words of an entry.
    private static final int MESSAGE = 0;
    private static final int TRACK = 1;
    private static final int TIME = 2;
    private static final int SENSOR = 3;
    private static final int WORDS = 4;

    private long[] entries = {};

    /** Call it once a report has gone to its track. */
    public void remember(Report report) {
        if (isTelling(report)) {
            if (entries.length == 0) {
                entries = new long[REMEMBERED * WORDS];
            }
            long message = hash(report);
            int at = placeOf(message);
            entries[at + MESSAGE] = message;
            entries[at + TRACK] = report.takerId;
            entries[at + TIME] = report.timeMs;
            entries[at + SENSOR] = report.sensor.key;
        }
    }

    /** The id of the track that took this message when it was new. */
    public long firstTaker(Report report) {
        if (entries.length == 0 || !isTelling(report) || report.signals()) {
            return NO_REPEAT;
        }
        long message = hash(report);
        int at = placeOf(message);
        long delayMs = report.timeMs - entries[at + TIME];
        return entries[at + MESSAGE] == message
                        && entries[at + SENSOR] != report.sensor.key
                        && delayMs > Identities.ECHO_MS
                        && delayMs < 1_000 * Relays.LONGEST_DELAY_S
                ? entries[at + TRACK]
                : NO_REPEAT;
    }

    private static boolean isTelling(Report report) {
        return report.speedMps >= Motion.ANCHORED_MPS && report.hasVelocity();
    }

    private static long hash(Report report) {
        return HashCommon.murmurHash3((long) report.fingerprint << Integer.SIZE
                ^ Report.fingerprint((int) (report.velocity.east * 20), (int) (report.velocity.north * 20)));
    }

    private static int placeOf(long message) {
        return ((int) message & (REMEMBERED - 1)) * WORDS;
    }
}
