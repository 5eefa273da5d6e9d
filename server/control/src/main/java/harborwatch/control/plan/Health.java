package harborwatch.control.plan;

import java.util.Map;

/**
 * The cluster as one node hears it.
 *
 * @param upForMs the nodes that are up and want work
 * @param downForMs the nodes that are silent, counted from this node's own start at the earliest
 * @param reports by group, for those groups whose newest leader is up and still leads
 */
public record Health(Map<Integer, Long> upForMs, Map<Integer, Long> downForMs, Map<Integer, GroupReport> reports) {
    /** A node that has just come up is still catching up and compiling, and others may be about to follow it. */
    public static final long WARM_UP_MS = 5000;

    public boolean isWarm(int node) {
        return upForMs.getOrDefault(node, 0L) >= WARM_UP_MS;
    }

    public boolean isUp(int node) {
        return upForMs.containsKey(node);
    }
}
