package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/** A track that a record takes over from another shard, whose log has its earlier versions. */
public record Arrival(int fromShard, long track) {
    void write(ByteWriter out) {
        out.putVarint(fromShard).putLong(track);
    }

    static Arrival read(ByteReader in) {
        return new Arrival(in.getVarintAsInt(), in.getLong());
    }
}
