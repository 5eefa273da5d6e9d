package harborwatch.cli.cluster;

import harborwatch.api.cluster.ClusterStatus;
import harborwatch.cli.access.ClientOptions;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        description = "Drains a node, dead or alive, and shuts it out for good. If it is running, it then stops.",
        footer = {"", "Example: harbor-watch remove --data coast 4"})
final class RemoveCommand extends AdminCommand {
    @Parameters(paramLabel = "NODE")
    private int node;

    /** A removed node stops before it can say so. One that is down may have been removed too, and gets no token. */
    @Override
    List<URI> fallbacks(ClientOptions named) throws IOException, InterruptedException {
        try (var admin = new Admin(named.reach())) {
            ClusterStatus status = admin.status();
            return status.node() != node
                    ? List.of()
                    : status.nodes().stream()
                            .filter(other -> other.id() != node && other.up())
                            .map(other -> URI.create(other.url()))
                            .toList();
        }
    }

    @Override
    void run(Admin admin, PrintWriter out) throws IOException, InterruptedException {
        admin.remove(node);
        ClusterStatus status = admin.awaitDrain(node, view -> view.hasRemoved(node), out);
        out.println("node " + node + " is removed");
        Optional<ClusterFolder> folder = folder().map(ClusterFolder::new);
        if (folder.isPresent()) {
            List<Integer> members =
                    status.nodes().stream().map(ClusterStatus.Node::id).toList();
            folder.get().retire(Objects.requireNonNullElse(status.removed(), List.of(node)), members);
            out.println(folder.get().authorityCertificate() + " now shuts out its key; give that file to every client");
        } else {
            out.println("clients trust its key until you run this again with --data, and give them the new ca.pem");
        }
    }
}
