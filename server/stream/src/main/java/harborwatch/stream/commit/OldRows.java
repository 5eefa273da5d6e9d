package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.PackedRows;
import harborwatch.model.TrackRows;

/**
 * Converts the rows of releases up to 0.9.0, whose tracker state was four words in one of four layouts. Layout 1 is still the start of a
 * tracker state. The others gave up the covariance for what is now in columns and notes:
 *
 * <pre>
 * word 0  the id that was removed if it is suppressed, and else the identity that its transponder sends
 *      1  the id that it was merged into if it is suppressed, and else the time of its last signal or cancellation (42),
 *         and how long before that the newest was made (22)
 *      2  bytes: position error, velocity error; the survivor's shard, or a casualty's flags and episode (16); birth time (32).
 *         In layout 3, after the errors, 12 bits each: the survivor's shard, the second of birth, the gap east and north in 4 m
 *      3  as in layout 1, with the layout in its lowest bits. Layout 4 is a relic's.
 * </pre>
 */
final class OldRows {
    private static final int WORDS = 4;
    private static final int PLAIN = 1;
    private static final int CORRECTED = 2;
    private static final int MERGED = 3;
    private static final int RELIC = 4;
    private static final int FIELD_BITS = 12;
    private static final int TIME_BITS = 42;
    private static final int GAP_UNIT_M = 4;
    private static final int ONLY_CALLED = 2;
    private static final int EPISODE_SHIFT = 3;

    // The tracker's tags for its notes.
    private static final int ALARM = 1;
    private static final int REMOVAL = 2;

    private OldRows() {}

    /** Rows of 88 bytes. */
    static TrackRows readFixed(ByteReader in) {
        ByteReader words = in.fork();
        TrackRows rows = TrackRows.read(in);
        words.getCount();
        for (int row = 0; row < rows.size(); row++) {
            words.take(7 * Long.BYTES);
            convert(rows, row, readTrackerState(words));
        }
        return rows;
    }

    /** What is published, and then for each 64 rows a mask of those that have a tracker state, and their words. */
    static TrackRows readPacked(ByteReader in) {
        TrackRows rows = PackedRows.readPublished(new ByteReader(in.take(in.getInt())));
        var trackerStates = new ByteReader(in.take(in.getInt()));
        long present = 0;
        for (int row = 0; row < rows.size(); row++) {
            present = row % Long.SIZE == 0 ? trackerStates.getLong() : present;
            convert(rows, row, (present & 1L << row) == 0 ? new long[WORDS] : readTrackerState(trackerStates));
        }
        return rows;
    }

    private static long[] readTrackerState(ByteReader in) {
        long[] trackerState = new long[WORDS];
        in.getLongs(trackerState, WORDS);
        return trackerState;
    }

    private static void convert(TrackRows rows, int row, long[] trackerState) {
        if (rows.status(row).isFinal()) {
            return;
        }
        if (layoutOf(trackerState) == 0) {
            rows.keepColumnsAsBefore(row);
            return;
        }
        rows.setTrackerState(row, plain(trackerState, rows.time(row)));
        rows.setNotes(row, notes(rows, row, trackerState));
        if (layoutOf(trackerState) != PLAIN && isSuppressed(rows, row)) {
            rows.setRemoval(row, trackerState[0], layoutOf(trackerState) == RELIC);
            rows.setMergedInto(row, trackerState[1]);
        } else if (layoutOf(trackerState) == CORRECTED) {
            boolean isCorrected = (rows.flags(row) & TrackRows.FLAG_IDENTITY_CORRECTED) != 0;
            rows.setSentIdentity(row, isCorrected ? trackerState[0] : Identity.NONE);
            rows.setOnlyCalled(row, (field(trackerState, 0) & ONLY_CALLED) != 0);
        }
    }

    /** With a round covariance, if that is all that was kept. */
    private static ByteWriter plain(long[] trackerState, long timeMs) {
        var out = new ByteWriter(WORDS * Long.BYTES);
        if (layoutOf(trackerState) == PLAIN) {
            return out.putLongs(trackerState, WORDS);
        }
        long position = halfOfLog(trackerState[2] & 0xff);
        long velocity = halfOfLog(trackerState[2] >>> 8 & 0xff);
        long birth = trackerState[2] >>> Integer.SIZE;
        if (layoutOf(trackerState) == MERGED) {
            long second = Math.floorDiv(timeMs, 1_000);
            int unusedBits = Long.SIZE - FIELD_BITS;
            birth = 1_000 * (second - ((second - field(trackerState, 1)) << unusedBits >> unusedBits));
        }
        return out.putLong(position | position << 32)
                .putLong(velocity << 16)
                .putLong(velocity << 16 | birth << Integer.SIZE)
                .putLong((trackerState[3] & ~0xfL) | PLAIN);
    }

    private static byte[] notes(TrackRows rows, int row, long[] trackerState) {
        var out = new ByteWriter();
        boolean keepsAlarm = layoutOf(trackerState) == CORRECTED && !isSuppressed(rows, row);
        boolean isInDistress = Condition.emergency(rows.condition(row)) != Emergency.NONE;
        if (keepsAlarm || isInDistress) {
            long times = keepsAlarm ? trackerState[1] : 0;
            long signalMs = times & ((1L << TIME_BITS) - 1);
            // Releases before 0.7.0 did not keep the time.
            long distressMs = signalMs == 0 && isInDistress ? rows.time(row) : signalMs;
            int flags = keepsAlarm ? field(trackerState, 0) & ((1 << EPISODE_SHIFT) - 1) & ~ONLY_CALLED : 0;
            out.putSection(
                    ALARM, body -> body.putByte(flags).putVarint(distressMs).putVarint(times >>> TIME_BITS));
        }
        if (layoutOf(trackerState) != PLAIN && isSuppressed(rows, row)) {
            out.putSection(REMOVAL, body -> {
                body.putVarint(field(trackerState, 0));
                if (layoutOf(trackerState) == MERGED) {
                    body.putFloat(field(trackerState, 2) * GAP_UNIT_M).putFloat(field(trackerState, 3) * GAP_UNIT_M);
                }
            });
        }
        return out.toBytes();
    }

    private static boolean isSuppressed(TrackRows rows, int row) {
        return (rows.flags(row) & TrackRows.FLAG_SUPPRESSED) != 0;
    }

    private static int layoutOf(long[] trackerState) {
        return (int) trackerState[3] & 0xf;
    }

    private static int field(long[] trackerState, int place) {
        return (int) (trackerState[2] >>> (Short.SIZE + FIELD_BITS * place)) & ((1 << FIELD_BITS) - 1);
    }

    /** A byte held a standard deviation from 2.5 cm to 50 km. */
    private static long halfOfLog(long octet) {
        return Float.floatToFloat16((float) (0.025 * StrictMath.exp(octet / 17.5))) & 0xffffL;
    }
}
