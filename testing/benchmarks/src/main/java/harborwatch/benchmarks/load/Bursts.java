package harborwatch.benchmarks.load;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.SplittableRandom;

/** Takes a share of the CPU from all nodes at once, in bursts of 20 to 200 ms, as a busy host does. */
final class Bursts implements AutoCloseable {
    private static final long SHORTEST_MS = 20;
    private static final long LONGEST_MS = 200;

    private final Thread thread;
    private volatile boolean closed;

    Bursts(Nodes nodes, double share, long seed) {
        var random = new SplittableRandom(seed);
        thread = Thread.ofPlatform().name("bursts").daemon().start(() -> {
            while (share > 0 && !closed) {
                long burstMs = random.nextLong(SHORTEST_MS, LONGEST_MS + 1);
                Uninterruptibles.sleepUninterruptibly(
                        Duration.ofMillis(Math.round((double) burstMs * (1 - share) / share)));
                nodes.signalAwake("STOP");
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(burstMs));
                nodes.signalAwake("CONT");
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
