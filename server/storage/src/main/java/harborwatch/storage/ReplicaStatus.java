package harborwatch.storage;

import java.util.List;

/**
 * What one replica knows of its log.
 *
 * @param leader a node, or 0 if none is known
 * @param caughtUp on the leader, the other members that answer and are close behind it
 * @param gate empty when the replica takes full part; otherwise what it waits for, or what ails it
 * @param hasRoom false on a leader that must refuse load, since its own disk or a majority is nearly full
 * @param failing the replica, or its copying of a checkpoint, has failed and is being tried again
 */
public record ReplicaStatus(
        boolean leads,
        int leader,
        long term,
        long commitIndex,
        List<Integer> members,
        List<Integer> caughtUp,
        String gate,
        boolean hasRoom,
        boolean failing) {}
