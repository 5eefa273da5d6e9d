package harborwatch.stream.commit;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A {@link Summary} can have a megabyte, which would hold up a record. So each record carries a piece. */
public final class SummaryPieces {
    private static final int PIECE_BYTES = 64 << 10;

    /** A new worker must read all the commits whose summary had not come. */
    private static final int USUAL_PIECES = 32;
    /** A summary that waits behind so many comes too late to be of use. */
    private static final int MAX_WAITING = 4;

    private SummaryPieces() {}

    /** A worker's summaries, on their way into records. Any thread may add. */
    public static final class Outgoing {
        private final Queue<Summary> waiting = new ArrayDeque<>();
        private int offset;

        public synchronized void add(Summary summary) {
            if (waiting.size() < MAX_WAITING) {
                waiting.add(summary);
            }
        }

        /** Standbys then read the commits themselves, which costs them time and spares the links. */
        public synchronized void drop() {
            waiting.clear();
            offset = 0;
        }

        /** The next piece, or nothing. The more summaries wait, the larger it is. */
        public synchronized ByteBuffer next() {
            Summary summary = waiting.peek();
            if (summary == null) {
                return ByteBuffer.allocate(0);
            }
            ByteBuffer changes = summary.changes();
            int pieceBytes = Math.clamp(
                    changes.remaining() / USUAL_PIECES,
                    PIECE_BYTES << (waiting.size() - 1),
                    PIECE_BYTES << (MAX_WAITING - 1));
            int length = Math.min(changes.remaining() - offset, pieceBytes);
            var out = new ByteWriter(length + 64).putByte(summary.kind().ordinal());
            out.putVarint(summary.after()).putVarint(summary.through());
            out.putVarint(changes.remaining()).putVarint(offset);
            out.putBytes(changes.slice(changes.position() + offset, length));
            offset += length;
            if (offset == changes.remaining()) {
                waiting.remove();
                offset = 0;
            }
            return out.view();
        }
    }

    /** Puts the summaries of one kind together again. */
    static final class Incoming {
        private final Summary.Kind kind;
        private ByteWriter begun = new ByteWriter();
        private long begunThrough;

        Incoming(Summary.Kind kind) {
            this.kind = kind;
        }

        /**
         * Returns the summary that a piece completes, which lasts until the next call. One that lacks a piece is passed over.
         *
         * @param wantedFrom a summary that ends before this sequence is passed over
         */
        @Nullable
        Summary add(ByteBuffer piece, long wantedFrom) {
            var in = new ByteReader(piece);
            if (in.remaining() == 0 || in.getByte() != kind.ordinal()) {
                return null;
            }
            long after = in.getVarint();
            long through = in.getVarint();
            int length = in.getVarintAsInt();
            int offset = in.getVarintAsInt();
            if (offset == 0) {
                begun = begun.isMostlyUnused() ? new ByteWriter() : begun;
                begun.clear();
                begunThrough = through;
            }
            if (through < wantedFrom || begunThrough != through || begun.size() != offset) {
                return null;
            }
            begun.room(length - offset);
            return begun.putBytes(in.take(in.remaining())).size() < length
                    ? null
                    : new Summary(kind, after, through, begun.view());
        }
    }
}
