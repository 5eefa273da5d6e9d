package harborwatch.picture.updates;

import harborwatch.picture.follow.CommitReader;
import harborwatch.picture.follow.Feeds;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.commit.LogPosition;
import java.util.function.Consumer;

/**
 * Finds where a shard joins a stream that began while it was silent: after the records that were cut before then, since other
 * clients may have seen those. The exception is a record that is known to have waited out the silence uncommitted. See
 * journal/joining-a-stream.md.
 */
final class Joining {
    final Cursor.Join join;

    private final Feeds feeds;
    private final CommitReader scout;

    Joining(Feeds feeds, int shard, LogPosition after, Cursor.Join join) {
        this.feeds = feeds;
        this.join = join;
        scout = new CommitReader(feeds, shard, after);
    }

    /** Gives each place up to which the log is no part of the stream. Returns true once all the rest is. */
    boolean poll(Consumer<LogPosition> passOver) {
        for (Commit commit = scout.peek(); commit != null; commit = scout.peek()) {
            if (!precedesStream(commit)) {
                if (mayFollowUnheardLeader(commit)) {
                    passOver.accept(scout.position());
                }
                return true;
            }
            scout.take(commit);
            if (commit.epoch() != join.heardEpoch()) {
                passOver.accept(commit.position());
            }
        }
        return false;
    }

    /** What follows an outage is new, even if the clocks have gone back. */
    private boolean precedesStream(Commit commit) {
        return commit.logTime() < join.time()
                && commit.position().sequence() == commit.previous() + 1
                && feeds.loop().context().wallTimeMs().getAsLong() >= join.time();
    }

    /**
     * A leader can commit what it inherits, and then stop before it has a record of its own. If it leads on, its first says when it
     * was elected. If not, it has used a term, and an index.
     */
    private boolean mayFollowUnheardLeader(Commit first) {
        boolean ledOn = first.epoch() > join.heardEpoch() && first.electedAt() < join.time();
        return ledOn
                || (first.epoch() > join.heardEpoch() + 1
                        && first.position().index() > scout.position().index() + 2);
    }
}
