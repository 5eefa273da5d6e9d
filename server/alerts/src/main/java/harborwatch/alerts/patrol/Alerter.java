package harborwatch.alerts.patrol;

import harborwatch.alerts.rules.Rule;
import org.jspecify.annotations.Nullable;

/** Is told when occurrences begin and end. */
public interface Alerter {
    /** A rule's key, the track that it is kept with, and the other of a pair or 0. */
    record Occurrence(long rule, long track, long other) {}

    void raise(Rule rule, Pose subject, @Nullable Pose other);

    /** {@code isLost} if a track has ended, so nobody knows what became of the condition. */
    default void end(Occurrence occurrence, boolean isLost) {}

    /** A track had ended before its last updates were judged. */
    default void lose(long track) {}

    /** A rule cannot judge a track, since too many others do. */
    default void crowdOut(Rule rule) {}

    /** A track has another identity. */
    default void describe(Pose subject) {}

    /** The other of a pair goes on under a new id. */
    default void replaceOther(Occurrence occurrence, Pose other) {}

    /** The other of a pair, on some shard, has the same occurrence. */
    default void cede(Occurrence occurrence, int shard) {}
}
