package harborwatch.cli.cluster;

import harborwatch.cli.UserError;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "move-cell",
        description = "Gives a cell to a shard, and waits until it has it. The balancer may later move it again.",
        footer = {"", "Example: harbor-watch move-cell --data coast 14a704 3"})
final class MoveCellCommand extends AdminCommand {
    @Parameters(index = "0", paramLabel = "CELL", description = "An S2 token as status shows it, or a cell within one.")
    private String cell = "";

    @Parameters(index = "1", paramLabel = "SHARD")
    private int shard;

    @Override
    void run(Admin admin, PrintWriter out) throws IOException {
        if (!cell.matches("\\p{XDigit}+")) {
            throw new UserError("'" + cell + "' is not an S2 token, which has only hexadecimal digits");
        }
        admin.moveCell(cell, shard);
        out.println("shard " + shard + " has cell " + cell);
    }
}
