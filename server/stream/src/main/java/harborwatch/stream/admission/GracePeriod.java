package harborwatch.stream.admission;

/**
 * Tells whether a worker's queue is left from something that is over: a takeover, a pause, or cells that it has since given away.
 * An overload would throw such a queue away, though nearly all of it can be published in time. See journal/passing-queues.md.
 */
final class GracePeriod {
    /** Until then the queue says nothing of the worker's present pace. */
    private static final long SHOWS_WITHIN_MS = 2_000;

    private static final long DRAINS_WITHIN_MS = 8_000;

    private long sinceMs = Long.MIN_VALUE / 2;

    void begin(long nowMs) {
        sinceMs = nowMs;
    }

    /** A worker that pauses again and again is short of time. */
    void onPauseOver(long nowMs) {
        sinceMs = nowMs - sinceMs < 2 * DRAINS_WITHIN_MS ? sinceMs : nowMs;
    }

    /** A queue {@code isInHand} if it shrinks, or will stay well short of its limit. */
    boolean explainsQueue(boolean isInHand, long nowMs) {
        return nowMs - sinceMs < (isInHand ? DRAINS_WITHIN_MS : SHOWS_WITHIN_MS);
    }
}
