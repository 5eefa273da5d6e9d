package harborwatch.storage.disk;

import java.io.IOException;
import java.nio.file.FileStore;

/**
 * How full a node's disk is. The logs never write into the last of it, since a log can be cut only after a checkpoint
 * has been written. That reserve is 512 MiB, or a sixteenth of a small disk. Thread-safe.
 */
public final class DiskRoom {
    private static final long LARGEST_RESERVE = 512 << 20;

    /** From worst to best. The ordinals are sent. */
    public enum Level {
        /** Only the reserve is left. A follower takes no entries. */
        FULL,
        /** Under twice the reserve. If that is so for a majority, new observations are refused. */
        NEARLY_FULL,
        /** Under four times the reserve. Logs are cut before their time. */
        SHORT,
        AMPLE;

        public boolean takesLoad() {
            return compareTo(NEARLY_FULL) > 0;
        }
    }

    private final FileStore disk;
    private final long reserve;

    public DiskRoom(FileStore disk) throws IOException {
        this.disk = disk;
        reserve = Math.clamp(disk.getTotalSpace() / 16, 1, LARGEST_RESERVE);
    }

    public Level level() {
        long spare = spareBytes();
        if (spare < reserve) {
            return spare < 0 ? Level.FULL : Level.NEARLY_FULL;
        }
        return spare < 3 * reserve ? Level.SHORT : Level.AMPLE;
    }

    /** What is free beyond the reserve. A disk that cannot say counts as empty, so that its writes decide. */
    public long spareBytes() {
        try {
            return disk.getUsableSpace() - reserve;
        } catch (IOException e) {
            return Long.MAX_VALUE;
        }
    }
}
