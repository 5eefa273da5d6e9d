package harborwatch.checker.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The cores that this process may run on, which under {@code taskset} or in a container need not start at 0. */
public final class Cores {
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final Pattern RANGE = Pattern.compile("([0-9]+)(?:-([0-9]+))?");

    private Cores() {}

    static String text(List<Integer> cores) {
        return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    static void holdThisProcessTo(List<Integer> cores) throws IOException {
        // A thread that ends meanwhile makes taskset fail, although all others have been moved.
        Shell.run(
                "sh",
                "-c",
                "taskset -a -p -c \"$0\" \"$1\" || true",
                text(cores),
                Long.toString(ProcessHandle.current().pid()));
    }

    public static List<Integer> allowed() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line -> parse(line).stream())
                .toList();
    }

    /** Reads a list such as {@code 0-3,8}. */
    public static List<Integer> parse(String text) {
        return RANGE.matcher(text)
                .results()
                .flatMap(range -> IntStream.rangeClosed(
                                Integer.parseInt(range.group(1)),
                                Integer.parseInt(range.group(range.group(2) == null ? 1 : 2)))
                        .boxed())
                .toList();
    }
}
