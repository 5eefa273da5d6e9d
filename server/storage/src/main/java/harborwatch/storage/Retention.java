package harborwatch.storage;

import java.time.Duration;

/**
 * How much of each log a replica keeps. Nothing after the newest checkpoint is ever cut.
 *
 * @param age counts only time in which the log grew, so an outage does not use it up
 * @param bytes cuts sooner than {@code age} if need be
 * @param checkpointEvery also the most log that a restart replays; a busy log gets up to three checkpoints in that time
 */
public record Retention(Duration age, long bytes, Duration checkpointEvery) {
    public static final Retention DEFAULT = new Retention(Duration.ofMinutes(12), 8L << 30, Duration.ofSeconds(30));
}
