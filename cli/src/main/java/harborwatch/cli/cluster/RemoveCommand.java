package harborwatch.cli.cluster;

import harborwatch.api.cluster.ClusterStatus;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.io.PrintWriter;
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
