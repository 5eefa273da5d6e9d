package harborwatch.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

@Command(
        name = "finalize",
        description = {
            "Ends an upgrade, once every node runs the new release, by raising the cluster's level.",
            "Until then a node can go back to the release before. Afterwards it cannot."
        },
        footer = {"", "Example: harbor-watch finalize --data coast"})
final class FinalizeCommand extends AdminCommand {
    @Override
    void run(Admin admin, PrintWriter out) throws IOException {
        out.println(admin.finalizeUpgrade().describeLevel());
    }
}
