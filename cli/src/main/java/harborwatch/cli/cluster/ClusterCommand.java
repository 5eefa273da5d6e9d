package harborwatch.cli.cluster;

import harborwatch.cli.UserError;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = {
            "Runs a cluster of node processes on loopback, in the foreground.",
            "Prints 'ready' when observations can be saved. Run again on the same folder, it resumes."
        },
        footer = {"", "Example: harbor-watch cluster --nodes 3 --data coast --base-port 8400"})
final class ClusterCommand implements Callable<Integer> {
    private static final int DEFAULT_NODES = 3;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Default: 3, or as many as the folder has. A larger number than that adds nodes.")
    private @Nullable Integer nodes;

    @Option(names = "--data", paramLabel = "DIR", required = true, description = "For settings, data and logs.")
    private Path data = Path.of("");

    @Mixin
    private FoundingOptions founding = new FoundingOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (nodes != null && nodes < 1) {
            throw new UserError("--nodes must be 1 or more");
        }
        ClusterFolder folder = new ClusterFolder(data).exists() ? resumed() : created();
        var cluster = new LocalCluster(folder, System.err::println);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        cluster.startAll();
        cluster.awaitReady();
        System.err.println("serving on " + folder.urls() + "; the admin token is in " + folder.adminToken());
        System.out.println("ready");
        Thread.currentThread().join();
        return 0;
    }

    private ClusterFolder created() throws IOException {
        int count = Objects.requireNonNullElse(nodes, DEFAULT_NODES);
        return founding.create(data, Collections.nCopies(count, ClusterFolder.LOOPBACK), Map.of());
    }

    private ClusterFolder resumed() throws IOException {
        var folder = new ClusterFolder(data);
        // It is needed to tell when the nodes are ready.
        var _ = folder.readAdminToken();
        int basePort = folder.basePort();
        if (founding.basePort().orElse(basePort) != basePort) {
            throw new UserError("the cluster in " + data + " has the base port " + basePort);
        }
        founding.requireSettingsOf(folder);
        int existing = folder.nodes().size();
        int wanted = Objects.requireNonNullElse(nodes, existing);
        if (wanted < Math.min(existing, folder.config(folder.nodes().getFirst()).founders())) {
            throw new UserError("the cluster in %s has %d nodes; run them all, then use 'harbor-watch remove'"
                    .formatted(data, existing));
        }
        for (int node = existing + 1; node <= wanted; node++) {
            folder.add(founding.host(ClusterFolder.LOOPBACK, node), 0);
        }
        return folder;
    }
}
