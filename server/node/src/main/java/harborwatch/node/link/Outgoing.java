package harborwatch.node.link;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** A frame on its way through a {@link LinkBudget} to a connection. One that does not fit the budget goes in pieces. */
final class Outgoing implements LinkBudget.Load {
    private final Connection connection;
    private final Frame frame;
    private final int stream;
    private final BooleanSupplier isWanted;
    private final Queue<ByteBuffer> rest = new ArrayDeque<>(0);
    private int bytesLeft;

    Outgoing(Connection connection, Frame frame, Traffic traffic, BooleanSupplier isWanted) {
        stream = traffic.streamOfPieces();
        this.connection = connection;
        this.frame = frame;
        this.isWanted = isWanted;
        bytesLeft = Frame.OVERHEAD_BYTES + frame.bodyBytes();
    }

    @Override
    public int bytesLeft() {
        return bytesLeft;
    }

    @Override
    public boolean isWanted() {
        return connection.isOpen() && isWanted.getAsBoolean();
    }

    @Override
    public void send(int bytes) {
        if (rest.isEmpty()) {
            if (bytes == bytesLeft || !connection.knowsPieces()) {
                bytesLeft = 0;
                connection.send(frame);
                return;
            }
            frame.moveTo(rest);
        }
        var piece = new ArrayList<ByteBuffer>();
        for (int room = bytes == bytesLeft ? Integer.MAX_VALUE : bytes; room > 0 && !rest.isEmpty(); ) {
            ByteBuffer part = rest.element();
            int length = Math.min(room, part.remaining());
            piece.add(part.slice(part.position(), length));
            room -= length;
            if (!part.position(part.position() + length).hasRemaining()) {
                rest.remove();
            }
        }
        bytesLeft = rest.isEmpty() ? 0 : bytesLeft - bytes;
        if (!connection.send(new Frame(Frame.VERSION, Frame.Kind.PIECE, stream, "", piece))) {
            // The pieces that follow would be joined wrongly.
            connection.closeSoon();
        }
    }

    @Override
    public void mark(Runnable onArrival) {
        connection.mark(onArrival);
    }
}
