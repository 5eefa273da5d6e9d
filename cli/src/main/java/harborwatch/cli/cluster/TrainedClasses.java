package harborwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The classes that the training of {@code precompile} initialised. The JVM optimises a method only once all those that it met in the
 * training are initialised again, and some would wait for real traffic. See journal/precompiled-by-default.md.
 */
record TrainedClasses(Path file) {
    private static final Logger log = LoggerFactory.getLogger(TrainedClasses.class);
    /** It leaves out hidden classes, such as lambdas, which cannot be found by name. */
    private static final Pattern INITIALISED = Pattern.compile(" Initializing '([\\w/$]+)'");

    static TrainedClasses beside(Path cache) {
        return new TrainedClasses(cache.resolveSibling("node.classes"));
    }

    /** The JVM's option that logs them. */
    static String loggedTo(Path jvmLog) {
        return "-Xlog:class+init:file=" + jvmLog + "::filecount=0";
    }

    void saveFrom(Path jvmLog) throws IOException {
        var names = INITIALISED.matcher(Files.readString(jvmLog)).results();
        Files.write(file, names.map(name -> name.group(1).replace('/', '.')).toList());
    }

    void initialise() {
        try {
            Files.readAllLines(file).forEach(TrainedClasses::initialise);
        } catch (IOException e) {
            log.warn("trained-classes-unread file={} fix=\"run harbor-watch precompile\"", file);
        }
    }

    private static void initialise(String name) {
        try {
            Class.forName(name);
        } catch (ClassNotFoundException | LinkageError e) {
            // The JVM had made it on the fly, or it needs what this machine lacks.
            log.debug("class-not-initialised name={}", name);
        }
    }
}
