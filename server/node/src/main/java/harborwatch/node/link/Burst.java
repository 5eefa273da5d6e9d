package harborwatch.node.link;

import java.util.ArrayList;
import java.util.List;

/**
 * A stretch of one thread's work, at whose end that thread writes all that it sent meanwhile, with one system call for
 * each connection. What is sent outside any burst is written by the lane's thread, which must be woken for it.
 */
final class Burst implements AutoCloseable {
    private static final ThreadLocal<Burst> OF_THREAD = ThreadLocal.withInitial(Burst::new);

    private final List<Connection> connections = new ArrayList<>();
    private int depth;

    static Burst begin() {
        Burst burst = OF_THREAD.get();
        burst.depth++;
        return burst;
    }

    /** False if this thread is in no burst. */
    static boolean takeOn(Connection connection) {
        Burst burst = OF_THREAD.get();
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
