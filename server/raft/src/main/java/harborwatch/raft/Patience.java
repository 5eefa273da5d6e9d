package harborwatch.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How long a node lets another be silent before it gives up on it.
 *
 * <p>If one node alone stutters, the others do better to lead, so that is no reason to wait longer. If nodes stutter in
 * turn, the cluster is starved, and a takeover only adds to its work. The time then doubles with each such false alarm,
 * but leaves a takeover room within the promised 3 s. A minute without one puts it back.
 */
final class Patience {
    private static final long USUAL_MS = 500;
    private static final int MOST_DOUBLINGS = 2;
    private static final long FALSE_IF_BACK_WITHIN_MS = 3000;
    private static final long MEMORY_MS = 60_000;

    private record FalseAlarm(int node, long atMs) {}

    private record Stretch(long atMs, int doublings) {}

    private final Map<Integer, Long> givenUpMs = new ConcurrentHashMap<>();
    private @Nullable FalseAlarm last;
    private volatile Stretch stretch = new Stretch(0, 0);

    long silenceMs(long nowMs) {
        return USUAL_MS << doublings(nowMs);
    }

    private int doublings(long nowMs) {
        Stretch latest = stretch;
        return nowMs - latest.atMs > MEMORY_MS ? 0 : latest.doublings;
    }

    void onGivenUp(int node, long nowMs) {
        givenUpMs.put(node, nowMs);
    }

    void onHeard(int node, long nowMs) {
        Long sinceMs = givenUpMs.isEmpty() ? null : givenUpMs.remove(node);
        if (sinceMs != null && nowMs - sinceMs < FALSE_IF_BACK_WITHIN_MS) {
            onFalseAlarm(node, sinceMs, nowMs);
        }
    }

    private synchronized void onFalseAlarm(int node, long sinceMs, long nowMs) {
        // One silence is one alarm, however many nodes and logs it troubles.
        if (last != null && last.node != node && sinceMs > last.atMs && nowMs - last.atMs <= MEMORY_MS) {
            stretch = new Stretch(nowMs, Math.min(MOST_DOUBLINGS, doublings(nowMs) + 1));
        }
        last = new FalseAlarm(node, nowMs);
    }
}
