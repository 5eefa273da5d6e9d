package harborwatch.storage.driver;

import harborwatch.stream.cluster.Lane;
import harborwatch.stream.cluster.Peers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntConsumer;

/** What the logs need of the links between nodes, beyond what the rest of a node does. */
public interface LogLinks extends Peers {
    /** All that one thread sends until it closes this leaves together, and that thread writes it. They may nest. */
    interface Burst extends AutoCloseable {
        @Override
        void close();
    }

    Burst burst();

    default void inOneBurst(Runnable sender) {
        try (var _ = burst()) {
            sender.run();
        }
    }

    /** Sends the parts as one message, without joining them first. */
    void send(int node, String channel, List<ByteBuffer> parts);

    /** Whether a message from that node in this lane is part way in, and some of its bytes have just come. */
    default boolean isReceiving(int node, Lane lane) {
        return false;
    }

    /** The listener hears of each node whose heartbeat lane has closed, as a killed process's does at once. */
    void onLost(IntConsumer listener);
}
