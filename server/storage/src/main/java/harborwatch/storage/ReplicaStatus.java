package harborwatch.storage;

import java.util.List;

/**
 * What one replica knows of its log.
 *
 * @param leader a node, or 0 if none is known
 * @param caughtUp on the leader, the other members that answer and are close behind it
 * @param gate empty when the replica takes full part; otherwise what it waits for
 */
public record ReplicaStatus(
        boolean leads,
        int leader,
        long term,
        long commitIndex,
        List<Integer> members,
        List<Integer> caughtUp,
        String gate) {}
