package harborwatch.checker.promise;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The observations that a stream took too long to list. Time in which the checker itself was held up does not count. It
 * learns of that only afterwards, so they are judged at the end. Times are from the run's start.
 */
final class Deadlines {
    /** A sender gives up after 60 s, and a cursor is held for 60 s. */
    static final long LONGEST_WAIT_MS = 100_000;

    private record Span(long fromMs, long toMs) {}

    /** A long stall makes millions late, so one stands for all that were sent, and found late, in the same seconds. */
    private record Key(Breach breach, long sentS, long foundS) {}

    private record Miss(Span waited, String evidence) {}

    private final List<Span> stalls = new ArrayList<>();
    private final Map<Key, Miss> misses = new LinkedHashMap<>();

    void noteStall(long fromMs, long toMs) {
        stalls.add(new Span(fromMs, toMs));
    }

    /** For a wait of over {@link #LONGEST_WAIT_MS}. */
    void noteMiss(Breach breach, long sentMs, long foundMs, Supplier<String> evidence) {
        misses.computeIfAbsent(
                new Key(breach, sentMs / 1_000, foundMs / 1_000),
                _ -> new Miss(new Span(sentMs, foundMs), evidence.get()));
    }

    void judge(Findings findings) {
        misses.forEach((key, miss) -> {
            if (unstalledMs(miss.waited) > LONGEST_WAIT_MS) {
                findings.add(key.breach, miss::evidence);
            }
        });
        misses.clear();
    }

    private long unstalledMs(Span span) {
        long stalledMs = stalls.stream()
                .mapToLong(stall -> Math.max(0, Math.min(span.toMs, stall.toMs) - Math.max(span.fromMs, stall.fromMs)))
                .sum();
        return span.toMs - span.fromMs - stalledMs;
    }
}
