package harborwatch.picture.updates;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * Lets a few streams at a time catch up. A stream that keeps up shares all its work and memory with the others, but one
 * that is behind reads the log for itself.
 */
final class CatchUpTurns {
    private static final int AT_ONCE = 4;
    private static final long TURN_MS = 500;

    private final Map<UpdateStream, Long> heldSinceMs = new HashMap<>();
    private final LinkedHashSet<UpdateStream> waiting = new LinkedHashSet<>();

    /** True while it is the stream's turn. Only a stream with room to send waits for one. */
    boolean take(UpdateStream stream, boolean hasRoom, long nowMs) {
        Long sinceMs = heldSinceMs.get(stream);
        if (sinceMs != null && (waiting.isEmpty() || nowMs - sinceMs < TURN_MS)) {
            return true;
        }
        if (sinceMs != null || !hasRoom) {
            leave(stream);
            return false;
        }
        waiting.add(stream);
        if (heldSinceMs.size() < AT_ONCE && waiting.getFirst().equals(stream)) {
            heldSinceMs.put(waiting.removeFirst(), nowMs);
            return true;
        }
        return false;
    }

    /** How many streams have a turn or wait for one. */
    int behind() {
        return heldSinceMs.size() + waiting.size();
    }

    void leave(UpdateStream stream) {
        heldSinceMs.remove(stream);
        waiting.remove(stream);
    }
}
