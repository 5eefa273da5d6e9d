package harborwatch.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.Main;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** How to run a node in a JVM of its own, just as the launcher would. */
public final class NodeProcess {
    private NodeProcess() {}

    public static List<String> command(Path nodeFile) throws IOException {
        return commandLine(List.of("node", nodeFile.toString()));
    }

    static List<String> commandLine(List<String> arguments) throws IOException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(options("/jvm.options"));
        command.addAll(options("/node.options"));
        String extra = Objects.requireNonNullElse(System.getenv("HARBOR_WATCH_JAVA_OPTS"), "");
        Arrays.stream(extra.split("\\s+")).filter(option -> !option.isEmpty()).forEach(command::add);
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
