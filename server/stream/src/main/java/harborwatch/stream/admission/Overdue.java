package harborwatch.stream.admission;

import harborwatch.stream.shard.Batch;

/**
 * Decides about rows that have waited too long to be published in time, at a worker that is not overloaded. They piled up in a
 * slow handover or a stall. See journal/bugs/loaded-handover-is-late.md.
 */
public final class Overdue {
    static final long AFTER_MS = 2_600;

    /** By then gateways have given up and senders are resending old reports, so a refusal would make nothing timely. */
    private static final long OUTAGE_MS = 4_000;
    /** Fewer are no load, and their sender must not be told that they are. */
    private static final int FEW_ROWS = 2_000;

    private static final long FORGET_AFTER_MS = 10_000;

    private long admittedAtLogTime;
    private long outageEndedAtMs = Long.MIN_VALUE;
    private long lastAtMs = Long.MIN_VALUE / 2;
    private long pileRows;

    /** Takes the log time of the shard's last commit. */
    public Overdue(long logTime) {
        admittedAtLogTime = logTime;
    }

    /** For each step that may admit. */
    public void onStep(long logTime, long nowMs) {
        outageEndedAtMs = logTime - admittedAtLogTime > OUTAGE_MS ? nowMs : outageEndedAtMs;
        admittedAtLogTime = logTime;
    }

    boolean refuses(Batch batch, int rowsBehindIt, long nowMs) {
        if (nowMs - batch.arrivedAtMs <= AFTER_MS || batch.arrivedAtMs <= outageEndedAtMs) {
            return false;
        }
        pileRows = Math.max(rowsBehindIt, nowMs - lastAtMs > FORGET_AFTER_MS ? 0 : pileRows);
        lastAtMs = nowMs;
        return pileRows > FEW_ROWS;
    }
}
