package harborwatch.cli.feed;

import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.feeds.live.Endpoint;
import harborwatch.feeds.live.Outlet;
import harborwatch.feeds.live.StateFile;
import harborwatch.feeds.output.Rounds;
import harborwatch.model.Bbox;
import harborwatch.model.FormatException;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What the commands share that send an area's tracks to a socket. */
final class AreaOptions {
    static final String FOOTER = "It leaves unencrypted, and tcp-listen asks its clients for no token.";

    @Parameters(
            paramLabel = "SOCKET",
            description =
                    "tcp-listen://HOST:PORT for receivers to connect to, or tcp://HOST:PORT or udp://HOST:PORT of one.")
    private String socket = "";

    @Option(names = "--bbox", paramLabel = "W,S,E,N", required = true, description = "The area.")
    private String bbox = "";

    @Option(names = "--interval", paramLabel = "SECONDS", description = "Between rounds, 1 to 10. Default: 3.")
    private int interval = 3;

    @Mixin
    private StateOption state = new StateOption();

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    StateFile stateOf(String command) throws IOException {
        return state.of(command, cluster, socket, bbox);
    }

    void send(Rounds.Format format) throws IOException, InterruptedException {
        if (interval < 1 || interval > 10) {
            throw new FormatException("--interval must be 1 to 10 seconds");
        }
        Bbox box = Bbox.parse(bbox);
        try (HarborClient client = cluster.connect();
                var outlet = new Outlet(Endpoint.parse(socket))) {
            Rounds.run(client, box, Duration.ofSeconds(interval), format, outlet);
        }
    }
}
