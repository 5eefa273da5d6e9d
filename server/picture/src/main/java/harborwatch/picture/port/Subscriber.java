package harborwatch.picture.port;

import java.util.List;

/** The far end of an endless reply. It is called on one of the picture's threads, and must not block. */
public interface Subscriber {
    /** Takes pieces to send in order. They are shared with other subscribers, so they must not be changed. */
    void send(List<byte[]> pieces);

    /** As {@link #send}, but they may wait for {@link #flush}. A thread that serves many subscribers is then woken once for all. */
    default void queue(List<byte[]> pieces) {
        send(pieces);
    }

    default void flush() {}

    /** The picture now keeps this much memory for it, besides what is unsent. */
    default void onKept(long bytes) {}

    /** How much of what it took is still to be sent. The picture holds back while this is large. */
    long unsentBytes();

    /** True once the client has gone. */
    boolean isClosed();

    /** The last call. If nothing was sent before, the subscription is refused. */
    void end(PictureException reason);
}
