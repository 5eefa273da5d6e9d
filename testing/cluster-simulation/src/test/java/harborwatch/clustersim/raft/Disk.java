package harborwatch.clustersim.raft;

import harborwatch.raft.Entry;
import harborwatch.raft.LogEnd;
import harborwatch.raft.Mark;
import harborwatch.raft.Saved;
import harborwatch.raft.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one replica has made durable, and its mark, which a reboot clears. */
public final class Disk {
    /** A machine's state as of one entry. */
    public record Checkpoint(LogEnd end, List<Entry.Members> members, List<LogEnd> forks, Object state) {}

    long term;
    String incomplete = "its disk is new";
    private boolean wasIntact;

    @Nullable
    Mark mark;

    /** It has been emptied, damaged or put back, and its replica has not caught up since. */
    boolean harmed;

    private final List<Entry> entries = new ArrayList<>();
    private long firstIndex;
    private @Nullable Checkpoint checkpoint;

    public @Nullable Checkpoint checkpoint() {
        return checkpoint;
    }

    public long firstIndex() {
        return firstIndex;
    }

    public LogEnd end() {
        return entries.isEmpty() ? checkpointEnd() : entries.getLast().end();
    }

    LogEnd checkpointEnd() {
        return checkpoint == null ? LogEnd.EMPTY : checkpoint.end;
    }

    public Entry get(long index) {
        return entries.get((int) (index - firstIndex));
    }

    /** Entries that were cut count, since only committed ones are. */
    boolean holds(LogEnd entry) {
        return entry.index() < firstIndex
                || (entry.index() <= end().index() && get(entry.index()).term() == entry.term());
    }

    /** The checkpoint's membership entry, and the later ones. */
    List<Entry.Members> memberships() {
        var found = new ArrayList<>(checkpoint == null ? List.<Entry.Members>of() : checkpoint.members);
        for (Entry entry : afterCheckpoint()) {
            if (entry instanceof Entry.Members members) {
                found.add(members);
            }
        }
        return found;
    }

    private List<Entry> afterCheckpoint() {
        return entries.subList((int) (checkpointEnd().index() + 1 - firstIndex), entries.size());
    }

    Saved saved() {
        List<LogEnd> ends = afterCheckpoint().stream().map(Entry::end).toList();
        return new Saved(
                term,
                incomplete,
                wasIntact,
                checkpointEnd(),
                checkpoint == null ? List.of() : checkpoint.forks,
                firstIndex,
                ends,
                memberships());
    }

    static int steps(Write write) {
        return 2 + write.entries().size();
    }

    /** Makes the first steps of a write: its state, its truncation, and then each entry. */
    void write(Write write, int steps) {
        Write.State state = write.state();
        if (steps > 0 && state != null) {
            term = state.term();
            incomplete = state.incomplete();
            wasIntact = state.wasIntact();
        }
        if (steps > 1 && !write.entries().isEmpty()) {
            truncateFrom(write.entries().getFirst().index());
            entries.addAll(write.entries().subList(0, steps - 2));
        }
    }

    private void truncateFrom(long index) {
        entries.subList((int) (index - firstIndex), entries.size()).clear();
    }

    /** The log stays only if it agrees with the checkpoint. */
    void install(Checkpoint next) {
        if (!holds(next.end)) {
            entries.clear();
            firstIndex = next.end.index() + 1;
        }
        checkpoint = next;
    }

    void cutBefore(long index) {
        if (index > firstIndex) {
            entries.subList(0, (int) (index - firstIndex)).clear();
            firstIndex = index;
        }
    }

    /** Whether its replica has caught up since the disk was new or last harmed. */
    public boolean isSound() {
        return !harmed && incomplete.isEmpty();
    }

    public void reboot() {
        mark = null;
    }

    /** A copy that has no mark. */
    public Disk copy() {
        var copy = new Disk();
        copy.term = term;
        copy.incomplete = incomplete;
        copy.wasIntact = wasIntact;
        copy.entries.addAll(entries);
        copy.firstIndex = firstIndex;
        copy.checkpoint = checkpoint;
        return copy;
    }

    /** The disk that takes this one's place in the same machine, with the other's contents. */
    public Disk replacedBy(Disk other) {
        Disk next = other.copy();
        next.mark = mark;
        next.harmed = true;
        return next;
    }

    /** Its replica will not take it for current until an operator vouches for it. */
    public void markAsDamaged() {
        incomplete = "its log is damaged";
    }

    /** As a start does after the log was found to differ from the leader's. */
    void abandon() {
        entries.clear();
        firstIndex = 0;
        checkpoint = null;
        incomplete = "it held entries that the others went on without";
    }

    /** As a start does on finding a bad entry. */
    void loseEntriesFrom(long index) {
        truncateFrom(index);
        incomplete = "its log is damaged";
        harmed = true;
    }
}
