package harborwatch.cli.feed;

import harborwatch.cli.access.ClientOptions;
import harborwatch.client.Follower;
import harborwatch.client.HarborClient;
import harborwatch.feeds.live.Endpoint;
import harborwatch.feeds.live.Outlet;
import harborwatch.feeds.plotter.NmeaRelay;
import harborwatch.model.Bbox;
import harborwatch.model.FormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "nmea",
        description = "Send an area's live picture to chart plotters as NMEA 0183.",
        footer = "It leaves unencrypted, and tcp-listen asks its clients for no token.")
final class NmeaCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "SOCKET",
            description =
                    "tcp-listen://HOST:PORT for plotters to connect to, or tcp://HOST:PORT or udp://HOST:PORT of one.")
    private String socket = "";

    @Option(names = "--bbox", paramLabel = "W,S,E,N", required = true, description = "The area.")
    private String bbox = "";

    @Option(names = "--interval", paramLabel = "SECONDS", description = "Between rounds, 1 to 10. Default: 3.")
    private int interval = 3;

    @Option(
            names = "--origin",
            paramLabel = "LAT,LON",
            description =
                    "Where the plotter is. Adds TTM, which has a target's speed and course, and its range and bearing from there.")
    private @Nullable String origin;

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (interval < 1 || interval > 10) {
            throw new FormatException("--interval must be 1 to 10 seconds");
        }
        Bbox box = Bbox.parse(bbox);
        NmeaRelay.Origin from = origin == null ? null : NmeaRelay.Origin.parse(origin);
        try (HarborClient client = cluster.connect();
                var outlet = new Outlet(Endpoint.parse(socket));
                Follower view = client.view(
                        box,
                        new NmeaRelay(Duration.ofSeconds(interval), from, InstantSource.system(), outlet::sendRound))) {
            view.done().get();
        } catch (ExecutionException e) {
            Throwable cause =
                    e.getCause() instanceof UncheckedIOException unchecked ? unchecked.getCause() : e.getCause();
            throw cause instanceof IOException failure ? failure : new IOException(cause);
        }
        return 0;
    }
}
