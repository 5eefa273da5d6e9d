package harborwatch.cli.cluster;

import harborwatch.cli.UserError;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "add",
        description = "Writes the file of a new node. It joins, and takes its share of the work, when it first runs.",
        footer = {
            "",
            "Examples:",
            "  harbor-watch add --data coast east --site a",
            "  harbor-watch add --data coast spare --replaces 2"
        })
final class AddCommand implements Callable<Integer> {
    @Option(names = "--data", paramLabel = "DIR", required = true, description = "The folder that init wrote.")
    private Path data = Path.of("");

    @Parameters(paramLabel = "HOST", description = "The machine's name or address; 127.0.0.1 for a local cluster.")
    private String host = "";

    @Option(
            names = {"--site", "--zone"},
            paramLabel = "SITE",
            description = "Default: that of the node replaced, or 'main'.")
    private @Nullable String zone;

    @Option(names = "--replaces", paramLabel = "NODE", description = "A node, dead or alive, whose place it takes.")
    private int replaces;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        var folder = new ClusterFolder(data);
        if (replaces != 0 && !folder.nodes().contains(replaces)) {
            throw new UserError("there is no node " + replaces + " in " + data);
        }
        String usualZone = replaces == 0
                ? Host.DEFAULT_ZONE
                : folder.config(replaces).self().zone();
        int node = folder.add(new Host(host, Objects.requireNonNullElse(zone, usualZone)), replaces);
        System.out.println(InitCommand.howToStart(folder, node, host));
        if (replaces != 0) {
            spec.commandLine()
                    .getOut()
                    .printf(
                            "Once it runs, shut out the old node's key: harbor-watch remove --data %s %d%n",
                            data, replaces);
        }
        if (folder.nodes().size() == 2) {
            System.out.println(
                    folder.nodeFile(folder.nodes().getFirst()) + " has changed too; replace any copy of it.");
        }
        return 0;
    }
}
