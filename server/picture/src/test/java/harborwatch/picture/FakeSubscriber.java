package harborwatch.picture;

import static org.assertj.core.api.Assertions.assertThat;

import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection that hands each write to a reader, unless it is paused. */
final class FakeSubscriber implements Subscriber {
    private final Consumer<byte[]> reader;
    private final List<byte[]> unread = new ArrayList<>();
    private boolean paused;
    private boolean closed;

    PictureException.@Nullable Reason endedFor;
    int writes;
    /** It claims a long queue, whatever it has been sent. */
    boolean isFull;

    FakeSubscriber(Consumer<byte[]> reader) {
        this.reader = reader;
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        unread.forEach(reader);
        unread.clear();
    }

    void close() {
        closed = true;
    }

    @Override
    public void send(List<byte[]> pieces) {
        assertThat(endedFor).isNull();
        var bytes = new ByteArrayOutputStream();
        pieces.forEach(bytes::writeBytes);
        unread.add(bytes.toByteArray());
        writes++;
        if (!paused && !closed) {
            resume();
        }
    }

    @Override
    public long unsentBytes() {
        return isFull
                ? Integer.MAX_VALUE
                : unread.stream().mapToLong(bytes -> bytes.length).sum();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void end(PictureException reason) {
        endedFor = reason.reason();
    }
}
