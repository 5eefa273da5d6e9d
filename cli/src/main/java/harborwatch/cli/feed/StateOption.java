package harborwatch.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.access.ClientOptions;
import harborwatch.feeds.live.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where an output keeps what must outlast its restart. */
final class StateOption {
    @Option(
            names = "--state",
            paramLabel = "FILE",
            description =
                    "Keeps what receivers have been told, for a restart. Default: a file for this cluster, socket and box"
                            + " under $XDG_STATE_HOME/harbor-watch or ~/.local/state/harbor-watch.")
    private @Nullable Path file;

    StateFile of(String command, ClientOptions cluster, String socket, String bbox) throws IOException {
        if (file != null) {
            return new StateFile(file);
        }
        UnaryOperator<String> purpose = identity -> String.join(" ", identity, socket, bbox);
        Path usual = usualPath(command, purpose.apply(cluster.identity()));
        // 0.14.0 named it by the whole text of ca.pem.
        Optional<Path> earlier = cluster.authorityText()
                .map(text -> usualPath(command, purpose.apply(text)))
                .filter(Files::exists);
        if (earlier.isPresent()) {
            Files.move(earlier.get(), usual, StandardCopyOption.REPLACE_EXISTING);
        }
        return new StateFile(usual);
    }

    static Path usualPath(String command, String purpose) {
        String home = Objects.requireNonNullElse(
                System.getenv("XDG_STATE_HOME"), System.getProperty("user.home") + "/.local/state");
        return Path.of(home, "harbor-watch", command + "-" + UUID.nameUUIDFromBytes(purpose.getBytes(UTF_8)));
    }
}
