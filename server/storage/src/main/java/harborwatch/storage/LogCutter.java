package harborwatch.storage;

import harborwatch.storage.raft.RaftSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Works out how much of a log's start has outlived its {@link Retention}. */
final class LogCutter {
    /** A longer gap between two files may be an outage. */
    private static final Duration LONGEST_GAP_COUNTED = Duration.ofSeconds(3);

    private final Retention retention;
    private final Deque<Long> indexEachSecond = new ArrayDeque<>();

    /** Carries on an earlier run's count, from when each file was last written. The files are by first index. */
    LogCutter(Retention retention, NavigableMap<Long, Instant> files) {
        this.retention = retention;
        Duration counted = Duration.ZERO;
        Instant previous = null;
        for (Map.Entry<Long, Instant> file : files.entrySet()) {
            if (previous != null && file.getValue().isAfter(previous)) {
                Duration gap = Duration.between(previous, file.getValue());
                counted = counted.plus(gap.compareTo(LONGEST_GAP_COUNTED) < 0 ? gap : LONGEST_GAP_COUNTED);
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
     * @param shortOfRoom the oldest quarter goes, however young: cursors matter less than a running log
     */
    long lastExpired(long commitIndex, List<Long> segmentStarts, boolean shortOfRoom) {
        if (indexEachSecond.isEmpty() || commitIndex > indexEachSecond.getLast()) {
            indexEachSecond.addLast(commitIndex);
        }
        long byAge = -1;
        while (indexEachSecond.size() > retention.age().toSeconds()) {
            byAge = indexEachSecond.removeFirst();
        }
        long files = Math.min(
                retention.bytes() / RaftSettings.SEGMENT_BYTES, segmentStarts.size() * (shortOfRoom ? 3L : 4L) / 4);
        long tooMany = segmentStarts.size() - Math.max(1, files);
        return tooMany > 0 ? Math.max(byAge, segmentStarts.get((int) tooMany) - 1) : byAge;
    }
}
