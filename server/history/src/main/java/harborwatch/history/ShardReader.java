package harborwatch.history;

import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import harborwatch.model.TrackTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/** Answers one question from one replica's open minutes and archive. It blocks on the disk. */
final class ShardReader {
    /** A track's own fields take as much room in an answer as this many points. */
    private static final int POINTS_PER_TRACK = 10;
    /** About half a second of reading. */
    private static final int MAX_BLOCKS = 4_000;

    private final ShardHistory history;
    private final ShardHistory.View view;
    private final LongList merged = new LongArrayList();
    private final List<Contribution> sensors = new ArrayList<>();
    private int blocksRead;

    ShardReader(ShardHistory history, ShardHistory.View view) {
        this.history = history;
        this.view = view;
    }

    Answer answer(Question question) {
        return switch (question) {
            case Question.Tracks tracks -> tracks(tracks);
            case Question.Area area -> area(area);
        };
    }

    private Answer tracks(Question.Tracks question) {
        var paths = new Paths(1);
        long first = Minute.of(question.from());
        long last = Math.min(Minute.of(question.to()), view.lastArchivedMinute());
        for (long id : question.ids()) {
            List<Chunk> chunks = recentChunks(id);
            if (chunks.size() < question.chunksEach()) {
                chunks.addAll(history.archive.chunksOf(id, first, last, question.chunksEach() - chunks.size()));
            }
            for (Chunk chunk : chunks) {
                paths.add(
                        chunk,
                        chunk.points().stream()
                                .filter(point -> point.time() >= question.from() && point.time() <= question.to())
                                .toList());
            }
            merged.addAll(history.archive.mergedInto(id, first, view.lastArchivedMinute()));
        }
        return answer(question.to(), paths);
    }

    /** Also notes the track's sensors, and what was merged into it. */
    private List<Chunk> recentChunks(long id) {
        var chunks = new ArrayList<Chunk>();
        for (Minute minute : view.minutes()) {
            synchronized (history.lock) {
                int slot = minute.slotOf(id);
                if (slot != TrackTable.ABSENT) {
                    chunks.add(minute.chunk(slot));
                    sensors.addAll(minute.contributors.of(slot));
                }
                TrackRows rows = minute.rows();
                for (int row = 0; row < rows.size(); row++) {
                    if (rows.mergedInto(row) == id && rows.status(row) == Status.MERGED) {
                        merged.add(rows.id(row));
                    }
                }
            }
        }
        return chunks;
    }

    private Answer area(Question.Area question) {
        var paths = new Paths(question.stepMs());
        long first = Minute.of(question.from());
        long last = Minute.of(question.to());
        for (long minute : history.archive.minutes(first, Math.min(last, view.lastArchivedMinute()))) {
            if (isFull(paths, question)) {
                return answer(minute * Minute.LENGTH_MS - 1, paths);
            }
            for (long block : history.archive.blocksIn(minute, question.box())) {
                blocksRead++;
                history.archive.block(minute, block, id -> true).forEach(chunk -> collect(chunk, question, paths));
            }
        }
        for (Minute minute : view.minutes()) {
            if (minute.number >= first && minute.number <= last) {
                if (isFull(paths, question)) {
                    return answer(minute.number * Minute.LENGTH_MS - 1, paths);
                }
                collect(minute, question, paths);
            }
        }
        return answer(question.to(), paths);
    }

    private boolean isFull(Paths paths, Question.Area question) {
        return blocksRead >= MAX_BLOCKS || paths.points() + paths.tracks() * POINTS_PER_TRACK >= question.points();
    }

    private void collect(Minute minute, Question.Area question, Paths paths) {
        for (int slot = 0; ; slot++) {
            Chunk chunk;
            synchronized (history.lock) {
                if (slot == minute.rows().size()) {
                    return;
                }
                chunk = minute.chunk(slot);
            }
            collect(chunk, question, paths);
        }
    }

    private static void collect(Chunk chunk, Question.Area question, Paths paths) {
        var inside = new ArrayList<Point>();
        for (Point point : chunk.points()) {
            if (point.time() >= question.from()
                    && point.time() <= question.to()
                    && question.box().contains(point.latE6() * 10, point.lonE6() * 10)) {
                inside.add(point);
            }
        }
        if (!inside.isEmpty() || paths.has(chunk.id())) {
            paths.add(chunk, inside);
        }
    }

    private Answer answer(long coveredTo, Paths paths) {
        long oldest = Math.min(history.archive.oldestMinute(), view.lastArchivedMinute() + 1) * Minute.LENGTH_MS;
        return new Answer(oldest, view.logTime(), coveredTo, paths.joined(), merged, sensors);
    }
}
