package harborwatch.cli.access;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** The token that a file holds now, so that it can be replaced under a command that runs for months. Thread-safe. */
final class TokenFile implements Supplier<String> {
    private final Path file;
    private String token;

    TokenFile(Path file, String token) {
        this.file = file;
        this.token = token;
    }

    /** While the file is missing, empty or spoilt, the last token serves. A pipe is read only once. */
    @Override
    public synchronized String get() {
        try {
            String found = Files.isRegularFile(file) ? Files.readString(file).strip() : "";
            token = found.matches("\\p{Graph}+") ? found : token;
            return token;
        } catch (IOException _) {
            return token;
        }
    }
}
