package harborwatch.storage.disk;

import harborwatch.raft.Room;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * How full a node's disk is. The logs never write into the last of it, since a log can be cut only after a checkpoint
 * has been written. That reserve is 512 MiB, or a sixteenth of a small disk, but never less than the largest checkpoint.
 * Thread-safe.
 */
public final class DiskRoom {
    private static final long LARGEST_RESERVE = 512 << 20;
    private static final Duration MEASURE_EVERY = Duration.ofMillis(50);
    /** No disk writes this much before it is next measured. */
    private static final long PLENTY_BYTES = 32L << 30;

    private static final Duration MEASURE_PLENTY_EVERY = Duration.ofSeconds(1);

    private final DiskSpace disk;
    private final long totalBytes;
    private final long leastReserve;
    private final Map<Integer, Long> checkpointBytes = new HashMap<>();
    private volatile long reserve;
    private volatile long spare;
    private volatile long staleFromNs = System.nanoTime();

    public DiskRoom(DiskSpace disk) {
        this.disk = disk;
        totalBytes = disk.totalBytes();
        leastReserve = Math.clamp(totalBytes / 16, 1, LARGEST_RESERVE);
        reserve = leastReserve;
    }

    /** A log's next checkpoint is written beside this one. 0 once the log has stopped. */
    public synchronized void onCheckpoint(int group, long bytes) {
        checkpointBytes.put(group, bytes);
        reserve = Math.max(leastReserve, Collections.max(checkpointBytes.values()));
        staleFromNs = System.nanoTime();
    }

    public long totalBytes() {
        return totalBytes;
    }

    /** Full at the reserve, nearly full under twice the reserve, and short under four times. */
    public Room level() {
        long free = spareBytes();
        if (free < reserve) {
            return free < 0 ? Room.FULL : Room.NEARLY_FULL;
        }
        return free < 3 * reserve ? Room.SHORT : Room.AMPLE;
    }

    /** What can be written before it is nearly full. */
    public long easyBytes() {
        return Math.max(0, spareBytes() - reserve);
    }

    /** What is free beyond the reserve. */
    public long spareBytes() {
        if (System.nanoTime() - staleFromNs >= 0) {
            spare = disk.freeBytes() - reserve;
            staleFromNs = System.nanoTime() + (spare > PLENTY_BYTES ? MEASURE_PLENTY_EVERY : MEASURE_EVERY).toNanos();
        }
        return spare;
    }
}
