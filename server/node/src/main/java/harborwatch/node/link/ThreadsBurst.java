package harborwatch.node.link;

import harborwatch.storage.driver.LogLinks;
import java.util.ArrayList;
import java.util.List;

/**
 * A stretch of one thread's work, at whose end that thread writes all that it sent meanwhile, with one system call for
 * each connection. What is sent outside any burst is written by the lane's thread, which must be woken for it.
 */
final class ThreadsBurst implements LogLinks.Burst {
    private static final ThreadLocal<ThreadsBurst> OF_THREAD = ThreadLocal.withInitial(ThreadsBurst::new);

    private final List<Connection> connections = new ArrayList<>();
    private int depth;

    static ThreadsBurst begin() {
        ThreadsBurst burst = OF_THREAD.get();
        burst.depth++;
        return burst;
    }

    /** False if this thread is in no burst. */
    static boolean takeOn(Connection connection) {
        ThreadsBurst burst = OF_THREAD.get();
        if (burst.depth > 0 && !burst.connections.contains(connection)) {
            burst.connections.add(connection);
        }
        return burst.depth > 0;
    }

    @Override
    public void close() {
        try {
            // A write that fails closes its connection, and whoever hears of that may send more.
            while (depth == 1 && !connections.isEmpty()) {
                connections.removeFirst().flush();
            }
        } finally {
            depth--;
        }
    }
}
