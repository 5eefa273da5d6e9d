package harborwatch.node;

import com.sun.management.OperatingSystemMXBean;
import harborwatch.model.AwakeTime;
import harborwatch.node.gossip.Starvation;
import harborwatch.stream.gateway.Crowding;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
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

    static Crowding crowding() {
        var thread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("crowding").daemon().factory());
        return new Crowding(ThisProcess::stretch, thread, AwakeTime.ofProcess()::nowMs);
    }

    /** Its CPU time, divided by its cores. */
    static long usedMs() {
        return TimeUnit.NANOSECONDS.toMillis(SYSTEM.getProcessCpuTime()) / CORES;
    }

    /** Gives the part of its cores that it has used since it was last asked. Nodes on one host are taken to share them equally. */
    static DoubleSupplier usedShare(int nodesOnThisHost) {
        long[] last = {Timers.monotonicMs(), usedMs()};
        return () -> {
            long[] now = {Timers.monotonicMs(), usedMs()};
            double share = nodesOnThisHost * (double) (now[1] - last[1]) / (double) Math.max(1, now[0] - last[0]);
            System.arraycopy(now, 0, last, 0, now.length);
            return share;
        };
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
