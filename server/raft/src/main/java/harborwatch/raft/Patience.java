package harborwatch.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How long a node lets another be silent before it gives up on it. The time doubles with each false alarm, so that a
 * starved cluster gets slow instead of holding elections without end. A minute without one puts it back.
 */
final class Patience {
    private static final long USUAL_MS = 500;
    private static final int MOST_DOUBLINGS = 3;
    private static final long FALSE_IF_BACK_WITHIN_MS = 3000;
    private static final long MEMORY_MS = 60_000;

    private record FalseAlarm(long atMs, int doublings) {}

    private final Map<Integer, Long> givenUpMs = new ConcurrentHashMap<>();
    private volatile FalseAlarm last = new FalseAlarm(0, 0);

    long silenceMs(long nowMs) {
        return USUAL_MS << doublings(nowMs);
    }

    private int doublings(long nowMs) {
        FalseAlarm alarm = last;
        return nowMs - alarm.atMs > MEMORY_MS ? 0 : alarm.doublings;
    }

    void onGivenUp(int node, long nowMs) {
        givenUpMs.put(node, nowMs);
    }

    void onHeard(int node, long nowMs) {
        Long sinceMs = givenUpMs.isEmpty() ? null : givenUpMs.remove(node);
        // One silence is one alarm, however many logs it troubles.
        if (sinceMs != null
                && nowMs - sinceMs < FALSE_IF_BACK_WITHIN_MS
                && (doublings(nowMs) == 0 || sinceMs - last.atMs >= silenceMs(nowMs))) {
            last = new FalseAlarm(nowMs, Math.min(MOST_DOUBLINGS, doublings(nowMs) + 1));
        }
    }
}
