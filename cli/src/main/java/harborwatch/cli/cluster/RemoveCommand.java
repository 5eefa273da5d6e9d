package harborwatch.cli.cluster;

import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.io.PrintWriter;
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
        admin.awaitDrain(node, status -> status.nodes().stream().noneMatch(member -> member.id() == node), out);
        out.println("node " + node + " is removed");
        Optional<ClusterFolder> folder = folder().map(ClusterFolder::new);
        if (folder.isPresent()) {
            folder.get().retire(node);
            out.println(folder.get().authorityCertificate() + " now shuts out its key; give that file to every client");
        } else {
            out.println("clients trust its key until you run this again with --data, and give them the new ca.pem");
        }
    }
}
