package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.Main;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.config.NodeFile;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** How to run a node in a JVM of its own, with the options that the launcher would give it. */
public final class NodeProcess {
    // The optimising compiler would starve such nodes for minutes, and they must not count on each other's cores.
    // Without it the JVM would pick a fifth of the usual room for code, and keep collecting to stay within that.
    // Cores are shared out by thread, so a lone collector would make pauses long enough to start elections.
    // A compiler with a queue would drop its tasks and raise its thresholds, and leave most of the rehearsal
    // interpreted.
    private static final List<String> WHEN_CROWDED = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=1",
            "-XX:ReservedCodeCacheSize=240m",
            "-XX:ParallelGCThreads=10",
            "-XX:TieredCompileTaskTimeout=60000",
            "-XX:Tier3LoadFeedback=1000",
            "-XX:Tier3InvocationThreshold=30",
            "-XX:Tier3MinInvocationThreshold=16",
            "-XX:Tier3CompileThreshold=400",
            "-XX:Tier0InvokeNotifyFreqLog=4",
            "-D" + NodeFile.CROWDED_PROPERTY + "=true");

    private NodeProcess() {}

    public static List<String> command(Path nodeFile) throws IOException {
        var forCache = new ArrayList<String>();
        if (Files.exists(cache())) {
            forCache.add("-XX:AOTCache=" + cache());
            forCache.addAll(options("/precompiled.options"));
        }
        List<String> command = commandLine(forCache, List.of("node", nodeFile.toString()));
        if (isCrowded(NodeFile.read(nodeFile), Runtime.getRuntime().availableProcessors())) {
            command.addAll(1, WHEN_CROWDED);
        }
        return command;
    }

    /** Where {@code precompile} puts the JVM's ahead-of-time cache, and the launcher looks for it: with the jars. */
    static Path cache() {
        String firstJar = System.getProperty("java.class.path").split(File.pathSeparator, 2)[0];
        return Path.of(firstJar).toAbsolutePath().resolveSibling("node.aot");
    }

    /** Whether the nodes on this host have under three quarters of a core each. */
    static boolean isCrowded(NodeConfig node, int cores) {
        return 3L * node.nodesOnThisHost() > 4L * cores;
    }

    static List<String> commandLine(List<String> jvmOptions, List<String> arguments) throws IOException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options("/jvm.options"));
        command.addAll(options("/node.options"));
        command.add("-Djava.library.path=" + cache().resolveSibling("native"));
        command.addAll(jvmOptions);
        // The launcher sets the first where memory is short.
        Stream.of("HARBOR_WATCH_SMALL_HEAP", "HARBOR_WATCH_JAVA_OPTS")
                .flatMap(name ->
                        Arrays.stream(System.getenv().getOrDefault(name, "").split("\\s+")))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(arguments);
        return command;
    }

    private static List<String> options(String resource) throws IOException {
        try (InputStream in = Objects.requireNonNull(NodeProcess.class.getResourceAsStream(resource))) {
            return new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        }
    }
}
