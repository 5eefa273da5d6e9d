package harborwatch.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM's compilers give way to the workers, which a first load sets all going at once. The JVM's own option for
 * this prints a warning unless it runs as root. See journal/cold-start.md.
 */
final class CompilerPriority {
    private static final Logger log = LoggerFactory.getLogger(CompilerPriority.class);
    /** With fewer, a heavy load could starve the compilers, and stay heavy for want of them. */
    private static final int LEAST_CORES = 3;

    private static final String NICENESS = "7";

    private CompilerPriority() {}

    /** Compiler threads that start later are children of these, and inherit it. It needs Linux. */
    static void lower(long coresForThisNode) {
        if (coresForThisNode < LEAST_CORES) {
            return;
        }
        var command = new ArrayList<>(List.of("renice", "-n", NICENESS, "-p"));
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (Files.readString(thread.resolve("comm")).contains(" CompilerThre")) {
                    command.add(thread.getFileName().toString());
                }
            }
            new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            log.debug("compiler-priority-unchanged", e);
        }
    }
}
