package harborwatch.node.hosting;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** Remembers which nodes or logs have kept failing, for long enough that the controller takes another way. Thread-safe. */
final class Setbacks {
    private static final long REMEMBERED_MS = 60_000;

    /** A failure that is not seen again within this time has ended. */
    private static final long SAME_FAILURE_MS = 5000;

    private record Failure(long sinceMs, long lastMs, boolean counts) {}

    private final long toleratedMs;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Failure> failures = new ConcurrentSkipListMap<>();

    Setbacks(long toleratedMs, LongSupplier monotonicMs) {
        this.toleratedMs = toleratedMs;
        this.monotonicMs = monotonicMs;
    }

    void onFailing(int id) {
        long nowMs = monotonicMs.getAsLong();
        failures.compute(id, (_, last) -> {
            long sinceMs = last == null || nowMs - last.lastMs > SAME_FAILURE_MS ? nowMs : last.sinceMs;
            return new Failure(sinceMs, nowMs, nowMs - sinceMs >= toleratedMs);
        });
    }

    List<Integer> recent() {
        long nowMs = monotonicMs.getAsLong();
        return failures.entrySet().stream()
                .filter(failure -> failure.getValue().counts && nowMs - failure.getValue().lastMs < REMEMBERED_MS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
