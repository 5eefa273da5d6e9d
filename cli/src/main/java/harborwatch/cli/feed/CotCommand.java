package harborwatch.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.cli.access.ClientOptions;
import harborwatch.client.HarborClient;
import harborwatch.feeds.live.CotRelay;
import harborwatch.feeds.live.Endpoint;
import harborwatch.feeds.live.MutualTls;
import harborwatch.feeds.live.Outlet;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cot",
        description = "Send the live picture to TAK as Cursor-on-Target events.",
        footer = "Without --tak-key they leave unencrypted, and tcp-listen asks its clients for no token.")
final class CotCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "SOCKET",
            description = "tcp://HOST:PORT of a TAK server's input, udp://239.2.3.1:6969 for a TAK mesh, or"
                    + " tcp-listen://HOST:PORT for TAK clients to connect to.")
    private String socket = "";

    @Option(names = "--bbox", paramLabel = "W,S,E,N", description = "Only the tracks in this box.")
    private String bbox = "-180,-90,180,90";

    @Option(names = "--interval", paramLabel = "SECONDS", description = "Between rounds, 1 to 10. Default: 5.")
    private int interval = 5;

    @ArgGroup(exclusive = false)
    private @Nullable Keys keys;

    @Mixin
    private StateOption state = new StateOption();

    @Mixin
    private ClientOptions cluster = new ClientOptions();

    private static final class Keys {
        /** What a TAK server's scripts use unless they are told otherwise. */
        private static final String USUAL_PASSWORD = "atakatak";

        @Option(
                names = "--tak-key",
                paramLabel = "FILE",
                required = true,
                description = "Use mutual TLS, with the key and certificate in this .p12 file.")
        private Path own = Path.of("");

        @Option(
                names = "--tak-ca",
                paramLabel = "FILE",
                required = true,
                description = "The authority of the other end's certificate, as .pem or .p12.")
        private Path authorities = Path.of("");

        @Option(
                names = "--tak-password-file",
                paramLabel = "FILE",
                description = "Has the password of the .p12 files. Default: TAK's usual one.")
        private @Nullable Path passwordFile;

        MutualTls load() throws IOException {
            String password = passwordFile == null
                    ? USUAL_PASSWORD
                    : Files.readString(passwordFile)
                            .replace("\uFEFF", "")
                            .lines()
                            .findFirst()
                            .orElse("");
            return MutualTls.load(own, authorities, password.toCharArray());
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        MutualTls tls = keys == null ? null : keys.load();
        try (HarborClient client = cluster.connect();
                var outlet = new Outlet(Endpoint.parse(socket), tls)) {
            String path = "/v1/cot?interval_s=" + interval + "&bbox=" + URLEncoder.encode(bbox, UTF_8);
            CotRelay.run(
                    client,
                    path,
                    Duration.ofSeconds(Math.max(1, interval)),
                    outlet,
                    state.of("cot", cluster, socket, bbox));
        }
        return 0;
    }
}
