package harborwatch.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "sensor",
        description =
                "Mutes a faulty sensor, whose reports are then refused; unmutes it; or forgets one that is gone for good.",
        footer = {"", "Example: harbor-watch sensor --data coast mute radar-07"})
final class SensorCommand extends AdminCommand {
    private enum Action {
        MUTE,
        UNMUTE,
        FORGET
    }

    @Parameters(index = "0", paramLabel = "mute|unmute|forget")
    private Action action = Action.MUTE;

    @Parameters(index = "1", paramLabel = "NAME")
    private String sensor = "";

    @Override
    void run(Admin admin, PrintWriter out) throws IOException {
        String verb = action.name().toLowerCase(Locale.ROOT);
        admin.changeSensor(sensor, verb);
        out.println(sensor + " is " + (action == Action.FORGET ? "forgotten, until it reports again" : verb + "d"));
    }
}
