package harborwatch.storage;

import harborwatch.storage.raft.RaftSettings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Works out how much of a log's start has outlived its {@link Retention}. */
final class LogCutter {
    private final Retention retention;
    private final Deque<Long> indexEachSecond = new ArrayDeque<>();

    LogCutter(Retention retention) {
        this.retention = retention;
    }

    /**
     * The last index that may go, or -1. To be called at most once a second. Only calls between which the log grew
     * count as time, so a pause or an outage ages nothing, and a restart begins the count again.
     */
    long lastExpired(long commitIndex, List<Long> segmentStarts) {
        if (indexEachSecond.isEmpty() || commitIndex > indexEachSecond.getLast()) {
            indexEachSecond.addLast(commitIndex);
        }
        long byAge = indexEachSecond.size() > retention.age().toSeconds() ? indexEachSecond.removeFirst() : -1;
        long tooMany = segmentStarts.size() - Math.max(1, retention.bytes() / RaftSettings.SEGMENT_BYTES);
        return tooMany > 0 ? Math.max(byAge, segmentStarts.get((int) tooMany) - 1) : byAge;
    }
}
