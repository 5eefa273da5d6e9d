package harborwatch.api.http;

/**
 * What one node takes on at once.
 *
 * @param subscriptions endless replies, such as views and update streams
 * @param sensors the names heard in the last hour
 * @param inFlightBytes memory for observations that have been received and not yet answered
 * @param clientBytes memory for all that clients make the node hold, from bodies on their way in to unread replies
 */
public record Limits(int connections, int subscriptions, int sensors, long inFlightBytes, long clientBytes) {
    public static final int MAX_OBSERVATION_BODY_BYTES = 16 << 20;
    public static final int MAX_OTHER_BODY_BYTES = 64 << 10;

    /** Over a second of a core's work. More could not be published in time, and would make collections long. */
    private static final long IN_FLIGHT_BYTES_A_CORE = 48 << 20;

    private static final int IN_FLIGHT_OVER_FIRST_WINDOW = 12;

    /** How much is read before the workers have shown that they can take more. */
    public long firstWindowBytes() {
        return inFlightBytes / IN_FLIGHT_OVER_FIRST_WINDOW;
    }

    public static Limits forNode(long heapBytes, double cores) {
        long inFlightBytes = Math.min(Math.round(IN_FLIGHT_BYTES_A_CORE * cores), heapBytes / 12);
        return new Limits(10_000, 4_000, 100_000, inFlightBytes, heapBytes / 5);
    }
}
