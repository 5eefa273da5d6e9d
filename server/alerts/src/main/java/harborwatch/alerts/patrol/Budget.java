package harborwatch.alerts.patrol;

/**
 * What one of a step's tasks may still do, so that reports never wait long for rules, and no record outgrows its log. It counts, and
 * reads no clock, since a step must be repeatable. A unit is about 100 ns of work, or two bytes of the record.
 */
final class Budget {
    static final int OF_A_TASK = 500_000;

    private long left;

    void renew(long units) {
        left = Math.min(units, OF_A_TASK);
    }

    void spend(long units) {
        left -= units;
    }

    void write(long bytes) {
        left -= bytes / 2;
    }

    long left() {
        return left;
    }

    boolean isSpent() {
        return left <= 0;
    }

    /** Work that has been begun may go on so far, so that ordinary work is never cut in two and all work gets on. */
    boolean isOverdrawn() {
        return left <= -OF_A_TASK / 2;
    }
}
