package harborwatch.clustersim;

import harborwatch.picture.port.PictureException;
import harborwatch.picture.port.Subscriber;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's end of an endless reply. It sometimes reads slowly, and gives up on a node that goes silent. */
final class Connection implements Subscriber {
    private static final long PATIENCE_MS = 1_500;

    private final SimulatedCluster cluster;
    private final Consumer<byte[]> reader;
    private long heardAtMs;
    private long slowUntilMs;
    private boolean closed;
    private @Nullable Runnable onGone;

    Connection(SimulatedCluster cluster, Consumer<byte[]> reader) {
        this.cluster = cluster;
        this.reader = reader;
        heardAtMs = cluster.scheduler.nowMs();
    }

    /** Now and then the client moves to another node, or stops reading for a while, for no reason. */
    void misbehave() {
        int draw = cluster.random.nextInt(40);
        closed |= draw == 0;
        slowUntilMs = draw == 1 ? cluster.scheduler.nowMs() + 1_000 : slowUntilMs;
    }

    void allowGone(@Nullable Runnable action) {
        onGone = action;
    }

    @Override
    public void send(List<byte[]> pieces) {
        if (!isClosed()) {
            heardAtMs = cluster.scheduler.nowMs();
            pieces.forEach(reader);
        }
    }

    @Override
    public long unsentBytes() {
        return cluster.scheduler.nowMs() < slowUntilMs ? Integer.MAX_VALUE : 0;
    }

    @Override
    public boolean isClosed() {
        closed |= cluster.scheduler.nowMs() - heardAtMs > PATIENCE_MS;
        return closed;
    }

    @Override
    public void end(PictureException reason) {
        closed = true;
        if (onGone != null && reason.reason() == PictureException.Reason.GONE) {
            onGone.run();
            return;
        }
        Promise.require(
                reason.reason() == PictureException.Reason.UNAVAILABLE,
                Promise.TRUE_ANSWERS,
                "a stream was refused: %s",
                reason);
    }
}
