package harborwatch.history.archive;

import java.util.function.LongPredicate;

/** What a replica may drop, since the archive has it: some items, and no time from {@code trailsThrough} on. */
public record Settled(LongPredicate items, long trailsThrough) {
    public static final Settled NOTHING = new Settled(_ -> false, 0);
    public static final Settled ALL = new Settled(_ -> true, Long.MAX_VALUE);
}
