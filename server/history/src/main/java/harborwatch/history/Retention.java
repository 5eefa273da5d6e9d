package harborwatch.history;

import java.time.Duration;

/** How much history a node keeps: the oldest goes when either limit is passed. {@code maxBytes} covers all shards. */
public record Retention(Duration maxAge, long maxBytes) {
    public static final Retention DEFAULT = new Retention(Duration.ofDays(7), 20L << 30);
}
