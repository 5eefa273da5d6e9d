package harborwatch.stream.message;

/** Carries messages to a node, this one included. It may lose, delay and reorder them, but never repeats one. */
public interface Network {
    /** Thread-safe and never blocks. Delivery comes later, or on another thread: never inside this call to a shard. */
    void send(int node, Message message);

    /** False if the link to that node is too narrow for the reports that are being passed on to it. */
    default boolean hasRoomForReports(int node) {
        return true;
    }
}
