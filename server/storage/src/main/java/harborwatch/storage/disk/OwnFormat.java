package harborwatch.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harborwatch.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The format of log files since 0.6.0. Each entry is a head and a payload, big-endian:
 *
 * <pre>
 *  0  kind, 'D' or 'M'     21  tag                                  37  CRC-32C of the payload
 *  1  payload's length     29  the first index not yet fsynced      41  CRC-32C of the head so far
 *  5  term                     when this was written                45  payload: a machine's bytes,
 * 13  index                                                             or four for each voter
 * </pre>
 *
 * The head has a checksum of its own, so that the entries behind a damaged one can still tell it from a torn write.
 */
final class OwnFormat implements EntryFormat {
    static final byte[] NAME = "HarborL1".getBytes(US_ASCII);
    static final OwnFormat INSTANCE = new OwnFormat();

    private static final byte DATA = 'D';
    private static final byte MEMBERS = 'M';
    private static final int LENGTH = 1;
    private static final int TERM = 5;
    private static final int INDEX = 13;
    private static final int TAG = 21;
    private static final int FIRST_UNSYNCED = 29;
    private static final int PAYLOAD_CHECKSUM = 37;
    private static final int HEAD_CHECKSUM = 41;
    private static final int HEAD_BYTES = 45;

    private OwnFormat() {}

    static int size(Entry entry) {
        return HEAD_BYTES + payload(entry).remaining();
    }

    static void encode(Entry entry, long firstUnsynced, ByteBuffer out) {
        ByteBuffer payload = payload(entry);
        int from = out.position();
        out.put(entry instanceof Entry.Data ? DATA : MEMBERS)
                .putInt(payload.remaining())
                .putLong(entry.term())
                .putLong(entry.index())
                .putLong(entry instanceof Entry.Data data ? data.tag() : 0)
                .putLong(firstUnsynced)
                .putInt(DurableFiles.checksum(payload.duplicate()));
        out.putInt(DurableFiles.checksum(out.slice(from, HEAD_CHECKSUM))).put(payload);
    }

    private static ByteBuffer payload(Entry entry) {
        return switch (entry) {
            case Entry.Data data -> data.payload().duplicate();
            case Entry.Members members -> {
                ByteBuffer voters = ByteBuffer.allocate(
                        Integer.BYTES * members.voters().encode().size());
                members.voters().encode().forEach(voters::putInt);
                yield voters.flip();
            }
        };
    }

    @Override
    public @Nullable Found decode(byte[] bytes, int from, long index) {
        ByteBuffer head = head(bytes, from);
        if (head == null || head.getLong(INDEX) != index || claimedEnd(bytes, from) > bytes.length) {
            return null;
        }
        ByteBuffer payload = ByteBuffer.wrap(bytes).slice(from + HEAD_BYTES, head.getInt(LENGTH));
        if (DurableFiles.checksum(payload.duplicate()) != head.getInt(PAYLOAD_CHECKSUM)) {
            return null;
        }
        Entry entry = bytes[from] == DATA
                ? new Entry.Data(head.getLong(TERM), index, head.getLong(TAG), payload)
                : new Entry.Members(head.getLong(TERM), index, voters(payload.duplicate()));
        return new Found(entry, from + HEAD_BYTES + payload.remaining());
    }

    private static List<Integer> voters(ByteBuffer payload) {
        List<Integer> voters = new ArrayList<>();
        while (payload.hasRemaining()) {
            voters.add(payload.getInt());
        }
        return voters;
    }

    @Override
    public long claimedEnd(byte[] bytes, int from) {
        ByteBuffer head = head(bytes, from);
        return (long) from + HEAD_BYTES + (head == null ? 0 : Integer.toUnsignedLong(head.getInt(LENGTH)));
    }

    @Override
    public boolean showsDurable(byte[] bytes, int from, long index) {
        ByteBuffer head = head(bytes, from);
        return head != null && head.getLong(FIRST_UNSYNCED) > index;
    }

    private static @Nullable ByteBuffer head(byte[] bytes, int from) {
        if (from + HEAD_BYTES > bytes.length || (bytes[from] != DATA && bytes[from] != MEMBERS)) {
            return null;
        }
        ByteBuffer head = ByteBuffer.wrap(bytes).slice(from, HEAD_BYTES);
        return DurableFiles.checksum(head.slice(0, HEAD_CHECKSUM)) == head.getInt(HEAD_CHECKSUM) ? head : null;
    }
}
