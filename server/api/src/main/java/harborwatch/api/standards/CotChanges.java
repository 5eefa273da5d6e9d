package harborwatch.api.standards;

import com.google.common.collect.Iterators;
import harborwatch.model.Condition;
import harborwatch.model.CotEnvelope;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one TAK client has been told, and so which events bring it up to date. */
final class CotChanges {
    /** A moored ship may not change for minutes, and must not go stale meanwhile. */
    private static final long REPEAT_AFTER_MS = CotEnvelope.STALE_AFTER_MS / 3;

    private record Told(long version, long atMs, boolean inDistress) {}

    private Long2ObjectMap<Told> told = new Long2ObjectOpenHashMap<>();

    /** The events are written as they are taken. The last is always a ping. */
    Iterator<String> eventsFor(TrackList tracks, long nowMs) {
        TrackRows rows = tracks.rows();
        Long2ObjectMap<Told> gone = told;
        told = new Long2ObjectOpenHashMap<>(rows.size());
        IntStream.Builder due = IntStream.builder();
        var cancelled = new LongArrayList();
        for (int row = 0; row < rows.size(); row++) {
            Told last = gone.remove(rows.id(row));
            if (last == null || last.version != rows.version(row) || nowMs - last.atMs >= REPEAT_AFTER_MS) {
                due.add(row);
                boolean inDistress = Condition.emergency(rows.condition(row)) != Emergency.NONE;
                if (last != null && last.inDistress && !inDistress) {
                    cancelled.add(rows.id(row));
                }
                last = new Told(rows.version(row), nowMs, inDistress);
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
        gone.long2ObjectEntrySet().stream()
                .filter(last -> last.getValue().inDistress)
                .forEach(last -> cancelled.add(last.getLongKey()));
        Stream<String> changes = due.build().mapToObj(row -> eventsOf(tracks, row, nowMs));
        Stream<String> cancellations =
                cancelled.longStream().mapToObj(id -> CotEnvelope.cancellation(TrackRows.idText(id), nowMs));
        Stream<String> removals =
                gone.keySet().longStream().mapToObj(id -> CotEnvelope.removal(TrackRows.idText(id), nowMs));
        return Iterators.concat(
                changes.iterator(),
                cancellations.iterator(),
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
