package harborwatch.control.state;

import java.nio.ByteBuffer;
import java.util.Optional;

/** Joins {@link Piece}s. A first piece begins afresh, and one that is out of turn is passed over. */
public final class Assembly {
    private long whole;
    private ByteBuffer joined = ByteBuffer.allocate(0);

    /** Gives the whole, if this piece completes it. */
    public Optional<ByteBuffer> add(Piece piece) {
        if (piece.offset() == 0) {
            whole = piece.whole();
            joined = ByteBuffer.allocate(piece.totalBytes());
        } else if (piece.whole() != whole || piece.offset() != joined.position()) {
            return Optional.empty();
        }
        ByteBuffer soFar = joined.put(piece.bytes().duplicate());
        if (!piece.isLast()) {
            return Optional.empty();
        }
        clear();
        return Optional.of(soFar.flip());
    }

    /** All that has come of an unfinished whole, as one piece. */
    public Optional<Piece> begun() {
        return joined.position() == 0
                ? Optional.empty()
                : Optional.of(new Piece(whole, joined.capacity(), 0, joined.slice(0, joined.position())));
    }

    public void clear() {
        joined = ByteBuffer.allocate(0);
    }
}
