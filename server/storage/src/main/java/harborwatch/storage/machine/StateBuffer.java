package harborwatch.storage.machine;

import com.google.common.util.concurrent.Uninterruptibles;
import harborwatch.model.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The one buffer in which a node's replicas compose their checkpoints, in turn. A new one each time would be half of all
 * that enters the old generation. See journal/what-standbys-cost.md.
 */
public final class StateBuffer {
    /** A replica whose disk stalls must not keep the others from cutting their logs. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

    /** After so many uses in a row that fill less than a quarter of it, it is given back. */
    private static final int MOST_SMALL_USES = 200;

    public interface User {
        void use(ByteWriter empty) throws IOException;
    }

    private final ReentrantLock turn = new ReentrantLock(true);
    private ByteWriter buffer = new ByteWriter();
    private int smallUses;

    void lendTo(User user) throws IOException {
        if (!Uninterruptibles.tryLockUninterruptibly(turn, LONGEST_WAIT)) {
            user.use(new ByteWriter());
            return;
        }
        try {
            buffer.clear();
            user.use(buffer);
            smallUses = buffer.isMostlyUnused() ? (smallUses + 1) % MOST_SMALL_USES : 1;
            buffer = smallUses == 0 ? new ByteWriter() : buffer;
        } finally {
            turn.unlock();
        }
    }
}
