package harborwatch.cli.cluster;

import harborwatch.api.cluster.ClusterStatus;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description = {
            "Moves every copy off a node, and waits until that is done. The node still answers clients.",
            "A restart needs no drain."
        },
        footer = {"", "Example: harbor-watch drain --data coast 4"})
final class DrainCommand extends AdminCommand {
    @Parameters(paramLabel = "NODE")
    private int node;

    @Option(names = "--undo", description = "Let the node take copies again.")
    private boolean undo;

    @Override
    void run(Admin admin, PrintWriter out) throws IOException, InterruptedException {
        if (undo) {
            admin.activate(node);
            out.println("node " + node + " is active");
            return;
        }
        admin.drain(node);
        admin.awaitDrain(node, this::isDrained, out);
        out.println("node " + node + " holds no copies");
    }

    private boolean isDrained(ClusterStatus status) {
        return status.hasRemoved(node) || (status.member(node).isPresent() && status.copiesOn(node) == 0);
    }
}
