package harborwatch.clustersim;

import harborwatch.stream.log.LogReader.Entry;
import harborwatch.stream.log.VoteGate.LogEnd;
import harborwatch.stream.log.VoteGate.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What one replica has fsynced. Entries are never removed from the front; a checkpoint only hides them. */
final class Disk {
    record Checkpoint(int index, byte[] state, SortedMap<byte[], byte[]> store) {}

    final List<Entry> log = new ArrayList<>();
    long term;
    int votedFor;
    boolean intact;
    /** Whether a progress mark, which a reboot clears, vouches for this disk. */
    boolean marked;

    @Nullable
    Checkpoint checkpoint;

    LogEnd end() {
        return log.isEmpty() ? LogEnd.EMPTY : new LogEnd(log.getLast().term(), log.size() - 1);
    }

    long termAt(int index) {
        return index < 0 ? 0 : log.get(index).term();
    }

    Progress progress() {
        return new Progress(term, end());
    }

    Disk copy() {
        var copy = new Disk();
        copy.log.addAll(log);
        copy.term = term;
        copy.votedFor = votedFor;
        copy.intact = intact;
        copy.checkpoint = checkpoint;
        return copy;
    }
}
