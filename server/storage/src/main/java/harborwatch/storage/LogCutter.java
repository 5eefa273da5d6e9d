package harborwatch.storage;

import harborwatch.raft.Room;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Works out how much of a log's start has outlived its {@link Retention}. */
final class LogCutter {
    /** A file that took longer than this for each MiB may span an outage. */
    private static final Duration LONGEST_COUNTED_PER_MIB = Duration.ofMillis(750);

    private final Retention retention;
    private final int fileBytes;
    private final Deque<Long> indexEachSecond = new ArrayDeque<>();

    /** Carries on an earlier run's count, from when each file was last written. The files are by first index. */
    LogCutter(Retention retention, int fileBytes, NavigableMap<Long, Instant> files) {
        this.retention = retention;
        this.fileBytes = fileBytes;
        Duration longestGap = LONGEST_COUNTED_PER_MIB.multipliedBy(fileBytes >> 20);
        Duration counted = Duration.ZERO;
        Instant previous = null;
        for (Map.Entry<Long, Instant> file : files.entrySet()) {
            if (previous != null && file.getValue().isAfter(previous)) {
                Duration gap = Duration.between(previous, file.getValue());
                counted = counted.plus(gap.compareTo(longestGap) < 0 ? gap : longestGap);
            }
            while (indexEachSecond.size() < counted.toSeconds()) {
                indexEachSecond.addLast(file.getKey() - 1);
            }
            previous = file.getValue();
        }
    }

    /**
     * The last index that may go, or -1. To be called at most once a second. Only calls between which the log grew
     * count as time, so a pause or an outage ages nothing.
     *
     * @param room when it is short the oldest eighth goes, however young, and then all: cursors matter less than a
     *     running log
     */
    long lastExpired(long commitIndex, List<Long> segmentStarts, Room room) {
        if (indexEachSecond.isEmpty() || commitIndex > indexEachSecond.getLast()) {
            indexEachSecond.addLast(commitIndex);
        }
        long byAge = -1;
        while (indexEachSecond.size() > retention.age().toSeconds()) {
            byAge = indexEachSecond.removeFirst();
        }
        long roomFor = switch (room) {
            case AMPLE -> segmentStarts.size();
            case SHORT -> segmentStarts.size() * 7L / 8;
            case NEARLY_FULL, FULL -> 0;
        };
        long files = Math.min(retention.bytes() / fileBytes, roomFor);
        long tooMany = segmentStarts.size() - Math.max(1, files);
        return tooMany > 0 ? Math.max(byAge, segmentStarts.get((int) tooMany) - 1) : byAge;
    }
}
