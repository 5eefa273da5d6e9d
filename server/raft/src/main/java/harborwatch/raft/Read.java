package harborwatch.raft;

/** A request for durable entries from {@code first} on: at least one, up to {@code last} or about {@code maxBytes}. */
public record Read(long first, long last, int maxBytes) {}
