package harborwatch.storage.raft;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * How long a node lets another be silent before it gives up on it. The time doubles with each false alarm, so that a
 * starved cluster gets slow instead of holding elections without end. A minute without one puts it back.
 */
public final class Patience {
    private static final Duration USUAL = Duration.ofMillis(500);
    private static final int MOST_DOUBLINGS = 3;
    private static final Duration FALSE_IF_BACK_WITHIN = Duration.ofSeconds(3);
    private static final Duration MEMORY = Duration.ofMinutes(1);

    private final LongSupplier nanoClock;
    private final Map<Integer, Long> givenUpNs = new ConcurrentHashMap<>();
    private int doublings;
    private long falseAlarmNs;

    public Patience(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized Duration silence() {
        if (nanoClock.getAsLong() - falseAlarmNs > MEMORY.toNanos()) {
            doublings = 0;
        }
        return USUAL.multipliedBy(1L << doublings);
    }

    boolean isStretched() {
        return !silence().equals(USUAL);
    }

    void onGivenUp(int node) {
        givenUpNs.put(node, nanoClock.getAsLong());
    }

    void onHeard(int node) {
        Long sinceNs = givenUpNs.remove(node);
        if (sinceNs != null && nanoClock.getAsLong() - sinceNs < FALSE_IF_BACK_WITHIN.toNanos()) {
            synchronized (this) {
                doublings = isStretched() ? Math.min(MOST_DOUBLINGS, doublings + 1) : 1;
                falseAlarmNs = nanoClock.getAsLong();
            }
        }
    }
}
