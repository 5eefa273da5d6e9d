package harborwatch.cli.access;

import harborwatch.cli.UserError;
import harborwatch.client.HarborClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches a cluster. No option takes the token itself, which other users could read in {@code ps}. */
public final class ClientOptions {
    private static final String TOKEN_VARIABLE = "HARBOR_WATCH_TOKEN";

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "The folder of a cluster made here. It supplies the addresses, admin token and authority.")
    private @Nullable Path data;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:HARBOR_WATCH_URL}",
            description = "One or more nodes, as in https://node1:8401. Default: $HARBOR_WATCH_URL.")
    private @Nullable List<URI> urls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file that holds the token. Default: the token in $" + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:HARBOR_WATCH_CA}",
            description = "The cluster's ca.pem, for https. Default: $HARBOR_WATCH_CA.")
    private @Nullable Path authority;

    public HarborClient connect() throws IOException {
        List<URI> nodes = nodes();
        Path pem = authority == null && data != null && Files.exists(data.resolve("ca.pem"))
                ? data.resolve("ca.pem")
                : authority;
        try {
            return pem == null
                    ? new HarborClient(nodes, token())
                    : new HarborClient(nodes, token(), HarborClient.trusting(pem));
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }

    public List<URI> nodes() throws IOException {
        if (urls != null) {
            return urls;
        }
        if (data == null) {
            throw new UserError("say which cluster: --data DIR for one made here, or --url");
        }
        return Files.readAllLines(data.resolve("urls")).stream()
                .map(URI::create)
                .toList();
    }

    public String token() throws IOException {
        String fromEnvironment = System.getenv(TOKEN_VARIABLE);
        if (tokenFile != null) {
            return Files.readString(tokenFile).strip();
        }
        if (fromEnvironment != null) {
            return fromEnvironment;
        }
        if (data == null) {
            throw new UserError("give a token: --token-file FILE, or $" + TOKEN_VARIABLE);
        }
        return Files.readString(data.resolve("admin.token")).strip();
    }
}
