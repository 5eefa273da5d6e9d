package harborwatch.checker.flood;

import harborwatch.checker.run.Inlet;
import harborwatch.model.DistressLane;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts what becomes of the rows that pass it, by the second of the run in which they were sent. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // The counts lie in one array.
final class Meter implements Inlet {
    private static final long ANSWER_DUE_MS = 2_000;

    enum Count {
        SENT,
        SAVED,
        OVERLOAD,
        /** Not answered in time, or not at all. */
        SLOW,
        DISTRESS,
        DISTRESS_UNSAVED
    }

    private static final int COUNTS = Count.values().length;

    private final Inlet inlet;
    private final InstantSource clock;
    private final long startMs;
    private final int seconds;
    private final AtomicLongArray counts;

    Meter(Inlet inlet, InstantSource clock, long startMs, int seconds) {
        this.inlet = inlet;
        this.clock = clock;
        this.startMs = startMs;
        this.seconds = seconds;
        counts = new AtomicLongArray((seconds + 1) * COUNTS);
    }

    @Override
    public CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows) {
        long sentMs = clock.millis();
        return inlet.send(rows).thenApply(verdicts -> {
            boolean isSlow = clock.millis() - sentMs > ANSWER_DUE_MS;
            long[] these = new long[COUNTS];
            for (int row = 0; row < rows.size(); row++) {
                Verdict verdict = verdicts.apply(row);
                these[Count.SENT.ordinal()]++;
                these[Count.SAVED.ordinal()] += verdict == Verdict.SAVED ? 1 : 0;
                these[Count.OVERLOAD.ordinal()] += verdict == Verdict.OVERLOAD ? 1 : 0;
                these[Count.SLOW.ordinal()] += verdict == null || isSlow ? 1 : 0;
                if (DistressLane.isDistress(rows, row)) {
                    these[Count.DISTRESS.ordinal()]++;
                    these[Count.DISTRESS_UNSAVED.ordinal()] += verdict == Verdict.SAVED ? 0 : 1;
                }
            }
            int first = COUNTS * Math.clamp((sentMs - startMs) / 1_000, 0, seconds);
            IntStream.range(0, COUNTS).forEach(count -> counts.addAndGet(first + count, these[count]));
            return verdicts;
        });
    }

    long sum(Count count, int fromSecond, int toSecond) {
        return IntStream.range(fromSecond, toSecond)
                .mapToLong(second -> counts.get(second * COUNTS + count.ordinal()))
                .sum();
    }
}
