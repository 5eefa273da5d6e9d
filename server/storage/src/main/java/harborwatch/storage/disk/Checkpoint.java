package harborwatch.storage.disk;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.raft.Entry;
import harborwatch.raft.Eras;
import harborwatch.raft.LogEnd;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's state as of one entry.
 *
 * @param members the log's last membership entry up to there; null only before the first entry
 * @param forks the last entry before each new era, as far as that is known
 * @param storeWrites how many writes the store had taken; a store with fewer is not this checkpoint's
 */
public record Checkpoint(
        LogEnd end, Entry.@Nullable Members members, List<LogEnd> forks, long storeWrites, ByteBuffer state) {
    private static final int VERSION = 3;

    public long index() {
        return end.index();
    }

    /** Whether a replica whose log ends there loses nothing that was ever committed, if this takes its place. */
    boolean covers(LogEnd own) {
        return own.equals(LogEnd.EMPTY)
                || Eras.of(own.term()) == Eras.of(end.term())
                || forks.stream().anyMatch(fork -> Eras.covers(fork, own));
    }

    /** A file's bytes, in parts, so that the state is not copied. */
    List<ByteBuffer> encode() {
        var out = new ByteWriter().putByte(VERSION).putLong(end.term()).putLong(end.index());
        out.putVarint(members == null ? 0 : members.voters().encode().size());
        if (members != null) {
            members.voters().encode().forEach(out::putVarint);
            out.putLong(members.term()).putLong(members.index());
        }
        out.putVarint(forks.size());
        forks.forEach(fork -> out.putLong(fork.term()).putLong(fork.index()));
        ByteBuffer head = out.putLong(storeWrites).putVarint(state.remaining()).view();
        return List.of(head, state, ByteBuffer.wrap(DurableFiles.seal(head, state)));
    }

    /** Throws {@link harborwatch.model.FormatException} for a checkpoint of a later version. */
    public static Checkpoint decode(byte[] bytes) throws DamageException {
        var in = new ByteReader(DurableFiles.unseal(bytes, "the checkpoint"));
        int version = in.getVersion("checkpoint", VERSION);
        var end = new LogEnd(in.getLong(), in.getLong());
        return new Checkpoint(
                end,
                version == 1 ? membersOfRatis(in) : members(in),
                version < 3 ? List.of() : in.getList(_ -> new LogEnd(in.getLong(), in.getLong())),
                in.getLong(),
                in.take(in.getCount()));
    }

    private static Entry.@Nullable Members members(ByteReader in) {
        List<Integer> voters = in.getList(ByteReader::getVarintAsInt);
        return voters.isEmpty() ? null : new Entry.Members(in.getLong(), in.getLong(), voters);
    }

    private static Entry.@Nullable Members membersOfRatis(ByteReader in) {
        byte[] entry = in.getBlob();
        return entry.length == 0 ? null : (Entry.Members) RatisFormat.parse(ByteBuffer.wrap(entry));
    }
}
