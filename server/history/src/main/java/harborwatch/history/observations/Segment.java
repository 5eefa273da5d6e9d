package harborwatch.history.observations;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.segment.Span;

/**
 * The header of a segment of observations.
 *
 * @param number twice the sequence of the record that began it, plus one unless it came from a backup
 * @param startedAt that record's log time, in the cluster that first saved it
 * @param completeFrom no earlier segment of the shard has an observation from this time on; 0 if there never was one
 */
record Segment(long number, long startedAt, long completeFrom, Span span, long bytes) {
    void write(ByteWriter out) {
        span.write(out.putVarint(number).putVarint(startedAt).putVarint(completeFrom));
        out.putVarint(bytes);
    }

    static Segment read(ByteReader in) {
        return new Segment(in.getVarint(), in.getVarint(), in.getVarint(), Span.read(in), in.getVarint());
    }
}
