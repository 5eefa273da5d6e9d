package harborwatch.client;

/**
 * How long a silence is borne before another node is tried. It starts short, since a frozen node says nothing. It doubles
 * when it runs out again soon, since all nodes or the link are then slow, and moving only adds to their work.
 */
final class Patience {
    private static final long REMEMBERED_MS = 10_000;

    private final long leastMs;
    private final long mostMs;
    private long currentMs;
    private long ranOutAtMs;

    Patience(long leastMs, long mostMs) {
        this.mostMs = mostMs;
        this.leastMs = leastMs;
        currentMs = leastMs;
    }

    long ms(long nowMs) {
        if (nowMs - ranOutAtMs > REMEMBERED_MS) {
            currentMs = leastMs;
        }
        return currentMs;
    }

    void onRanOut(long nowMs) {
        currentMs = Math.min(mostMs, 2 * ms(nowMs));
        ranOutAtMs = nowMs;
    }
}
