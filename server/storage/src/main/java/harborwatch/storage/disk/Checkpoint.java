package harborwatch.storage.disk;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.log.VoteGate.LogEnd;
import java.util.List;

/**
 * A replica's state as of one entry.
 *
 * @param members the log's last membership entry up to there, in Ratis's encoding
 * @param storeWrites how many writes the store had taken; a store with fewer is not this checkpoint's
 */
public record Checkpoint(LogEnd end, byte[] members, long storeWrites, byte[] state) {
    private static final int VERSION = 1;

    /** A file's bytes, in parts, so that the state is not copied. */
    List<byte[]> encode() {
        byte[] head = new ByteWriter()
                .putByte(VERSION)
                .putLong(end.term())
                .putLong(end.index())
                .putBlob(members)
                .putLong(storeWrites)
                .putVarint(state.length)
                .toBytes();
        return List.of(head, state, DurableFiles.seal(head, state));
    }

    /** Throws {@link harborwatch.model.FormatException} for a checkpoint of another version. */
    public static Checkpoint decode(byte[] bytes) throws DamageException {
        ByteReader in =
                new ByteReader(DurableFiles.unseal(bytes, "the checkpoint")).expectVersion("checkpoint", VERSION);
        return new Checkpoint(new LogEnd(in.getLong(), in.getLong()), in.getBlob(), in.getLong(), in.getBlob());
    }
}
