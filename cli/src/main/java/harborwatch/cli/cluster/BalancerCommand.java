package harborwatch.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "balancer",
        description = "Switches the automatic splitting and moving of cells on or off. It starts on.",
        footer = {"", "Example: harbor-watch balancer --data coast off"})
final class BalancerCommand extends AdminCommand {
    private enum Switch {
        ON,
        OFF
    }

    @Parameters(paramLabel = "on|off")
    private Switch wanted = Switch.ON;

    @Override
    void run(Admin admin, PrintWriter out) throws IOException {
        admin.setBalancing(wanted == Switch.ON);
        out.println("the balancer is " + (wanted == Switch.ON ? "on" : "off"));
    }
}
