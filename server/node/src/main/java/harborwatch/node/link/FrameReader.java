package harborwatch.node.link;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts bytes into frames. Each frame is copied straight into an array of its own. For one thread at a time. */
final class FrameReader {
    private final Consumer<Frame> receiver;
    private final byte[] length = new byte[Integer.BYTES];
    private byte @Nullable [] arriving;
    private int arrived;

    FrameReader(Consumer<Frame> receiver) {
        this.receiver = receiver;
    }

    boolean isAmidAFrame() {
        return arriving != null;
    }

    void take(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            byte[] into = arriving == null ? length : arriving;
            int count = Math.min(bytes.remaining(), into.length - arrived);
            bytes.get(into, arrived, count);
            arrived += count;
            if (arrived < into.length) {
                return;
            }
            arrived = 0;
            if (arriving == null) {
                arriving = new byte[Objects.checkIndex(ByteBuffer.wrap(length).getInt(), Frame.MAX_BYTES)];
            } else {
                arriving = null;
                receiver.accept(Frame.decode(into));
            }
        }
    }
}
