package harborwatch.api.standards;

import com.google.common.collect.Iterators;
import harborwatch.model.CotEnvelope;
import harborwatch.model.TrackRows;
import harborwatch.picture.view.TrackList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one TAK client has been told, and so which events bring it up to date. */
final class CotChanges {
    /** A moored ship may not change for minutes, and must not go stale meanwhile. */
    private static final long REPEAT_AFTER_MS = CotEnvelope.STALE_AFTER_MS / 3;

    private record Told(long version, long atMs) {}

    private Long2ObjectMap<Told> told = new Long2ObjectOpenHashMap<>();

    /** The events are written as they are taken. The last is always a ping. */
    Iterator<String> eventsFor(TrackList tracks, long nowMs) {
        TrackRows rows = tracks.rows();
        Long2ObjectMap<Told> gone = told;
        told = new Long2ObjectOpenHashMap<>(rows.size());
        IntStream.Builder due = IntStream.builder();
        for (int row = 0; row < rows.size(); row++) {
            Told last = gone.remove(rows.id(row));
            if (last == null || last.version != rows.version(row) || nowMs - last.atMs >= REPEAT_AFTER_MS) {
                due.add(row);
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
        Stream<String> changes =
                due.build().mapToObj(row -> CotEvents.track(TrackProperties.of(tracks, row), rows.kind(row), nowMs));
        Stream<String> removals =
                gone.keySet().longStream().mapToObj(id -> CotEnvelope.removal(TrackRows.idText(id), nowMs));
        return Iterators.concat(
                changes.iterator(),
                removals.iterator(),
                List.of(CotEnvelope.ping(nowMs, partial)).iterator());
    }
}
