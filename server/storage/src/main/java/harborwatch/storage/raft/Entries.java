package harborwatch.storage.raft;

import harborwatch.stream.log.LogReader;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** A running replica's entries, in memory and on disk. */
public final class Entries implements LogReader {
    private static final Duration READERS_RETURN_WITHIN = Duration.ofSeconds(30);

    private final int group;
    private final Commits commits;
    private final FileLog log;
    private volatile long readersUntilNs = System.nanoTime();

    Entries(int group, Commits commits, FileLog log) {
        this.group = group;
        this.commits = commits;
        this.log = log;
    }

    public long commitIndex() {
        return log.commitIndex();
    }

    /** The last index that this run has handed on. It starts again from the checkpoint's. */
    public long appliedIndex() {
        return commits.handedOn().index();
    }

    LogEnd end() {
        return Objects.requireNonNullElse(log.last(), commits.handedOn());
    }

    /** Whether a reader has lately been behind. It catches up sooner if the last entries stay in memory. */
    boolean hasReaders() {
        return readersUntilNs - System.nanoTime() > 0;
    }

    @Override
    public List<Entry> read(long fromIndex, int maxBytes) throws IOException {
        readersUntilNs = System.nanoTime() + READERS_RETURN_WITHIN.toNanos();
        List<Entry> entries = new ArrayList<>();
        long last = commitIndex();
        long index = Math.max(0, fromIndex);
        while (index <= last && isAmidPieces(get(index))) {
            index--;
        }
        Pieces pieces = new Pieces();
        for (long bytes = 0; index <= last && (bytes < maxBytes || entries.isEmpty()); index++) {
            LogEntryProto piece = get(index);
            Entry entry = piece.hasStateMachineLogEntry() ? pieces.add(piece) : null;
            if (entry != null && entry.index() >= fromIndex) {
                entries.add(entry);
                bytes += entry.bytes().remaining();
            }
        }
        return entries;
    }

    /** Each term begins with a membership entry, and no entry's pieces go on past that. */
    private boolean isAmidPieces(LogEntryProto entry) throws IOException {
        if (entry.hasStateMachineLogEntry()) {
            return !Pieces.isFirst(entry);
        }
        LogEntryProto before = log.entry(entry.getIndex() - 1);
        return before != null && before.getTerm() == entry.getTerm();
    }

    LogEntryProto get(long index) throws IOException {
        try {
            LogEntryProto entry = log.entry(index);
            if (entry == null) {
                throw new CutException("log " + group + " no longer holds entry " + index);
            }
            return entry;
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new IOException("log " + group + " is being reopened", e);
        }
    }
}
