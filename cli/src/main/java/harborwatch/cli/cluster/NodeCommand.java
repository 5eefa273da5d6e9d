package harborwatch.cli.cluster;

import harborwatch.cli.UserError;
import harborwatch.node.Node;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.config.NodeFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = {
            "Runs one node in the foreground.",
            "This is also how a node is restarted, whatever became of its data folder. On SIGINT or SIGTERM it hands"
                    + " its work to the others first."
        },
        footer = {"", "Example: harbor-watch node coast/node-1.yaml"})
final class NodeCommand implements Callable<Integer> {
    private static final Logger log = LoggerFactory.getLogger(NodeCommand.class);
    private static final int BROKEN_INVARIANT = 70;
    private static final long STOP_TIMEOUT_MS = 8000;

    @Parameters(paramLabel = "FILE", description = "The node's YAML file, as init, add or cluster wrote it.")
    private Path file = Path.of("");

    @Option(
            names = "--state",
            paramLabel = "DIR",
            description = "Where the node writes its data and all else, if the file's own folder is read-only.")
    private @Nullable Path state;

    @Option(
            names = "--listen",
            paramLabel = "HOST",
            description = "The address that the client port binds in place of the file's, such as 0.0.0.0 for all.")
    private @Nullable String listen;

    @Override
    public Integer call() throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(failure));
        NodeConfig config = state == null ? NodeFile.read(file) : NodeFile.read(file, state);
        if (listen != null) {
            config = config.withClientPortOn(listen);
        }
        Path pidFolder = config.pidFile().resolveSibling("");
        if (!Files.isWritable(Files.exists(config.pidFile()) ? config.pidFile() : pidFolder)) {
            throw new UserError(
                    "cannot write in " + pidFolder + "; name a folder that this user can write in with --state");
        }
        HeapPages.fetchInBackground(config.nodesOnThisHost());
        CompilerPriority.lower(Runtime.getRuntime().availableProcessors() / config.nodesOnThisHost());
        var node = new Node(config, NodeCommand::halt);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "stop"));
        node.serve(Rehearsal::run);
        return 0;
    }

    /** Nothing is flushed or handed over: a crash is always safe, whereas the state may no longer be. */
    private static void halt(Throwable failure) {
        log.error("halting thread={}", Thread.currentThread().getName(), failure);
        Runtime.getRuntime().halt(BROKEN_INVARIANT);
    }

    private static void stop(Node node) {
        Thread closing = Thread.ofPlatform().daemon().name("closing").start(() -> {
            try {
                node.close();
            } catch (IOException e) {
                log.warn("stop-incomplete reason=\"{}\"", e.getMessage());
            }
        });
        try {
            closing.join(STOP_TIMEOUT_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
