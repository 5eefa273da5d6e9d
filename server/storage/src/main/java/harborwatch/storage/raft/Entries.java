package harborwatch.storage.raft;

import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

/** A running replica's entries, in Ratis's cache and files. */
public final class Entries implements LogReader {
    private final int group;
    private final RaftServer.Division division;
    private final Consumer<Throwable> onDamage;

    Entries(int group, RaftServer.Division division, Consumer<Throwable> onDamage) {
        this.group = group;
        this.division = division;
        this.onDamage = onDamage;
    }

    public long commitIndex() {
        return log().getLastCommittedIndex();
    }

    /** The last index that this run has handed on. It starts again from the checkpoint's. */
    public long appliedIndex() {
        return division.getStateMachine().getLastAppliedTermIndex().getIndex();
    }

    LogEnd end() {
        TermIndex last = log().getLastEntryTermIndex();
        TermIndex end = last != null ? last : division.getStateMachine().getLastAppliedTermIndex();
        return new LogEnd(end.getTerm(), end.getIndex());
    }

    /** Deletes the log files that end at or before this index, which a checkpoint must cover. */
    public void cut(long index) {
        var _ = log().purge(index);
    }

    @Override
    public List<Entry> read(long fromIndex, int maxBytes) throws IOException {
        List<Entry> entries = new ArrayList<>();
        long last = commitIndex();
        long index = Math.max(0, fromIndex);
        if (index <= last) {
            index -= Pieces.before(get(index));
        }
        Pieces pieces = new Pieces();
        for (long bytes = 0; index <= last && (bytes < maxBytes || entries.isEmpty()); index++) {
            LogEntryProto piece = get(index);
            Entry entry = piece.hasStateMachineLogEntry() ? pieces.add(piece) : null;
            if (entry != null) {
                entries.add(entry);
                bytes += entry.bytes().remaining();
            }
        }
        return entries;
    }

    LogEntryProto get(long index) throws IOException {
        try {
            LogEntryProto entry = log().get(index);
            if (entry != null) {
                return entry;
            }
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new IOException("log " + group + " is being reopened", e);
        } catch (IOException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw e;
            }
            // A file that was being cut at that moment is no damage.
            if (index >= log().getStartIndex()) {
                onDamage.accept(e);
                throw e;
            }
        }
        throw new CutException("log " + group + " no longer holds entry " + index);
    }

    /** Ratis closes a log holding a lock that its cache thread may be waiting for, and then waits for that thread. */
    void stopCacheThread() {
        ((AwaitToRun) RatisField.CACHE_THREAD.get(log())).close();
    }

    /** On the log's writing thread, with a file open. */
    void beforeFlush() {
        FastChecksum.useInOpenFile(log());
    }

    private RaftLog log() {
        return division.getRaftLog();
    }
}
