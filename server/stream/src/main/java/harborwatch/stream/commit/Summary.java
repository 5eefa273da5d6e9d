package harborwatch.stream.commit;

import java.nio.ByteBuffer;

/**
 * What some commits did to one of a shard's tables, as its worker has worked it out. It goes through the log, and spares
 * the other replicas the same work. It is only a short cut: a replica that gets none applies the commits, to the same
 * effect. See journal/summaries.md.
 *
 * @param after the sequence of the commit before the first
 * @param through that of the last
 */
public record Summary(Kind kind, long after, long through, ByteBuffer changes) {
    public enum Kind {
        /** A new worker waits for the commits that it still holds. */
        TRACKS(6),
        /** Only readers of history do. A summary costs by its tracks, however long it is. */
        TRAILS(10);

        /** How many {@link Turns} one covers, as a rule. */
        final int turns;

        Kind(int turns) {
            this.turns = turns;
        }
    }
}
