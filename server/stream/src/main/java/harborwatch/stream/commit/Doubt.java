package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A shard's note that it has lost records, or may have. Every record repeats it until the shard has made sure of its tracks and
 * cells, so that a change of worker does not end the wait.
 *
 * @param sequence of the last commit before the loss
 * @param logTime of the same commit
 * @param isProven another shard remembers something of the lost records
 * @param inFlight by sender, the last transfer that the lost records may have taken. Null until all have been asked.
 */
public record Doubt(
        long sequence,
        long logTime,
        boolean isProven,
        @Nullable ShardCounters inFlight) {
    void write(ByteWriter out) {
        out.putVarint(sequence).putLong(logTime).putByte(isProven ? 1 : 0).putByte(inFlight == null ? 0 : 1);
        if (inFlight != null) {
            inFlight.write(out);
        }
    }

    public static Doubt read(ByteReader in) {
        return new Doubt(
                in.getVarint(), in.getLong(), in.getByte() != 0, in.getByte() == 0 ? null : ShardCounters.read(in));
    }
}
