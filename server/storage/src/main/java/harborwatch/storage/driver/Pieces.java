package harborwatch.storage.driver;

import harborwatch.raft.Entry;
import harborwatch.stream.log.LogReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a machine's large entries into pieces of 256 KiB, so that none holds a narrow link for long, and joins them again.
 * Their tags say which of how many each is, and an entry has the index of its last piece. A membership entry may lie
 * between them.
 */
public final class Pieces {
    private static final int BYTES = 256 << 10;

    private final List<Entry.Data> begun = new ArrayList<>();

    public static long tag(long entryNumber, int piece, int pieces) {
        return entryNumber << 16 | (long) (pieces - 1) << 8 | piece;
    }

    static void split(long entryNumber, ByteBuffer entry, BiConsumer<Long, ByteBuffer> taker) {
        int pieces = Math.max(1, Math.ceilDiv(entry.remaining(), BYTES));
        for (int piece = 0; piece < pieces; piece++) {
            int from = entry.position() + piece * BYTES;
            taker.accept(tag(entryNumber, piece, pieces), entry.slice(from, Math.min(BYTES, entry.limit() - from)));
        }
    }

    static boolean isFirst(Entry.Data piece) {
        return (piece.tag() & 0xff) == 0;
    }

    /** Whether an entry has begun that a piece of this term could still complete. */
    boolean awaitsMoreIn(long term) {
        return !begun.isEmpty() && begun.getLast().term() == term;
    }

    /** The entry that this piece completes, if any. An entry that lacks a piece is lost as a whole. */
    public LogReader.@Nullable Entry add(Entry.Data piece) {
        if (isFirst(piece)) {
            begun.clear();
        } else if (!awaitsMoreIn(piece.term()) || piece.tag() != begun.getLast().tag() + 1) {
            return null;
        }
        begun.add(piece);
        if (begun.size() <= (piece.tag() >> 8 & 0xff)) {
            return null;
        }
        ByteBuffer whole = begun.size() == 1 ? piece.payload().slice() : joined();
        begun.clear();
        return new LogReader.Entry(piece.index(), piece.term(), whole);
    }

    private ByteBuffer joined() {
        ByteBuffer whole = ByteBuffer.allocate(
                begun.stream().mapToInt(piece -> piece.payload().remaining()).sum());
        begun.forEach(piece -> whole.put(piece.payload().duplicate()));
        return whole.flip();
    }
}
