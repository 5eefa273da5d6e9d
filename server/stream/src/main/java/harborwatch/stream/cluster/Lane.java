package harborwatch.stream.cluster;

/** Each lane to a peer is its own connection, so that bulk traffic delays neither heartbeats nor observations. */
public enum Lane {
    HEARTBEAT,
    STREAM,
    BULK;

    /** A channel in this lane. Channels that are named any other way are in {@link #BULK}. */
    public String channel(String topic) {
        return name() + "/" + topic;
    }

    public static Lane of(String channel) {
        return channel.startsWith(STREAM.name()) ? STREAM : channel.startsWith(HEARTBEAT.name()) ? HEARTBEAT : BULK;
    }
}
