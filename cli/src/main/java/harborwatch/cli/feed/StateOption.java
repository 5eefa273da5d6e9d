package harborwatch.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.access.ClientOptions;
import harborwatch.feeds.live.StateFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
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
        return new StateFile(
                file != null ? file : usualPath(command, String.join(" ", cluster.identity(), socket, bbox)));
    }

    static Path usualPath(String command, String purpose) {
        String home = Objects.requireNonNullElse(
                System.getenv("XDG_STATE_HOME"), System.getProperty("user.home") + "/.local/state");
        return Path.of(home, "harbor-watch", command + "-" + UUID.nameUUIDFromBytes(purpose.getBytes(UTF_8)));
    }
}
