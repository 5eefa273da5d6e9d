package harborwatch.history.observations;

import harborwatch.history.archive.Inventory;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.segment.Span;

/**
 * The header of a segment of observations.
 *
 * @param number twice the sequence of the record that began it, plus one unless it came from a backup
 * @param startedAt that record's log time, in the cluster that first saved it
 * @param writtenAt the shard's running time at its last observation, which never falls from one segment to the next
 * @param digest of its content if it came from a backup, and else 0
 */
record Segment(long number, long startedAt, long writtenAt, Span span, long bytes, long digest) {
    static final Segment NONE = new Segment(0, 0, 0, Span.EMPTY, 0, 0);

    /** A shard that has lost records uses its numbers again. */
    long id() {
        return Inventory.Item.idOf(number, startedAt, bytes, digest);
    }

    Segment grown(Span more, long moreBytes) {
        return new Segment(number, startedAt, writtenAt, span.union(more), bytes + moreBytes, digest);
    }

    Segment writtenAt(long runningMs) {
        return new Segment(number, startedAt, runningMs, span, bytes, digest);
    }

    void write(ByteWriter out) {
        span.write(out.putVarint(number).putVarint(startedAt).putSignedVarint(writtenAt));
        out.putVarint(bytes).putSignedVarint(digest);
    }

    static Segment read(ByteReader in) {
        return new Segment(
                in.getVarint(),
                in.getVarint(),
                in.getSignedVarint(),
                Span.read(in),
                in.getVarint(),
                in.getSignedVarint());
    }
}
