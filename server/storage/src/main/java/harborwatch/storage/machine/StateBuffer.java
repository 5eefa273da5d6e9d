package harborwatch.storage.machine;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.model.ByteWriter;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The one buffer in which a node's replicas compose their checkpoints, in turn. A new one each time would be half of all
 * that enters the old generation. See journal/what-standbys-cost.md.
 */
public final class StateBuffer {
    /** A replica whose disk stalls must not keep the others from cutting their logs. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    public interface User {
        void use(ByteWriter empty) throws IOException;
    }

    private final ReentrantLock turn = new ReentrantLock(true);

    /** It can have hundreds of megabytes, which a full heap needs more. */
    private SoftReference<ByteWriter> kept = new SoftReference<>(new ByteWriter());

    void lendTo(User user) throws IOException {
        if (!Uninterruptibles.tryLockUninterruptibly(turn, LONGEST_WAIT)) {
            user.use(new ByteWriter());
            return;
        }
        try {
            ByteWriter buffer = Objects.requireNonNullElseGet(kept.get(), ByteWriter::new);
            kept = new SoftReference<>(buffer);
            buffer.clear();
            user.use(buffer);
        } finally {
            turn.unlock();
        }
    }
}
