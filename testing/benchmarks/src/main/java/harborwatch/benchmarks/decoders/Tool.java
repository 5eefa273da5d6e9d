package harborwatch.benchmarks.decoders;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Runs another program's decoder. */
final class Tool {
    private Tool() {}

    static void run(byte[] input, Consumer<String> outputLines, String... command) throws IOException {
        Path file = Files.write(Files.createTempFile("harbor-watch-", ".input"), input);
        try {
            Process process = new ProcessBuilder(command)
                    .redirectInput(file.toFile())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try (BufferedReader output = process.inputReader()) {
                output.lines().forEach(outputLines);
            }
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(command[0] + " failed with status " + process.exitValue());
            }
        } finally {
            Files.delete(file);
        }
    }
}
