package harborwatch.tracking.identity;

import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.sensor.Report;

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
    private static final int PLACE = 4;
    private static final int WORDS = 5;

    /** For a position with five decimals or fewer, which a feed may have rounded. */
    private static final long ROUNDED = Long.MAX_VALUE;

    private long[] entries = {};

    /** Call it once a report has gone to its track. */
    public void remember(Report report) {
        if (isTelling(report)) {
            if (entries.length == 0) {
                entries = new long[REMEMBERED * WORDS];
            }
            long message = Relays.hash(report);
            int at = entryOf(message);
            entries[at + MESSAGE] = message;
            entries[at + TRACK] = report.takerId;
            entries[at + TIME] = report.timeMs;
            entries[at + SENSOR] = report.sensor.key;
            entries[at + PLACE] = exactPlace(report);
        }
    }

    /** The id of the track that took this message when it was new. */
    public long firstTaker(Report report) {
        if (entries.length == 0 || !isTelling(report) || report.signals()) {
            return NO_REPEAT;
        }
        long message = Relays.hash(report);
        int at = entryOf(message);
        long place = exactPlace(report);
        long delayMs = report.timeMs - entries[at + TIME];
        return entries[at + MESSAGE] == message
                        && entries[at + SENSOR] != report.sensor.key
                        && (entries[at + PLACE] == place || entries[at + PLACE] == ROUNDED || place == ROUNDED)
                        && delayMs > Identities.ECHO_MS
                        && delayMs < 1_000 * Relays.LONGEST_DELAY_S
                ? entries[at + TRACK]
                : NO_REPEAT;
    }

    private static boolean isTelling(Report report) {
        return report.speedMps >= Motion.ANCHORED_MPS && report.hasVelocity();
    }

    private static long exactPlace(Report report) {
        return report.position.latE7 % 100 == 0 && report.position.lonE7 % 100 == 0 ? ROUNDED : report.fingerprint;
    }

    private static int entryOf(long message) {
        return ((int) message & (REMEMBERED - 1)) * WORDS;
    }
}
