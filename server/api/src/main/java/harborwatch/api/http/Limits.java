package harborwatch.api.http;

/**
 * What one node takes on at once.
 *
 * @param subscriptions endless replies, such as views and update streams
 * @param sensors the names heard in the last hour
 * @param inFlightBytes memory for observations that have been received and not yet answered
 */
public record Limits(int connections, int subscriptions, int sensors, long inFlightBytes) {
    public static final int MAX_OBSERVATION_BODY_BYTES = 16 << 20;
    public static final int MAX_OTHER_BODY_BYTES = 64 << 10;

    public static Limits forHeap(long heapBytes) {
        return new Limits(10_000, 4_000, 100_000, Math.min(512 << 20, heapBytes / 6));
    }
}
