package harborwatch.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long one thread has waited for a core, as Linux counts it. Elsewhere no thread seems to wait. */
final class CpuWaits {
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

    private long waitedNs;
    private long askedAtNs = System.nanoTime();

    /** The share of the time since the last call. Always to be called on the same thread. */
    double shareSinceAsked() {
        long nowNs = System.nanoTime();
        long waitedNowNs = readWaitedNs();
        double share = waitedNs == 0 ? 0 : (double) (waitedNowNs - waitedNs) / Math.max(1, nowNs - askedAtNs);
        waitedNs = waitedNowNs;
        askedAtNs = nowNs;
        return share;
    }

    private static long readWaitedNs() {
        try {
            return Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
            return 0;
        }
    }
}
