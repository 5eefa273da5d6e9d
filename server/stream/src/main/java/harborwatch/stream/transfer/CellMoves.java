package harborwatch.stream.transfer;

import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import harborwatch.model.Cells;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TrackRows;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.Transfer;
import harborwatch.stream.shard.Pending;
import harborwatch.stream.shard.ShardState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A worker's moves that are under way. A large one goes in slices, so that no record is held up for long. All of them share a
 * window of ids, which doubles with each receipt unless the links are full. They then take longer, and stand still while reports wait.
 */
public final class CellMoves {
    private static final int MAX_MOVES = 128;
    private static final int TRACKS_PER_RECORD = 2_000;
    private static final int BYTES_OF_A_TRACK = 2_000;
    /** Giving and taking tracks is work on top of the usual. */
    private static final int TRACKS_PER_MS = 5;

    private static final int CHUNK_BYTES_PER_RECORD = 200_000;
    /** About 40 KB, since links that are nearly full show it only once a move has begun. */
    private static final int LEAST_WINDOW_IDS = 4_000;

    private static final int MOST_WINDOW_IDS = 400_000;
    /** About a kilometre. */
    private static final int SLICE_LEVEL = 13;

    private final List<CellMove> moves = new ArrayList<>();
    private final TransferSender outgoing;
    private int windowIds = LEAST_WINDOW_IDS;
    private long nextReleaseAtMs = Long.MIN_VALUE;

    public CellMoves(TransferSender outgoing) {
        this.outgoing = outgoing;
    }

    public boolean isEmpty() {
        return moves.isEmpty();
    }

    public boolean wantsRecord() {
        return moves.stream().anyMatch(move -> !move.awaitsReceipt(outgoing));
    }

    /**
     * False if some of the cells are moving already, or too many others are.
     *
     * @param pendingIds those of the records that are not yet in {@code state}
     */
    public boolean start(
            CellSet cells, int receiver, ShardState state, Tables tables, List<IdSet> pendingIds, long nowMs) {
        if (moves.size() >= MAX_MOVES
                || moves.stream().anyMatch(move -> cells.ranges().stream().anyMatch(move.cells::intersects))) {
            return false;
        }
        long[] places = placesOfTracks(state.tracks(), tables, cells);
        long first = 0;
        for (int from = 0; first < CellSet.END; ) {
            long end = endOfSlice(places, from);
            int to = from;
            while (to < places.length && places[to] < end) {
                to++;
            }
            var move = new CellMove(cells.within(new Range(first, end)), receiver, to - from, state.savedIds(), nowMs);
            pendingIds.forEach(move::noteSaved);
            moves.add(move);
            first = end;
            from = to;
        }
        return true;
    }

    /** Takes the moves one step further with this record, and returns those whose cells it must release. */
    public List<CellMove> advance(Pending record, long nowMs) {
        var releasing = new ArrayList<CellMove>();
        int chunkBytes = 0;
        // Each receipt takes several of a busy worker's long steps, so doubling would take seconds.
        windowIds = record.hurriesMoves ? Math.max(windowIds, MOST_WINDOW_IDS / 2) : windowIds;
        int freeIds = freeIds(record.meetsFullLinks);
        for (Iterator<CellMove> each = moves.iterator(); each.hasNext(); ) {
            CellMove move = each.next();
            move.noteSaved(record.savedIds);
            boolean isReady = !move.awaitsReceipt(outgoing) && !record.holdsMovesBack;
            if (!isReady && move.isOverdue(outgoing, nowMs)) {
                each.remove();
            } else if (isReady && move.hasChunks(windowIds)) {
                if (freeIds > 0 && chunkBytes < CHUNK_BYTES_PER_RECORD) {
                    Transfer chunk = move.nextChunk(outgoing, Math.min(freeIds, MOST_WINDOW_IDS / 2), nowMs);
                    freeIds -= move.idsUnderWay();
                    chunkBytes += chunk.cargo().length;
                    record.transfers.add(chunk);
                }
            } else if (isReady && (move.tracks == 0 || nowMs >= nextReleaseAtMs)) {
                nextReleaseAtMs =
                        Math.max(nextReleaseAtMs, nowMs) + move.tracks / (record.meetsFullLinks ? 1 : TRACKS_PER_MS);
                releasing.add(move);
                each.remove();
            }
        }
        windowIds = moves.isEmpty() ? LEAST_WINDOW_IDS : windowIds;
        return releasing;
    }

    private int freeIds(boolean areLinksFull) {
        for (CellMove move : moves) {
            int ids = move.idsUnderWay();
            if (ids > 0 && !move.awaitsReceipt(outgoing)) {
                move.onReceipt();
                windowIds = Math.min(windowIds + ids, MOST_WINDOW_IDS);
            }
        }
        windowIds = areLinksFull ? LEAST_WINDOW_IDS : windowIds;
        return windowIds - moves.stream().mapToInt(CellMove::idsUnderWay).sum();
    }

    /** A track with many alerts or notes counts several times. */
    private static long[] placesOfTracks(TrackRows rows, Tables tables, CellSet cells) {
        return IntStream.range(0, rows.size())
                .boxed()
                .flatMapToLong(row -> {
                    long leaf = Cells.leafAt(rows.latE7(row), rows.lonE7(row));
                    return cells.contains(leaf)
                            ? LongStream.generate(() -> CellSet.placeOf(leaf))
                                    .limit(weightOf(tables.onTrack(rows.id(row))))
                            : LongStream.empty();
                })
                .sorted()
                .toArray();
    }

    private static long weightOf(List<TableRow> rows) {
        return 1 + rows.stream().mapToLong(TableRow::bytes).sum() / BYTES_OF_A_TRACK;
    }

    /** At the edge of a cell, unless that one cell has too many tracks. */
    private static long endOfSlice(long[] places, int from) {
        if (from + TRACKS_PER_RECORD >= places.length) {
            return CellSet.END;
        }
        long place = places[from + TRACKS_PER_RECORD];
        long edge = Range.of(Cells.parent(CellSet.leafAt(place), SLICE_LEVEL)).first();
        return edge > places[from] ? edge : place + 1;
    }
}
