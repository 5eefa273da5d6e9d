package harborwatch.api.ingest;

import harborwatch.model.Verdict;

/**
 * Consecutive lines that were not saved, all for one cause. Overload refuses them by the thousand, just when there
 * is no time to treat each apart. {@code sensor} is empty if the lines name none.
 */
record Refusal(int firstLine, int lines, String sensor, Verdict reason, String detail) {
    /** Short, since it may be on every line. */
    static final String NO_TIME = "no time for it";

    /** A time below this, in 1973, was most likely meant as seconds. */
    private static final long LEAST_PLAUSIBLE_TIME = 100_000_000_000L;

    /** Explains a worker's verdict on a report of the given time. */
    static String explain(Verdict verdict, long time, long logTime) {
        return switch (verdict) {
            case LATE ->
                seconds(logTime - time) + " s old; the limit is " + Verdict.LATE_AFTER_MS / 1000 + " s"
                        + (time < LEAST_PLAUSIBLE_TIME ? ", and time counts milliseconds, not seconds" : "");
            case FUTURE -> seconds(time - logTime) + " s ahead; the limit is " + Verdict.FUTURE_AFTER_MS / 1000 + " s";
            case OVERLOAD -> NO_TIME;
            case EXPIRED -> "its deadline has passed";
            case FULL -> "the worker for this area holds all the tracks that it can, and this fits none of them";
            case INVALID -> "the tracker failed on this report, or lately on two from its sensor; see the node's log";
            case REUSED -> "this sensor has used that seq for a different report; send this one under a new seq";
            case SAVED, FORBIDDEN, MUTED -> "refused by the worker for this area";
        };
    }

    /** Rounds up, so that a report just over a limit does not seem to be on it. */
    private static String seconds(long milliseconds) {
        long tenths = Math.ceilDiv(milliseconds, 100);
        return tenths / 10 + "." + tenths % 10;
    }
}
