package harborwatch.stream.shard;

import harborwatch.model.Cells;
import harborwatch.stream.commit.Cargo;
import harborwatch.stream.commit.IdSet;
import harborwatch.stream.commit.IdSet.Group;
import harborwatch.stream.commit.Transfer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The preparation for giving a cell away. The saved ids go ahead in chunks while the cell is still served, so the
 * release carries only those saved since. None of this needs to survive the worker: an id that reaches a shard
 * which never gets the cell is still a saved id.
 */
final class CellMove {
    private static final int WORDS_PER_CHUNK = 50_000;
    private static final long GIVE_UP_AFTER_MS = 10_000;

    final long cell;
    final int receiver;

    private final long baseCell;
    private final long startedAtMs;
    private final IdSet committedIds;
    private final Deque<Group> groupsToSend;
    private final IdSet newestIds = new IdSet();
    private long lastChunk;

    CellMove(long cell, int receiver, ShardState state, long nowMs) {
        this.cell = cell;
        this.receiver = receiver;
        baseCell = Cells.parent(cell, state.ownership.baseLevel());
        startedAtMs = nowMs;
        committedIds = state.savedIds;
        groupsToSend = new ArrayDeque<>(committedIds.groupsIn(baseCell));
    }

    /** To be called with the ids of every record that was not committed when the move began. */
    void noteSaved(IdSet ids) {
        ids.groupsIn(baseCell).forEach(group -> newestIds.addGroup(ids, group));
    }

    boolean isOverdue(long nowMs) {
        return nowMs - startedAtMs > GIVE_UP_AFTER_MS;
    }

    boolean awaitsReceipt(TransferSender outgoing) {
        return outgoing.delivered().get(receiver) < lastChunk;
    }

    /** There is always one chunk, even if empty: its receipt shows that the receiver is alive. */
    boolean hasChunks() {
        return lastChunk == 0 || !groupsToSend.isEmpty();
    }

    Transfer nextChunk(TransferSender outgoing) {
        var chunk = new IdSet();
        int words = 0;
        while (!groupsToSend.isEmpty() && words < WORDS_PER_CHUNK) {
            words += chunk.addGroup(committedIds, groupsToSend.remove());
        }
        Transfer transfer = outgoing.compose(receiver, new Cargo.Ids(chunk));
        lastChunk = transfer.number();
        return transfer;
    }

    Transfer release(TransferSender outgoing, long logTime) {
        newestIds.addExpired(committedIds);
        return outgoing.compose(receiver, new Cargo.Cell(cell, newestIds, logTime));
    }
}
