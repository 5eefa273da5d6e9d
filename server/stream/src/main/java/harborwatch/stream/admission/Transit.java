package harborwatch.stream.admission;

import harborwatch.stream.message.Message.Submit;
import java.util.HashMap;
import java.util.Map;

/**
 * How long a batch has waited before its worker sees it: at its gateway, on the link and in the inbox. Two nodes share no
 * monotonic clock, so as in LEDBAT the quickest recent message from a node is taken to have had no wait.
 */
final class Transit {
    /** The quickest passage is forgotten at one part in this many of the time, so an error cannot last. */
    private static final int FORGETTING = 20;
    /** Over this, the gateway has given up, or has restarted with another clock. */
    private static final long LONGEST_MS = 4_000;

    private record Quickest(long offsetMs, long atMs) {}

    private final Map<Integer, Quickest> byNode = new HashMap<>();

    long waitedMs(Submit submit, long nowMs) {
        long offsetMs = nowMs - submit.sentAtMs();
        Quickest quickest = byNode.get(submit.replyNode());
        long excessMs = quickest == null ? 0 : offsetMs - quickest.offsetMs() - (nowMs - quickest.atMs()) / FORGETTING;
        if (excessMs <= 0 || excessMs > LONGEST_MS) {
            byNode.put(submit.replyNode(), new Quickest(offsetMs, nowMs));
            excessMs = 0;
        }
        return submit.waitedMs() + excessMs;
    }
}
