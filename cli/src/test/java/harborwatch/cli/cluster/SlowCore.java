package harborwatch.cli.cluster;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** A core that is no faster than a stated speed on any machine, so that a bug which needs a shortage of CPU always shows. */
public final class SlowCore implements AutoCloseable {
    private static final long USUAL_SORT_MS =
            LongStream.range(0, 5).map(SlowCore::sortMs).min().orElseThrow();

    private final List<String> wrapper;
    private final List<Process> rivals = new ArrayList<>();

    public SlowCore(int core) {
        wrapper = List.of("taskset", "--cpu-list", String.valueOf(core));
    }

    /** What runs a command on it. */
    public List<String> wrapper() {
        return wrapper;
    }

    /** Starts busy processes there, until one more would need at least so long to sort a million random numbers. */
    public void slowTo(long sortMs) throws IOException {
        var busy = new ArrayList<>(wrapper);
        busy.addAll(List.of("timeout", "300", "sha256sum", "/dev/zero"));
        while ((rivals.size() + 1) * USUAL_SORT_MS < sortMs) {
            rivals.add(new ProcessBuilder(busy).start());
        }
    }

    @Override
    public void close() {
        rivals.forEach(Process::destroy);
    }

    /** In this thread's own time, which other work does not lengthen. */
    private static long sortMs(long seed) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        List<Long> numbers = new SplittableRandom(seed).longs(1_000_000).boxed().toList();
        long startNs = threads.getCurrentThreadCpuTime();
        new ArrayList<>(numbers).sort(null);
        return Math.max(1, (threads.getCurrentThreadCpuTime() - startNs) / 1_000_000);
    }
}
