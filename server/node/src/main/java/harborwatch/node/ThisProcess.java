package harborwatch.node;

import com.sun.management.OperatingSystemMXBean;
import harborwatch.node.gossip.Starvation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures what this process gets of its cores. */
final class ThisProcess {
    /** A few of a scheduler's slices. */
    private static final long TIMED_TASK_NS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private ThisProcess() {}

    static Starvation.Gauges gauges(LongSupplier workersWaitedMs) {
        return new Starvation.Gauges(Timers::monotonicMs, workersWaitedMs, ThisProcess::usedMs, ThisProcess::stretch);
    }

    /** Its CPU time, divided by its cores. */
    static long usedMs() {
        return TimeUnit.NANOSECONDS.toMillis(SYSTEM.getProcessCpuTime()) / CORES;
    }

    private static double stretch() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNs = System.nanoTime();
        long untilCpuNs = threads.getCurrentThreadCpuTime() + TIMED_TASK_NS;
        while (threads.getCurrentThreadCpuTime() < untilCpuNs) {
            Thread.onSpinWait();
        }
        return (double) (System.nanoTime() - startNs) / TIMED_TASK_NS;
    }
}
