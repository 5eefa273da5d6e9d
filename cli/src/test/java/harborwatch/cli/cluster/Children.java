package harborwatch.cli.cluster;

import java.util.List;

/** Ends the processes that a test has started. */
final class Children {
    private Children() {}

    /** One that ended long ago may have passed its pid on, and {@code onExit} and {@code descendants} go by the pid. */
    static void killAll(List<Process> processes) throws InterruptedException {
        for (Process process : processes) {
            if (process.isAlive()) {
                process.descendants().forEach(descendant -> {
                    descendant.destroyForcibly();
                    descendant.onExit().join();
                });
            }
            process.destroyForcibly().waitFor();
        }
    }
}
