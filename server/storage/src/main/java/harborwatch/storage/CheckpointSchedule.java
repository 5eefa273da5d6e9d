package harborwatch.storage;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Weighs the CPU of a replica's checkpoints against the log that a restart must read, and the room that it takes. */
final class CheckpointSchedule {
    private static final long BYTES_TO_REPLAY = 32 << 20;
    // A checkpoint that is written early must spare a restart this many times its own size of log.
    private static final int REPLAY_PER_BYTE = 8;
    private static final int MOST_IN_AN_INTERVAL = 3;
    // On a small disk, all logs together must not outgrow the room between two checkpoints.
    private static final int SHARE_OF_ROOM = 32;
    private static final long LEAST_BYTES = 1 << 20;

    private final long intervalNs;
    private final LongSupplier nanoTime;
    /**
     * Each replica has its own moment in the interval, and goes back to it after an early checkpoint. A rise in the load makes all
     * write early together, and they would else stay in step, and hold up the logs' own writes each time.
     */
    private long turnNs;

    private long lastNs;
    private long lastBytes;
    private long worthBytes = BYTES_TO_REPLAY;

    CheckpointSchedule(Duration interval, LongSupplier nanoTime, RandomGenerator random) {
        this.nanoTime = nanoTime;
        intervalNs = interval.toNanos();
        lastNs = nanoTime.getAsLong() - intervalNs / MOST_IN_AN_INTERVAL;
        turnNs = nanoTime.getAsLong() + random.nextLong(intervalNs);
    }

    void onLogOpened() {
        lastBytes = 0;
    }

    void onWritten(long checkpointBytes) {
        worthBytes = Math.max(BYTES_TO_REPLAY, REPLAY_PER_BYTE * checkpointBytes);
    }

    /** True if a checkpoint is due, which the caller then writes. {@code logBytes} counts from the log's opening. */
    boolean beginIfDue(long logBytes, long spareBytes) {
        long nowNs = nanoTime.getAsLong();
        long ageNs = nowNs - lastNs;
        long bytes = logBytes - lastBytes;
        boolean hasItsTurn = nowNs - turnNs >= 0;
        boolean goesByBytes = (double) bytes * intervalNs > (double) worthBytes * ageNs;
        boolean due =
                (ageNs >= intervalNs / MOST_IN_AN_INTERVAL && (bytes >= worthBytes || (hasItsTurn && !goesByBytes)))
                        || bytes > Math.max(spareBytes / SHARE_OF_ROOM, LEAST_BYTES);
        if (due) {
            turnNs += hasItsTurn ? ((nowNs - turnNs) / intervalNs + 1) * intervalNs : 0;
            lastNs = nowNs;
            lastBytes = logBytes;
        }
        return due;
    }
}
