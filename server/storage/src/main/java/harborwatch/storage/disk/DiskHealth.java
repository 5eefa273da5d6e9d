package harborwatch.storage.disk;

import java.time.Duration;

/** Whether a node's disk has lately stalled or failed for any of its logs. Such a node is the last choice to lead. */
public final class DiskHealth {
    /** A write that takes this long has stalled. */
    public static final Duration STALL = Duration.ofMillis(600);

    private static final Duration MEMORY = Duration.ofSeconds(20);

    private volatile long goodFromNs = System.nanoTime();

    public void onTrouble() {
        goodFromNs = System.nanoTime() + MEMORY.toNanos();
    }

    public boolean isGood() {
        return System.nanoTime() - goodFromNs >= 0;
    }
}
