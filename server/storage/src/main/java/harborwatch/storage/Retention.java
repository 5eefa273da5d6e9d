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

    /** Beginning a file costs as much as several appends, but a log is cut only by whole files, and never to none. */
    int fileBytes(long diskBytes) {
        return Math.clamp(Math.min(bytes / 512, diskBytes / 2048), 4 << 20, 16 << 20);
    }
}
