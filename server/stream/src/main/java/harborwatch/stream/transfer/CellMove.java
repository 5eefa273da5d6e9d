package harborwatch.stream.transfer;

import harborwatch.model.CellSet;
import harborwatch.model.CellSet.Range;
import harborwatch.model.TableRow;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.IdSet.Group;
import harborwatch.stream.commit.ShardCounters;
import harborwatch.stream.commit.Transfer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The preparation for giving cells away. The saved ids go ahead in chunks while the cells are still served, so the
 * release carries only those saved since. None of this needs to survive the worker: an id that reaches a shard
 * which never gets the cell is still a saved id.
 */
public final class CellMove {
    /** Ids that are saved meanwhile go ahead too, but a busy cell may never let them run out. */
    private static final int MOST_PASSES = 3;

    private static final long GIVE_UP_AFTER_MS = 10_000;
    /** The newest ids pile up meanwhile. */
    private static final long LONGEST_HOLD_MS = 60_000;

    public final CellSet cells;
    public final int receiver;
    /** When the move began. */
    final int tracks;

    private final IdSet committedIds;
    private final Deque<Group> groupsToSend;
    private IdSet idsToSend;
    private IdSet newestIds = new IdSet();
    private int newestCount;
    private int passes = 1;
    private int chunkIds;
    private long progressAtMs;
    private long lastChunk;

    CellMove(CellSet cells, int receiver, int tracks, IdSet committedIds, long nowMs) {
        this.cells = cells;
        this.receiver = receiver;
        this.tracks = tracks;
        this.committedIds = committedIds;
        idsToSend = committedIds;
        progressAtMs = nowMs;
        groupsToSend = new ArrayDeque<>(committedIds.groupsIn(this::touches));
    }

    /** To be called with the ids of every record that was not committed when the move began. */
    void noteSaved(IdSet ids) {
        ids.groupsIn(this::touches).forEach(group -> newestCount += newestIds.addGroup(ids, group));
    }

    boolean isOverdue(TransferSender outgoing, long nowMs) {
        return nowMs - progressAtMs > (awaitsReceipt(outgoing) ? GIVE_UP_AFTER_MS : LONGEST_HOLD_MS);
    }

    boolean awaitsReceipt(TransferSender outgoing) {
        return outgoing.delivered().get(receiver) < lastChunk;
    }

    /** In the last chunk, until {@link #onReceipt}. */
    int idsUnderWay() {
        return chunkIds;
    }

    void onReceipt() {
        chunkIds = 0;
    }

    /**
     * There is always one chunk, even if empty: its receipt shows that the receiver is alive.
     *
     * @param idsInRelease how many the release may carry
     */
    boolean hasChunks(int idsInRelease) {
        return lastChunk == 0 || !groupsToSend.isEmpty() || (newestCount > idsInRelease && passes < MOST_PASSES);
    }

    Transfer nextChunk(TransferSender outgoing, int enoughIds, long nowMs) {
        if (groupsToSend.isEmpty() && lastChunk != 0) {
            idsToSend = newestIds;
            groupsToSend.addAll(idsToSend.groupsIn(this::touches));
            newestIds = new IdSet();
            newestCount = 0;
            passes++;
        }
        var chunk = new IdSet();
        while (!groupsToSend.isEmpty() && chunkIds < enoughIds) {
            chunkIds += chunk.addGroup(idsToSend, groupsToSend.remove());
        }
        Transfer transfer = outgoing.compose(receiver, new Cargo.Ids(chunk));
        lastChunk = transfer.number();
        progressAtMs = nowMs;
        return transfer;
    }

    public Transfer release(TransferSender outgoing, long logTime, List<TableRow> rows, ShardCounters causes) {
        newestIds.addExpired(committedIds);
        return outgoing.compose(receiver, new Cargo.Cell(cells, newestIds, logTime, rows, causes));
    }

    private boolean touches(long baseCell) {
        return cells.intersects(Range.of(baseCell));
    }
}
