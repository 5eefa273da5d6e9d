package harborwatch.node.link;

/** Each lane to a peer is its own connection, so that bulk traffic delays neither heartbeats nor observations. */
public enum Lane {
    HEARTBEAT,
    STREAM,
    BULK;

    /** The channel that has this lane to itself. All other channels share {@link #BULK}. */
    public String channel() {
        return name();
    }

    static Lane of(String channel) {
        return channel.equals(STREAM.channel()) ? STREAM : channel.equals(HEARTBEAT.channel()) ? HEARTBEAT : BULK;
    }
}
