package harborwatch.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** What the JVM has to compile with, which decides how long an idle node may rehearse. */
enum Compilation {
    ON_SPARE_CORES(5_000),
    /** Several nodes on one machine, with under two cores each. In 5 s they would hardly get to the workers' code. */
    ON_SHARED_CORES(15_000),
    /** With no optimising compiler there is less to wait for. */
    QUICK_ON_ONE_CORE(15_000),
    /** What is left undone will be taken from the workers, so even a slow core gets time for the whole rehearsal. */
    FULL_ON_ONE_CORE(45_000);

    private static final int OPTIMISING_TIER = 4;

    final long longestIdleRehearsalMs;

    Compilation(long longestIdleRehearsalMs) {
        this.longestIdleRehearsalMs = longestIdleRehearsalMs;
    }

    static Compilation ofThisJvm(int nodesOnThisHost) {
        int cores = Runtime.getRuntime().availableProcessors();
        if (cores > 1) {
            return cores < 2 * nodesOnThisHost ? ON_SHARED_CORES : ON_SPARE_CORES;
        }
        String highestTier = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue();
        return Integer.parseInt(highestTier) < OPTIMISING_TIER ? QUICK_ON_ONE_CORE : FULL_ON_ONE_CORE;
    }
}
