package harborwatch.stream.admission;

/**
 * How long a report may take from its socket to a screen. A queue saves reports only if the shortage passes, and else it just makes
 * all of them late, and their senders resend them. Nobody knows which it will be. So the limit begins at nearly all of the 3 s that
 * are promised, and falls by a part of the work that is refused all the same. It recovers once the queue is short again.
 */
final class Shortfall {
    static final long LONGEST_MS = 2_850;
    /** A sender that has had no answer after 1.5 s may well give up. */
    static final long SHORTEST_MS = 1_400;

    private static final long LASTING_MS = LONGEST_MS - SHORTEST_MS;
    /** Under 1, or refusals would feed on themselves. */
    private static final double PART_OF_REFUSED = 0.5;
    /** A lasting shortage is over after so long with nothing to refuse. */
    private static final long CALM_MS = 1_000;

    private double ms;
    private long lastingSinceMs;

    long limitMs() {
        return Math.max(SHORTEST_MS, LONGEST_MS - Math.round(ms));
    }

    boolean isNone() {
        return ms == 0;
    }

    /** Whether so much has been refused that it is time to choose what. */
    boolean isLasting() {
        return ms >= LASTING_MS;
    }

    long lastingForMs(long nowMs) {
        return isLasting() ? nowMs - lastingSinceMs : 0;
    }

    void onRefused(double workMs, long nowMs) {
        if (ms + PART_OF_REFUSED * workMs >= LASTING_MS) {
            onLasting(nowMs);
        } else {
            ms += PART_OF_REFUSED * workMs;
        }
    }

    void onLasting(long nowMs) {
        lastingSinceMs = isLasting() ? lastingSinceMs : nowMs;
        ms = LASTING_MS + CALM_MS;
    }

    void onCalm(long elapsedMs) {
        ms = Math.max(0, ms - (double) elapsedMs);
    }
}
