package harborwatch.cli.cluster;

import harborwatch.cli.access.ClientOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that works on a running cluster. */
abstract class AdminCommand implements Callable<Integer> {
    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Spec
    private @Nullable CommandSpec spec;

    abstract void run(Admin admin, PrintWriter out) throws IOException, InterruptedException;

    /** Nodes to turn to once those that the user named have stopped answering. */
    List<URI> fallbacks(ClientOptions named) throws IOException, InterruptedException {
        return List.of();
    }

    /** The cluster's folder, if the user named one. */
    final Optional<Path> folder() {
        return Optional.ofNullable(
                Objects.requireNonNull(spec).findOption("--data").getValue());
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        PrintWriter out = Objects.requireNonNull(spec).commandLine().getOut();
        try (var admin = new Admin(cluster.reach(fallbacks(cluster)))) {
            run(admin, out);
        }
        out.flush();
        return 0;
    }
}
