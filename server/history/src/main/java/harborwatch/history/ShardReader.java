package harborwatch.history;

import harborwatch.history.observations.ObservationQuery;
import harborwatch.history.observations.ObservationScan;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Answers one question from one replica's open minutes and store. It blocks on the disk. */
final class ShardReader {
    private final ShardHistory history;
    private final ShardHistory.View view;
    private final LongList merged = new LongArrayList();

    ShardReader(ShardHistory history, ShardHistory.View view) {
        this.history = history;
        this.view = view;
    }

    ByteBuffer answer(Question question) {
        return switch (question) {
            case Question.Tracks tracks -> tracks(tracks).encode();
            case Question.Area area -> area(area).encode();
            case Question.Identified identified -> identified(identified).encode();
            case Question.Departed departed -> departed(departed).encode();
            case Question.BackupItems _ -> new ShardBackup(history, view).list();
            case Question.BackupPart(BackupItem item, int part) -> new ShardBackup(history, view).read(item, part);
            case Question.Observations(ObservationQuery query) ->
                ObservationScan.answer(history.observations, query, history.gaps(), view.logTime())
                        .encode();
        };
    }

    private Answer tracks(Question.Tracks question) {
        var paths = new Paths();
        long first = Minute.of(question.from() - TrailSearch.LEAD_MS);
        long last = Math.min(Minute.of(question.to()), view.lastStoredMinute());
        boolean seeksNewest = question.chunksEach() < Question.Tracks.ALL_OWN && question.from() != Long.MAX_VALUE;
        // Time may also have stepped back in the cluster that a backup came from. Only a read by id looks at all of
        // those.
        long lastDisordered = Math.max(view.lastMinuteLeft(), question.from() == 0 ? view.lastRestoredMinute() : 0);
        boolean timeSteppedBack = history.stored.oldestMinute() <= lastDisordered;
        for (long id : question.ids()) {
            List<Chunk> chunks = recentChunks(id);
            if (chunks.isEmpty() && seeksNewest && timeSteppedBack) {
                chunks.addAll(history.stored.lastWrittenChunksOf(id, question.chunksEach()));
            } else if (chunks.size() < question.chunksEach()) {
                List<Chunk> recent = List.copyOf(chunks);
                history.stored.chunksOf(id, first, last, question.chunksEach() - chunks.size()).stream()
                        .filter(stored -> recent.stream().noneMatch(stored::isCopyOf))
                        .forEach(chunks::add);
            }
            chunks.forEach(chunk -> paths.add(within(question.from(), question.to(), chunk)));
        }
        if (question.chunksEach() == Integer.MAX_VALUE) {
            findMerged(LongOpenHashSet.toSet(Arrays.stream(question.ids())), Minute.of(question.from()));
        }
        return answer(question.to(), paths);
    }

    /** Sensors are counted by the minute. */
    static Chunk within(long from, long to, Chunk chunk) {
        return chunk.with(
                chunk.spaced().points().stream()
                        .filter(point -> point.time() >= from - TrailSearch.LEAD_MS && point.time() <= to)
                        .toList(),
                chunk.sensors().stream()
                        .filter(each ->
                                each.last() >= from && Minute.of(chunk.last().time(0)) <= Minute.of(to))
                        .toList());
    }

    private List<Chunk> recentChunks(long id) {
        var chunks = new ArrayList<Chunk>();
        for (Minute minute : view.minutes()) {
            synchronized (history.lock) {
                int slot = minute.slotOf(id);
                if (slot != TrackTable.ABSENT) {
                    chunks.add(minute.chunk(slot));
                }
            }
        }
        return chunks;
    }

    private void findMerged(LongSet survivors, long firstMinute) {
        for (Minute minute : view.minutes()) {
            synchronized (history.lock) {
                TrackRows rows = minute.rows();
                for (int row = 0; row < rows.size(); row++) {
                    if (rows.status(row) == Status.MERGED && survivors.contains(rows.mergedInto(row))) {
                        merged.add(rows.id(row));
                    }
                }
            }
        }
        for (long id : survivors) {
            merged.addAll(history.stored.mergedInto(id, firstMinute, view.lastStoredMinute()));
        }
    }

    private Answer identified(Question.Identified question) {
        long[] keys = keysOf(question.identities());
        LongSet wanted = LongOpenHashSet.toSet(Arrays.stream(keys));
        var paths = new Paths();
        Consumer<Chunk> take = chunk -> {
            if (chunk.wasShown() && (paths.has(chunk.id()) || paths.tracks() < question.tracks())) {
                paths.add(chunk.with(List.of(), List.of()));
            }
        };
        for (Minute minute : view.minutes().reversed()) {
            view.forEachChunk(
                    minute,
                    slot -> wanted.contains(minute.rows().identity(slot)) || minute.formerIdentities.has(slot),
                    chunk -> {
                        if (chunk.identities().longStream().anyMatch(wanted::contains)) {
                            take.accept(chunk);
                        }
                    });
        }
        for (int era : history.stored.erasNewestFirst(0, view.lastStoredMinute())) {
            long first = (long) era * Keys.MINUTES_PER_ERA;
            long last = Math.min(first + Keys.MINUTES_PER_ERA - 1, view.lastStoredMinute());
            for (long id : history.stored.tracksWith(keys, era, question.tracks())) {
                if (paths.tracks() >= question.tracks()) {
                    return answer(Long.MAX_VALUE, paths);
                }
                if (!paths.has(id)) {
                    history.stored.chunksOf(id, first, last, 1).forEach(take);
                }
            }
        }
        return answer(Long.MAX_VALUE, paths);
    }

    /** It is covered back to a time, and not up to one. */
    private Answer departed(Question.Departed question) {
        var scan = new DepartureScan(history, view, question);
        long searchedFrom = scan.run();
        var paths = new Paths();
        for (StoredMinutes.Departure each : scan.best()) {
            List<Chunk> recent = recentChunks(each.track());
            long eraBegins = (long) Keys.eraOfMinute(each.minute()) * Keys.MINUTES_PER_ERA;
            (recent.isEmpty() ? history.stored.chunksOf(each.track(), eraBegins, each.minute(), 1) : recent)
                    .stream().filter(Chunk::wasShown).forEach(chunk -> paths.add(chunk.with(List.of(), List.of())));
        }
        return answer(searchedFrom, paths);
    }

    private Answer area(Question.Area question) {
        var scan = new AreaScan(history.stored, history.origin(), view, question);
        boolean mayBeRestored = view.lastRestoredMinute() >= Minute.of(AreaScan.earliestFor(question.from()));
        return answer(scan.run(), scan.paths, scan.presences, mayBeRestored ? history.newestUndatedTime() : 0);
    }

    static long[] keysOf(List<String> identities) {
        return identities.stream().mapToLong(Identity::keyOf).toArray();
    }

    private Answer answer(long coveredTo, Paths paths) {
        return answer(coveredTo, paths, Map.of(), 0);
    }

    private Answer answer(long coveredTo, Paths paths, Map<Long, Presence> presences, long newestRestored) {
        long oldest = Math.min(history.stored.oldestMinute(), view.lastStoredMinute() + 1) * Minute.LENGTH_MS;
        return new Answer(
                oldest,
                history.stored.droppedBefore(view.logTime()),
                history.gaps(),
                view.logTime(),
                coveredTo,
                paths.joined(),
                merged,
                presences,
                newestRestored);
    }
}
