package harborwatch.feeds.output;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import harborwatch.feeds.live.StateFile;
import harborwatch.model.ViewReader.Track;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;

/** Small numbers for tracks, as formats need that have no room for an id. */
final class TrackNumbers {
    /** Until then a receiver could join a new track to a lost one's trail. */
    private static final long RESTS_MS = 60_000;

    record Numbered(int number, Track track, boolean isNew) {}

    record Free(int number, long sinceMs) {}

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Held(long id, int shard, int number) {}

    /** Enough of a track for a last record, should it go during a restart. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Last(long id, long time, int latE7, int lonE7) {
        static Last of(Track track) {
            return new Last(track.id, track.time, track.latE7, track.lonE7);
        }

        Numbered under(int number) {
            var track = new Track();
            track.id = id;
            track.time = time;
            track.latE7 = latE7;
            track.lonE7 = lonE7;
            track.altM = Float.NaN;
            return new Numbered(number, track, false);
        }
    }

    /** 0.14.0 wrote no {@code last}. */
    record Saved(
            long timeMs,
            List<Held> held,
            List<Free> free,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Last> last) {}

    private final int limit;
    private final StateFile state;
    private final Queue<Free> free = new ArrayDeque<>();

    /** From before a restart, and not seen since. */
    private final Map<Long, Held> inherited = new HashMap<>();

    private final Map<Long, Last> lastOfInherited = new HashMap<>();

    /** Those that went during a restart. They are told again while their numbers rest, since a receiver may be slow to reconnect. */
    private final Map<Free, Numbered> takenBack = new LinkedHashMap<>();

    private SequencedMap<Long, Numbered> earlier = new LinkedHashMap<>();
    private SequencedMap<Long, Numbered> inRound = new LinkedHashMap<>();
    private final List<Numbered> displaced = new ArrayList<>();
    private int used;
    private boolean hasBegun;

    TrackNumbers(int limit, StateFile state) {
        this.limit = limit;
        this.state = state;
    }

    void beginRound(long nowMs) {
        if (!hasBegun) {
            hasBegun = true;
            state.read(Saved.class)
                    .filter(saved -> !hasRested(saved.timeMs, nowMs))
                    .ifPresent(saved -> {
                        saved.held.forEach(each -> inherited.put(each.id, each));
                        saved.last.forEach(each -> lastOfInherited.put(each.id, each));
                        free.addAll(saved.free);
                        used = inherited.size() + free.size();
                    });
        }
        displaced.clear();
    }

    /** Once a round for each track. Empty if no number is left. A track in distress then takes that of one whose turn is to come. */
    Optional<Numbered> number(Track track, long nowMs) {
        Numbered before = earlier.remove(track.id);
        Held held = inherited.remove(track.id);
        Optional<Integer> number = before != null
                ? Optional.of(before.number)
                : held != null
                        ? Optional.of(held.number)
                        : unused(nowMs).or(() -> track.inDistress ? seize() : Optional.empty());
        Optional<Numbered> numbered = number.map(each -> new Numbered(each, track, before == null && held == null));
        numbered.ifPresent(each -> inRound.put(track.id, each));
        return numbered;
    }

    /** Those whose numbers have gone to tracks in distress in this round. */
    List<Numbered> displaced() {
        return displaced;
    }

    private Optional<Integer> unused(long nowMs) {
        if (!free.isEmpty() && hasRested(free.element().sinceMs, nowMs)) {
            return Optional.of(takeFree());
        }
        return used < limit ? Optional.of(used++) : Optional.empty();
    }

    private Optional<Integer> seize() {
        if (!free.isEmpty()) {
            return Optional.of(takeFree());
        }
        if (earlier.isEmpty()) {
            return inherited.values().stream().findAny().map(held -> {
                giveUp(held).ifPresent(displaced::add);
                return held.number;
            });
        }
        displaced.add(earlier.pollLastEntry().getValue());
        return Optional.of(displaced.getLast().number);
    }

    private int takeFree() {
        takenBack.remove(free.element());
        return free.remove().number;
    }

    private Optional<Numbered> giveUp(Held held) {
        inherited.remove(held.id);
        return Optional.ofNullable(lastOfInherited.get(held.id)).map(last -> last.under(held.number));
    }

    private static boolean hasRested(long sinceMs, long nowMs) {
        return Math.abs(nowMs - sinceMs) >= RESTS_MS;
    }

    /** Saves the numbers, and returns those that are gone. One of a stale shard keeps its number. */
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
        for (Held each : List.copyOf(inherited.values())) {
            if (!staleShards.contains(each.shard)) {
                var freed = new Free(each.number, nowMs);
                free.add(freed);
                giveUp(each).ifPresent(last -> takenBack.put(freed, last));
            }
        }
        takenBack.keySet().removeIf(freed -> hasRested(freed.sinceMs, nowMs));
        gone.addAll(takenBack.values());
        lastOfInherited.keySet().retainAll(inherited.keySet());
        earlier = inRound;
        inRound = new LinkedHashMap<>();
        var held = new ArrayList<>(inherited.values());
        earlier.forEach((id, each) -> held.add(new Held(id, each.track.shard, each.number)));
        var last = new ArrayList<>(lastOfInherited.values());
        earlier.values().forEach(each -> last.add(Last.of(each.track)));
        var _ = state.write(new Saved(nowMs, held, List.copyOf(free), last));
        return gone;
    }
}
