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
        TRACKS,
        TRAILS
    }
}
