package harborwatch.history;

import harborwatch.history.observations.ObservationQuery;
import harborwatch.history.observations.ObservationScan;
import harborwatch.model.Identity;
import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one question from one replica's open minutes and archive. It blocks on the disk. */
final class ShardReader {
    /** A track's own fields take as much room in an answer as this many points. */
    private static final int POINTS_PER_TRACK = 10;
    /** About half a second of reading. */
    private static final int MAX_BLOCKS = 4_000;
    /** A ship at anchor stays on the screens for this long after a report. */
    private static final int MINUTES_BEFORE_A_SPAN = 10;
    /** Enough for the next point of whatever moves. */
    private static final int MINUTES_AFTER_A_SPAN = 1;

    private static final int MAX_TRACKS_PER_IDENTITY_AND_ERA = 1_000;

    private final ShardHistory history;
    private final ShardHistory.View view;
    private final LongList merged = new LongArrayList();
    private final List<Distress> distress = new ArrayList<>();
    private final Map<Integer, LongSet> identifiedByEra = new HashMap<>();
    private int blocksRead;

    ShardReader(ShardHistory history, ShardHistory.View view) {
        this.history = history;
        this.view = view;
    }

    ByteBuffer answer(Question question) {
        return switch (question) {
            case Question.Tracks tracks -> tracks(tracks).encode();
            case Question.Area area -> area(area).encode();
            case Question.Identified identified -> identified(identified).encode();
            case Question.BackupItems _ -> new ShardBackup(history, view).list();
            case Question.BackupPart(BackupItem item, int part) -> new ShardBackup(history, view).read(item, part);
            case Question.Observations(ObservationQuery query) ->
                ObservationScan.answer(
                                history.observations, query, history.gaps().observations(), view.logTime())
                        .encode();
        };
    }

    private Answer tracks(Question.Tracks question) {
        var paths = new Paths();
        long first = Minute.of(question.from());
        long last = Math.min(Minute.of(question.to()), view.lastArchivedMinute());
        boolean seeksNewest = question.chunksEach() != Integer.MAX_VALUE && question.from() != Long.MAX_VALUE;
        boolean timeSteppedBack = history.archive.oldestMinute() <= view.lastMinuteLeft();
        for (long id : question.ids()) {
            List<Chunk> chunks = recentChunks(id);
            if (chunks.isEmpty() && seeksNewest && timeSteppedBack) {
                chunks.addAll(history.archive.lastWrittenChunksOf(id, question.chunksEach()));
            } else if (chunks.size() < question.chunksEach()) {
                chunks.addAll(history.archive.chunksOf(id, first, last, question.chunksEach() - chunks.size()));
            }
            chunks.forEach(chunk -> paths.add(within(question.from(), question.to(), chunk)));
        }
        if (question.chunksEach() == Integer.MAX_VALUE) {
            findMerged(LongOpenHashSet.toSet(Arrays.stream(question.ids())), first);
        }
        return answer(question.to(), paths);
    }

    /** Sensors are counted by the minute. */
    private static Chunk within(long from, long to, Chunk chunk) {
        return chunk.with(
                chunk.points().stream()
                        .filter(point -> point.time() >= from && point.time() <= to)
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
            merged.addAll(history.archive.mergedInto(id, firstMinute, view.lastArchivedMinute()));
        }
    }

    private Answer identified(Question.Identified question) {
        long[] keys = keysOf(question.identities());
        LongSet wanted = LongOpenHashSet.toSet(Arrays.stream(keys));
        var paths = new Paths();
        Consumer<Chunk> take = chunk -> {
            if (paths.has(chunk.id()) || paths.tracks() < question.tracks()) {
                paths.add(chunk.with(List.of(), List.of()));
            }
        };
        for (Minute minute : view.minutes().reversed()) {
            history.forEachChunk(
                    minute,
                    slot -> wanted.contains(minute.rows().identity(slot)) || minute.formerIdentities.has(slot),
                    chunk -> {
                        if (chunk.identities().longStream().anyMatch(wanted::contains)) {
                            take.accept(chunk);
                        }
                    });
        }
        for (int era : history.archive.erasNewestFirst(0, view.lastArchivedMinute())) {
            long first = (long) era * Keys.MINUTES_PER_ERA;
            long last = Math.min(first + Keys.MINUTES_PER_ERA - 1, view.lastArchivedMinute());
            for (long id : history.archive.tracksWith(keys, era, question.tracks())) {
                if (paths.tracks() >= question.tracks()) {
                    return answer(Long.MAX_VALUE, paths);
                }
                if (!paths.has(id)) {
                    history.archive.chunksOf(id, first, last, 1).forEach(take);
                }
            }
        }
        return answer(Long.MAX_VALUE, paths);
    }

    private Answer area(Question.Area question) {
        var paths = new Paths(question.from(), question.to(), question.stepMs());
        long first = Minute.of(question.from()) - MINUTES_BEFORE_A_SPAN;
        long last = Minute.of(question.to()) + MINUTES_AFTER_A_SPAN;
        long lastBefore = Math.min(Minute.of(question.from()) - 1, view.lastArchivedMinute());
        boolean hasEarlier =
                history.archive.minutes(first, lastBefore - 1).iterator().hasNext();
        LongSet placed = hasEarlier ? placedIn(lastBefore, question) : LongSet.of();
        for (long minute : history.archive.minutes(first, Math.min(last, view.lastArchivedMinute()))) {
            if (mustStopBefore(minute, question, paths)) {
                return answer(minute * Minute.LENGTH_MS - 1, paths);
            }
            for (long block : blocksFor(question, minute)) {
                blocksRead += minute >= Minute.of(question.from()) ? 1 : 0;
                history.archive
                        .block(minute, block, id -> minute >= lastBefore || !placed.contains(id))
                        .forEach(chunk -> collect(chunk, question, paths));
            }
        }
        for (Minute minute : view.minutes()) {
            if (minute.number >= first && minute.number <= last) {
                if (mustStopBefore(minute.number, question, paths)) {
                    return answer(minute.number * Minute.LENGTH_MS - 1, paths);
                }
                history.forEachChunk(minute, _ -> true, chunk -> collect(chunk, question, paths));
            }
        }
        return answer(question.to(), paths);
    }

    /** The tracks that a minute before the span places in the area. Their earlier minutes could only add to an emergency. */
    private LongSet placedIn(long minute, Question.Area question) {
        var placed = new LongOpenHashSet();
        for (long block : blocksFor(question, minute)) {
            for (Chunk chunk : history.archive.block(minute, block, _ -> true)) {
                if (!pointsInside(chunk, question).isEmpty()
                        && Distress.of(chunk).isEmpty()) {
                    placed.add(chunk.id());
                }
            }
        }
        return placed;
    }

    private LongCollection blocksFor(Question.Area question, long minute) {
        if (question.identities().isEmpty() || !history.archive.indexesIdentities(minute)) {
            return history.archive.blocksIn(minute, question.box());
        }
        LongSet ids = identifiedByEra.computeIfAbsent(
                Keys.eraOfMinute(minute),
                era -> history.archive.tracksWith(keysOf(question.identities()), era, MAX_TRACKS_PER_IDENTITY_AND_ERA));
        return history.archive.blocksOf(ids, minute);
    }

    /** An answer covers at least the span's first minute. */
    private boolean mustStopBefore(long minute, Question.Area question, Paths paths) {
        return minute > Minute.of(question.from())
                && minute <= Minute.of(question.to())
                && (blocksRead >= MAX_BLOCKS
                        || paths.points() + paths.tracks() * POINTS_PER_TRACK >= question.points());
    }

    /** A chunk with no points here can still say that its track has ended or is hidden. */
    private void collect(Chunk chunk, Question.Area question, Paths paths) {
        List<Point> inside = pointsInside(chunk, question);
        if (!inside.isEmpty()
                || paths.has(chunk.id())
                || isWanted(question, chunk.last().latE7(0), chunk.last().lonE7(0), chunk.identity())) {
            paths.add(chunk.with(inside, List.of()));
            Distress.of(chunk).ifPresent(distress::add);
        }
    }

    private static List<Point> pointsInside(Chunk chunk, Question.Area question) {
        var inside = new ArrayList<Point>();
        for (Point point : chunk.points()) {
            if (isWanted(question, point.latE6() * 10, point.lonE6() * 10, point.identity())) {
                inside.add(point);
            }
        }
        return inside;
    }

    private static boolean isWanted(Question.Area question, int latE7, int lonE7, @Nullable String identity) {
        return question.box().contains(latE7, lonE7)
                && (question.identities().isEmpty()
                        || (identity != null && question.identities().contains(identity)));
    }

    private static long[] keysOf(List<String> identities) {
        return identities.stream().mapToLong(Identity::keyOf).toArray();
    }

    private Answer answer(long coveredTo, Paths paths) {
        long oldest = Math.min(history.archive.oldestMinute(), view.lastArchivedMinute() + 1) * Minute.LENGTH_MS;
        return new Answer(
                oldest,
                history.archive.droppedBefore(view.logTime()),
                history.gaps().trails(),
                view.logTime(),
                coveredTo,
                paths.joined(),
                merged,
                distress);
    }
}
