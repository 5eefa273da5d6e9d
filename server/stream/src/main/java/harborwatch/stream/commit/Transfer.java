package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/**
 * One entry of an outbox: part of the sender's commit, and resent until the receiver has committed it.
 *
 * @param number rises for each pair of shards, with gaps. It follows the record's sequence, so a rewound log reuses none.
 * @param cargo an encoded {@link Cargo}, which standbys store without reading
 */
public record Transfer(int toShard, long number, byte[] cargo) {
    public void write(ByteWriter out) {
        out.putVarint(toShard).putVarint(number).putBlob(cargo);
    }

    public static Transfer read(ByteReader in) {
        return new Transfer(in.getVarintAsInt(), in.getVarint(), in.getBlob());
    }
}
