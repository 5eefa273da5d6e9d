package harborwatch.cli.cluster;

import harborwatch.cli.UserError;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        description = {
            "Gives your word that a waiting node's disk is the one it last ran with, and has lost nothing.",
            "A node that has rebooted while a peer is down cannot tell that by itself, and waits. If your word is"
                    + " wrong, saved observations are lost. Bringing the peer back is always safe."
        },
        footer = {"", "Example: harbor-watch vouch --data coast 2 --disk-is-current"})
final class VouchCommand extends AdminCommand {
    @Parameters(paramLabel = "NODE")
    private int node;

    @Option(
            names = "--disk-is-current",
            description = "Your word. Without it, the command only says why the node waits.")
    private boolean diskIsCurrent;

    @Override
    void run(Admin admin, PrintWriter out) throws IOException {
        if (!diskIsCurrent) {
            String state = admin.status().nodes().stream()
                    .filter(member -> member.id() == node && member.waiting() != null)
                    .map(member -> "is waiting: " + member.waiting())
                    .findAny()
                    .orElse("is not known to be waiting");
            throw new UserError("node " + node + " " + state + ". To vouch for it, add --disk-is-current.");
        }
        out.println("released " + admin.vouch(node) + " waiting replicas on node " + node);
    }
}
