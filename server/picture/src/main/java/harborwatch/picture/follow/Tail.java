package harborwatch.picture.follow;

import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import harborwatch.stream.commit.ShardCounters;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The newest commits of one shard that this node knows, without gaps. */
public final class Tail {
    // Older commits are read back from the log, which costs less than a collector copying them.
    private static final long KEPT_MS = 1_500;
    private static final int MAX_COMMITS = 256;

    private final List<Commit> commits = new ArrayList<>();

    /** The newest commit's, or 0. */
    public long sequence() {
        return commits.isEmpty() ? 0 : commits.getLast().position().sequence();
    }

    /** The newest commit's, or 0. */
    public long logTime() {
        return commits.isEmpty() ? 0 : commits.getLast().logTime();
    }

    public ShardCounters dependencies() {
        return commits.isEmpty() ? ShardCounters.ZERO : commits.getLast().dependencies();
    }

    public @Nullable Commit at(long sequence) {
        long behind = sequence() - sequence;
        return behind < 0 || behind >= commits.size() ? null : commits.get(commits.size() - 1 - (int) behind);
    }

    /** That commit and those after it, until they have so many bytes. None unless it is here. */
    List<Commit> from(long sequence, int enoughBytes) {
        var found = new ArrayList<Commit>();
        int bytes = 0;
        for (Commit commit; bytes < enoughBytes && (commit = at(sequence + found.size())) != null; ) {
            found.add(commit);
            bytes += commit.entry().remaining();
        }
        return found;
    }

    /** True if that commit exists, but must be read from a log. */
    public boolean hasDropped(long sequence) {
        return sequence <= sequence() - commits.size();
    }

    /** Only for a tail that is not empty. */
    LogPosition oldest() {
        return commits.getFirst().position();
    }

    /** Returns false for a commit that is not news. After a gap the tail starts again. */
    boolean add(Commit commit) {
        long ahead = commit.position().sequence() - sequence();
        if (ahead <= 0) {
            return false;
        }
        if (ahead > 1) {
            commits.clear();
        }
        commits.add(commit);
        while (commits.size() > MAX_COMMITS
                || Math.abs(commit.logTime() - commits.getFirst().logTime()) > KEPT_MS) {
            commits.removeFirst();
        }
        return true;
    }
}
