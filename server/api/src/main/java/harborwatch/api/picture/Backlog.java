package harborwatch.api.picture;

import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds what all of a node's subscribers together have yet to read. Over the limit, those that have stopped
 * reading are cut off, the longest stopped first.
 */
final class Backlog {
    private static final long STOPPED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Unsent(long bytes, long sinceNanos) {}

    private final long limitBytes;
    private final LongSupplier nanoTime;
    /** In order of their last progress. */
    private final LinkedHashMap<HttpSubscriber, Unsent> unsent = new LinkedHashMap<>();

    private long totalBytes;

    Backlog(long limitBytes, LongSupplier nanoTime) {
        this.limitBytes = limitBytes;
        this.nanoTime = nanoTime;
    }

    /** The subscriber was given more to send. */
    synchronized void hold(HttpSubscriber subscriber, long unsentBytes) {
        long now = nanoTime.getAsLong();
        Unsent before = unsent.getOrDefault(subscriber, new Unsent(0, now));
        unsent.put(subscriber, new Unsent(unsentBytes, before.sinceNanos()));
        totalBytes += unsentBytes - before.bytes();
        while (totalBytes > limitBytes && now - unsent.firstEntry().getValue().sinceNanos() > STOPPED_AFTER_NANOS) {
            HttpSubscriber stopped = unsent.firstEntry().getKey();
            progress(stopped, 0);
            stopped.cut();
        }
    }

    synchronized void progress(HttpSubscriber subscriber, long unsentBytes) {
        Unsent before = unsent.remove(subscriber);
        totalBytes += unsentBytes - (before == null ? 0 : before.bytes());
        if (unsentBytes > 0) {
            unsent.put(subscriber, new Unsent(unsentBytes, nanoTime.getAsLong()));
        }
    }
}
