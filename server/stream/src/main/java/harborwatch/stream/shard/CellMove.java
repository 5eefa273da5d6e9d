package harborwatch.stream.shard;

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
final class CellMove {
    private static final int IDS_PER_CHUNK = 200_000;
    private static final long GIVE_UP_AFTER_MS = 10_000;

    final CellSet cells;
    final int receiver;
    /** When the move began. */
    final int tracks;

    private final IdSet committedIds;
    private final Deque<Group> groupsToSend;
    private final IdSet newestIds = new IdSet();
    private long progressAtMs;
    private long lastChunk;

    CellMove(CellSet cells, int receiver, int tracks, IdSet committedIds, long nowMs) {
        this.cells = cells;
        this.receiver = receiver;
        this.tracks = tracks;
        this.committedIds = committedIds;
        progressAtMs = nowMs;
        groupsToSend = new ArrayDeque<>(committedIds.groupsIn(this::touches));
    }

    /** To be called with the ids of every record that was not committed when the move began. */
    void noteSaved(IdSet ids) {
        ids.groupsIn(this::touches).forEach(group -> newestIds.addGroup(ids, group));
    }

    boolean isOverdue(long nowMs) {
        return nowMs - progressAtMs > GIVE_UP_AFTER_MS;
    }

    boolean awaitsReceipt(TransferSender outgoing) {
        return outgoing.delivered().get(receiver) < lastChunk;
    }

    /** There is always one chunk, even if empty: its receipt shows that the receiver is alive. */
    boolean hasChunks() {
        return lastChunk == 0 || !groupsToSend.isEmpty();
    }

    Transfer nextChunk(TransferSender outgoing, long nowMs) {
        var chunk = new IdSet();
        int ids = 0;
        while (!groupsToSend.isEmpty() && ids < IDS_PER_CHUNK) {
            ids += chunk.addGroup(committedIds, groupsToSend.remove());
        }
        Transfer transfer = outgoing.compose(receiver, new Cargo.Ids(chunk));
        lastChunk = transfer.number();
        progressAtMs = nowMs;
        return transfer;
    }

    Transfer release(TransferSender outgoing, long logTime, List<TableRow> rows, ShardCounters causes) {
        newestIds.addExpired(committedIds);
        return outgoing.compose(receiver, new Cargo.Cell(cells, newestIds, logTime, rows, causes));
    }

    private boolean touches(long baseCell) {
        return cells.intersects(Range.of(baseCell));
    }
}
