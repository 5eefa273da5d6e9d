package harborwatch.cli.feed;

import harborwatch.feeds.output.NmeaRelay;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "nmea",
        description = "Send an area's live picture to chart plotters as NMEA 0183.",
        footer = AreaOptions.FOOTER)
final class NmeaCommand implements Callable<Integer> {

    @Option(
            names = "--origin",
            paramLabel = "LAT,LON",
            description =
                    "Where the plotter is. Adds TTM, which has a target's speed and course, and its range and bearing from there.")
    private @Nullable String origin;

    @Mixin
    private AreaOptions area = new AreaOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        area.send(new NmeaRelay(origin == null ? null : NmeaRelay.Origin.parse(origin), area.stateOf("nmea")));
        return 0;
    }
}
