package harborwatch.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harborwatch.model.ByteReader;
import harborwatch.model.FormatException;
import harborwatch.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log files of releases up to 0.5.0, which are Apache Ratis's. Each entry is its length as a varint, a
 * {@code LogEntryProto} in Protocol Buffers, and a CRC-32C of both.
 */
final class RatisFormat implements EntryFormat {
    static final byte[] NAME = "RaftLog1".getBytes(US_ASCII);
    static final RatisFormat INSTANCE = new RatisFormat();

    // The numbers of fields, in Ratis's Raft.proto.
    private static final int TERM = 1;
    private static final int INDEX = 2;
    private static final int MACHINES_ENTRY = 3;
    private static final int CONFIGURATION = 4;
    private static final int LOG_DATA = 1;
    private static final int CALL_ID = 15;
    private static final int PEERS = 1;
    private static final int OLD_PEERS = 2;
    private static final int PEER_ID = 1;

    /** As a tag: the last of many pieces whose first never came, which no machine is given. */
    private static final long NOTHING = -1;

    private RatisFormat() {}

    /** A joint membership becomes one of all its nodes. Any majority of those meets one of the old or the new. */
    static Entry parse(ByteBuffer proto) {
        Fields entry = Fields.of(proto);
        long term = entry.number(TERM);
        long index = entry.number(INDEX);
        if (!entry.all(CONFIGURATION).isEmpty()) {
            Fields members = Fields.of(entry.bytes(CONFIGURATION));
            List<Integer> voters = Stream.concat(members.all(PEERS).stream(), members.all(OLD_PEERS).stream())
                    .map(peer -> Integer.parseInt(
                            US_ASCII.decode(Fields.of(peer).bytes(PEER_ID)).toString()))
                    .distinct()
                    .toList();
            return new Entry.Members(term, index, voters);
        }
        Fields piece = Fields.of(entry.bytes(MACHINES_ENTRY));
        long tag = entry.all(MACHINES_ENTRY).isEmpty() ? NOTHING : piece.number(CALL_ID);
        return new Entry.Data(term, index, tag, piece.bytes(LOG_DATA));
    }

    @Override
    public @Nullable Found decode(byte[] bytes, int from, long index) {
        long end = claimedEnd(bytes, from);
        if (end > bytes.length || !beginsWithTerm(bytes, from)) {
            return null;
        }
        int length = (int) end - Integer.BYTES - from;
        if (DurableFiles.checksum(ByteBuffer.wrap(bytes, from, length))
                != ByteBuffer.wrap(bytes).getInt(from + length)) {
            return null;
        }
        var in = new ByteReader(ByteBuffer.wrap(bytes, from, length));
        Entry entry = parse(in.take(in.getVarint()));
        return entry.index() == index ? new Found(entry, (int) end) : null;
    }

    @Override
    public long claimedEnd(byte[] bytes, int from) {
        int lengthBytes = lengthBytes(bytes, from);
        long length = 0;
        for (int i = 0; i < lengthBytes && from + i < bytes.length; i++) {
            length |= (bytes[from + i] & 0x7fL) << (7 * i);
        }
        return from + lengthBytes + length + Integer.BYTES;
    }

    /** This format does not say which entries were written together, so any that follows counts. */
    @Override
    public boolean showsDurable(byte[] bytes, int from, long index) {
        return decode(bytes, from, index + 1) != null;
    }

    /** This spares most places that are no entry's start a checksum. */
    private static boolean beginsWithTerm(byte[] bytes, int from) {
        return bytes[from] != 0 && bytes[from + lengthBytes(bytes, from)] == TERM << 3;
    }

    private static int lengthBytes(byte[] bytes, int from) {
        int count = 1;
        while (count < 4 && from + count < bytes.length && bytes[from + count - 1] < 0) {
            count++;
        }
        return count;
    }

    /** One message, whose fields are all numbers or bytes. Those that are zero or empty are left out. */
    private record Fields(Map<Integer, Long> numbers, Map<Integer, List<ByteBuffer>> blobs) {
        static Fields of(ByteBuffer message) {
            var fields = new Fields(new HashMap<>(), new HashMap<>());
            for (var in = new ByteReader(message); in.remaining() > 0; ) {
                int key = in.getVarintAsInt();
                switch (key & 7) {
                    case 0 -> fields.numbers.put(key >> 3, in.getVarint());
                    case 2 ->
                        fields.blobs
                                .computeIfAbsent(key >> 3, _ -> new ArrayList<>())
                                .add(in.take(in.getVarint()).slice());
                    default -> throw new FormatException("a log entry has a field of an unknown kind");
                }
            }
            return fields;
        }

        long number(int field) {
            return numbers.getOrDefault(field, 0L);
        }

        List<ByteBuffer> all(int field) {
            return blobs.getOrDefault(field, List.of());
        }

        ByteBuffer bytes(int field) {
            return all(field).isEmpty() ? ByteBuffer.allocate(0) : all(field).getLast();
        }
    }
}
