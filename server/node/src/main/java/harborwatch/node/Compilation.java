package harborwatch.node;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** What the JVM has to compile with, which decides how long an idle node may rehearse. */
public enum Compilation {
    /** The rehearsal is short, and the time goes to the compilers. */
    PRECOMPILED(15_000),
    ON_SPARE_CORES(5_000),
    /** Several nodes on one machine, with under two cores each. In 5 s they would hardly get to the workers' code. */
    ON_SHARED_CORES(15_000),
    /** With no optimising compiler there is less to wait for. */
    QUICK_ON_ONE_CORE(15_000),
    /** What is left undone will be taken from the workers, so even a slow core gets time for the whole rehearsal. */
    FULL_ON_ONE_CORE(45_000);

    private static final int OPTIMISING_TIER = 4;
    /** Longer than nearly any one compilation, whose time is counted only at its end. */
    private static final long IDLE_FOR_MS = 500;

    private static final long IDLE_COMPILES_MS = 100;
    private static final long LONGEST_WAIT_MS = 20_000;
    private static final long POLL_MS = 10;

    final long longestIdleRehearsalMs;

    Compilation(long longestIdleRehearsalMs) {
        this.longestIdleRehearsalMs = longestIdleRehearsalMs;
    }

    static Compilation ofThisJvm(int nodesOnThisHost) {
        int cores = Runtime.getRuntime().availableProcessors();
        if (cores > 1) {
            return isPrecompiled() ? PRECOMPILED : cores < 2 * nodesOnThisHost ? ON_SHARED_CORES : ON_SPARE_CORES;
        }
        return Integer.parseInt(option("TieredStopAtLevel")) < OPTIMISING_TIER ? QUICK_ON_ONE_CORE : FULL_ON_ONE_CORE;
    }

    /** Whether the JVM was given the cache that {@code precompile} makes, and could use it. */
    public static boolean isPrecompiled() {
        return !option("AOTCache").isEmpty()
                && System.getProperty("java.vm.info").contains("sharing");
    }

    /** A precompiled node's rehearsal only fills their queues. What they have not finished when load comes, they take from the workers. */
    static void awaitIdleCompilers(BooleanSupplier cutShort) {
        if (!isPrecompiled()) {
            return;
        }
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        for (long waitedMs = 0; waitedMs < LONGEST_WAIT_MS; waitedMs += IDLE_FOR_MS) {
            long beforeMs = compilers.getTotalCompilationTime();
            for (long ms = 0; ms < IDLE_FOR_MS; ms += POLL_MS) {
                if (cutShort.getAsBoolean()) {
                    return;
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(POLL_MS));
            }
            if (compilers.getTotalCompilationTime() - beforeMs < IDLE_COMPILES_MS) {
                return;
            }
        }
    }

    private static String option(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }
}
