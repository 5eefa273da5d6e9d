package harborwatch.feeds.output;

import harborwatch.model.ViewReader.Track;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;

/** Small numbers for tracks, as formats need that have no room for an id. */
final class TrackNumbers {
    /** Until then a receiver could join a new track to a lost one's trail. */
    private static final long RESTS_MS = 60_000;

    record Numbered(int number, Track track, boolean isNew) {}

    private record Free(int number, long sinceMs) {}

    private final int limit;
    private final Queue<Free> free = new ArrayDeque<>();
    private Map<Long, Numbered> earlier = new HashMap<>();
    private Map<Long, Numbered> inRound = new HashMap<>();
    private int used;

    TrackNumbers(int limit) {
        this.limit = limit;
    }

    /** Once a round for each track. Empty if no number is left. */
    Optional<Numbered> number(Track track, long nowMs) {
        Numbered before = earlier.remove(track.id);
        boolean hasRested = !free.isEmpty() && Math.abs(nowMs - free.element().sinceMs) >= RESTS_MS;
        if (before == null && !hasRested && used == limit) {
            return Optional.empty();
        }
        int number = before != null ? before.number : hasRested ? free.remove().number : used++;
        var numbered = new Numbered(number, track, before == null);
        inRound.put(track.id, numbered);
        return Optional.of(numbered);
    }

    /** Returns those that are gone. One of a stale shard keeps its number. */
    List<Numbered> endRound(List<Integer> staleShards, long nowMs) {
        var gone = new ArrayList<Numbered>();
        for (Numbered each : earlier.values()) {
            if (staleShards.contains(each.track.shard)) {
                inRound.put(each.track.id, each);
            } else {
                gone.add(each);
                free.add(new Free(each.number, nowMs));
            }
        }
        earlier = inRound;
        inRound = new HashMap<>();
        return gone;
    }
}
