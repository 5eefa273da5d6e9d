package harborwatch.client;

/**
 * How many rows a lane may have unanswered. There is no limit until a node says 429. That node must still decrypt
 * all that it refuses, which can take what little CPU it has, so the lane then keeps near what the node was taking.
 */
final class Window {
    private static final long LEAST_ROWS = 1_000;
    /** Loose enough that the node, which knows more, stays the judge. */
    private static final double SLACK = 1.25;

    private static final double GROWTH_PER_ROW_TAKEN = 0.5;
    private static final long FORGET_AFTER_MS = 5_000;

    private long unansweredRows;
    private double limit = Double.POSITIVE_INFINITY;
    private long turnedAwayAt;

    boolean isLimited(long now) {
        if (Math.abs(now - turnedAwayAt) > FORGET_AFTER_MS) {
            limit = Double.POSITIVE_INFINITY;
        }
        return Double.isFinite(limit);
    }

    /** With nothing unanswered, a part of any size fits. */
    boolean fits(int rows, long now) {
        return unansweredRows == 0 || !isLimited(now) || unansweredRows + rows <= limit;
    }

    void onSent(int rows) {
        unansweredRows += rows;
    }

    void onEnded(int rows, int status, long now) {
        unansweredRows -= rows;
        if (status == 429) {
            limit = Math.max(LEAST_ROWS, Math.min(limit, SLACK * unansweredRows));
            turnedAwayAt = now;
        } else if (status == 200) {
            limit += GROWTH_PER_ROW_TAKEN * rows;
        }
    }
}
