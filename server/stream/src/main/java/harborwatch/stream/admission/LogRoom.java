package harborwatch.stream.admission;

import harborwatch.stream.log.ReplicatedLog;

/** Turns the log's room in bytes into the rows that a step may save, by what rows have lately cost. */
public final class LogRoom {
    // A record with few rows is mostly upkeep, which says nothing of what more rows would cost.
    private static final double MOST_BYTES_A_ROW = 120;
    private static final double LEAST_BYTES_A_ROW = 20;
    private static final double KEPT_A_RECORD = 0.9;

    /** A move crosses the links three times, and takes its bytes from reports. */
    private static final long MOVE_ON_FULL_LINKS_EVERY_MS = 10_000;

    private static final long SHORT_FOR_MS = 2_000;

    private final ReplicatedLog log;
    private long shortUntilMs = Long.MIN_VALUE;
    private long movedAtMs = Long.MIN_VALUE / 2;

    // These fade.
    private double bytes = MOST_BYTES_A_ROW;
    private double rows = 1;

    public LogRoom(ReplicatedLog log) {
        this.log = log;
    }

    public int rows() {
        double bytesARow = Math.clamp(bytes / rows, LEAST_BYTES_A_ROW, MOST_BYTES_A_ROW);
        return (int) Math.max(0, (double) log.roomBytes() / bytesARow);
    }

    /** Whether cells may begin to move. If so, they are taken to. */
    public boolean allowsMove(long nowMs) {
        boolean allows = nowMs - movedAtMs >= MOVE_ON_FULL_LINKS_EVERY_MS || !log.areLinksFull();
        movedAtMs = allows ? nowMs : movedAtMs;
        return allows;
    }

    public void onRowsLeftOut(long nowMs) {
        shortUntilMs = log.areLinksFull() ? nowMs + SHORT_FOR_MS : shortUntilMs;
    }

    /** Whether reports have lately had to wait for full links. */
    public boolean wasShort(long nowMs) {
        return nowMs < shortUntilMs;
    }

    public void onAppended(int recordBytes, int savedRows) {
        if (savedRows > 0) {
            bytes = bytes * KEPT_A_RECORD + recordBytes;
            rows = rows * KEPT_A_RECORD + savedRows;
        }
    }
}
