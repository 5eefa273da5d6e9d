package harborwatch.api.standards;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import harborwatch.model.Condition;
import harborwatch.model.CotEnvelope;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one TAK client has been told, and so which events bring it up to date. */
final class CotChanges {
    /** A moored ship may not change for minutes, and must not go stale meanwhile. */
    private static final long REPEAT_AFTER_MS = CotEnvelope.STALE_AFTER_MS / 3;

    private record Told(long version, long atMs) {}

    private record Casualty(TrackProperties track, Kind kind) {}

    /** As each was last seen. */
    private final Map<Long, Casualty> casualties = new LinkedHashMap<>();

    private Long2ObjectMap<Told> told = new Long2ObjectOpenHashMap<>();

    /** Those that the client shows from an earlier connection, and that this one has not seen. */
    private final Set<Long> inherited;

    CotChanges(Set<Long> inherited) {
        this.inherited = new HashSet<>(inherited);
    }

    boolean hasCasualties() {
        return !casualties.isEmpty() || !inherited.isEmpty();
    }

    /**
     * The events are written as they are taken. The last is always a ping.
     *
     * @param mayBeInDistress says of a track that has ended, or left the client's box, whether its alarm goes on
     */
    Iterator<String> eventsFor(TrackList tracks, LongPredicate mayBeInDistress, long nowMs) {
        TrackRows rows = tracks.rows();
        Long2ObjectMap<Told> gone = told;
        told = new Long2ObjectOpenHashMap<>(rows.size());
        IntStream.Builder due = IntStream.builder();
        var alarms = new ArrayList<String>();
        for (int row = 0; row < rows.size(); row++) {
            Told last = gone.remove(rows.id(row));
            if (last == null || last.version != rows.version(row) || nowMs - last.atMs >= REPEAT_AFTER_MS) {
                due.add(row);
                boolean isInherited = !inherited.isEmpty() && inherited.remove(rows.id(row));
                if (Condition.emergency(rows.condition(row)) != Emergency.NONE) {
                    casualties.put(rows.id(row), new Casualty(TrackProperties.of(tracks, row), rows.kind(row)));
                } else if (isInherited || (hasCasualties() && casualties.remove(rows.id(row)) != null)) {
                    alarms.add(CotEnvelope.cancellation(TrackRows.idText(rows.id(row)), nowMs));
                }
                last = new Told(rows.version(row), nowMs);
            }
            told.put(rows.id(row), last);
        }
        boolean partial = !tracks.missingShards().isEmpty();
        if (partial) {
            // These may only be out of sight. They go stale by themselves, and are judged when all shards are back.
            gone.values().removeIf(last -> nowMs - last.atMs > 10 * CotEnvelope.STALE_AFTER_MS);
            told.putAll(gone);
            gone.clear();
        }
        ImmutableMap.copyOf(Maps.filterKeys(casualties, id -> !told.containsKey((long) id)))
                .forEach((id, unseen) -> {
                    if (mayBeInDistress.test(id)) {
                        alarms.add(CotEvents.emergency(unseen.track, unseen.kind, nowMs));
                    } else {
                        casualties.remove(id);
                        alarms.add(CotEnvelope.cancellation(TrackRows.idText(id), nowMs));
                    }
                });
        for (long id : List.copyOf(inherited)) {
            if (!partial && !mayBeInDistress.test(id)) {
                inherited.remove(id);
                alarms.add(CotEnvelope.cancellation(TrackRows.idText(id), nowMs));
            }
        }
        Stream<String> changes = due.build().mapToObj(row -> eventsOf(tracks, row, nowMs));
        Stream<String> removals =
                gone.keySet().longStream().mapToObj(id -> CotEnvelope.removal(TrackRows.idText(id), nowMs));
        return Iterators.concat(
                changes.iterator(),
                alarms.iterator(),
                removals.iterator(),
                List.of(CotEnvelope.ping(nowMs, partial)).iterator());
    }

    private static String eventsOf(TrackList tracks, int row, long nowMs) {
        TrackProperties track = TrackProperties.of(tracks, row);
        Kind kind = tracks.rows().kind(row);
        String event = CotEvents.track(track, kind, nowMs);
        return track.emergency() == null ? event : event + CotEvents.emergency(track, kind, nowMs);
    }
}
