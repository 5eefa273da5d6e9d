package harborwatch.stream.cluster;

import java.util.List;

/** Each lane to a peer is its own connection, so that bulk traffic delays neither heartbeats nor observations. */
public enum Lane {
    HEARTBEAT,
    STREAM,
    BULK,
    /**
     * Reports that are yet to be admitted. All else in the stream follows from what was, and must not wait behind them. The
     * connection's other direction, which they leave idle, brings {@link Peers#requestNews news}.
     */
    FORWARD;

    private static final List<Lane> ALL = List.of(values());

    /** A channel in this lane. Channels that are named any other way are in {@link #BULK}. */
    public String channel(String topic) {
        return name() + "/" + topic;
    }

    public static Lane of(String channel) {
        for (Lane lane : ALL) {
            if (channel.startsWith(lane.name())) {
                return lane;
            }
        }
        return BULK;
    }
}
