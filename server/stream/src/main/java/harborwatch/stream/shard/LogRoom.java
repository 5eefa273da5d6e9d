package harborwatch.stream.shard;

import harborwatch.stream.log.ReplicatedLog;

/** Turns the log's room in bytes into the rows that a step may save, by what rows have lately cost. */
final class LogRoom {
    // A record with few rows is mostly upkeep, which says nothing of what more rows would cost.
    private static final double MOST_BYTES_A_ROW = 120;
    private static final double LEAST_BYTES_A_ROW = 20;
    private static final double KEPT_A_RECORD = 0.9;

    private static final long LIMITS_FOR_MS = 5_000;

    private final ReplicatedLog log;
    private long limitsUntilMs = Long.MIN_VALUE;

    private int allowedRows = Integer.MAX_VALUE;

    // These fade.
    private double bytes = MOST_BYTES_A_ROW;
    private double rows = 1;

    LogRoom(ReplicatedLog log) {
        this.log = log;
    }

    /** The rows that the step which begins now may save. */
    int beginStep() {
        allowedRows = rows();
        return allowedRows;
    }

    int rows() {
        double bytesARow = Math.clamp(bytes / rows, LEAST_BYTES_A_ROW, MOST_BYTES_A_ROW);
        return (int) Math.max(0, (double) log.roomBytes() / bytesARow);
    }

    /** Whether the log has lately held a step back. Bytes are then dearer than time. */
    boolean isTheLimit(long nowMs) {
        return nowMs < limitsUntilMs;
    }

    void onAppended(int recordBytes, int savedRows, long nowMs) {
        limitsUntilMs = savedRows >= allowedRows ? nowMs + LIMITS_FOR_MS : limitsUntilMs;
        if (savedRows > 0) {
            bytes = bytes * KEPT_A_RECORD + recordBytes;
            rows = rows * KEPT_A_RECORD + savedRows;
        }
    }
}
