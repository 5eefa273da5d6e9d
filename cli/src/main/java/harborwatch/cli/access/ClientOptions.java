package harborwatch.cli.access;

import com.google.common.base.Splitter;
import harborwatch.cli.UserError;
import harborwatch.client.HarborClient;
import harborwatch.node.config.ClusterFolder;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches a cluster. No option takes the token itself, which other users could read in {@code ps}. */
public final class ClientOptions {
    private static final String URL_VARIABLE = "HARBOR_WATCH_URL";
    private static final String TOKEN_VARIABLE = "HARBOR_WATCH_TOKEN";
    private static final String AUTHORITY_VARIABLE = "HARBOR_WATCH_CA";

    private final Map<String, String> environment;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "The folder of a cluster made here. It supplies the addresses, admin token and authority,"
                    + " in place of those in the environment.")
    private @Nullable Path data;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "One or more nodes, as in https://node1:8401. Default: $HARBOR_WATCH_URL.")
    private @Nullable List<URI> urls;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description =
                    "A file that holds the token, and may be replaced while the command runs. Default: the token in $"
                            + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "The cluster's ca.pem, for https. Default: $HARBOR_WATCH_CA.")
    private @Nullable Path authority;

    public ClientOptions() {
        this(System.getenv());
    }

    ClientOptions(Map<String, String> environment) {
        this.environment = environment;
    }

    /** For a command that goes on trying by itself. */
    public HarborClient connect() throws IOException {
        return connectTo(nodes().stream().distinct().toList());
    }

    /** For a command that would end at a proxy's passing answer. This waits that out. */
    public HarborClient reach() throws IOException, InterruptedException {
        return reach(List.of());
    }

    /** Also some further nodes, which are tried last. */
    public HarborClient reach(List<URI> others) throws IOException, InterruptedException {
        HarborClient client = connectTo(
                Stream.concat(nodes().stream(), others.stream()).distinct().toList());
        try {
            client.awaitNode();
            return client;
        } catch (IOException | InterruptedException e) {
            client.close();
            throw e;
        }
    }

    /** One that tries the nodes from the one at an index round. */
    public HarborClient connectFrom(int index) throws IOException {
        var order = new ArrayList<>(nodes());
        Collections.rotate(order, -index);
        return connectTo(order);
    }

    private HarborClient connectTo(List<URI> nodes) throws IOException {
        try {
            String first = token();
            return new HarborClient(nodes, tokenFile == null ? () -> first : new TokenFile(tokenFile, first), tls());
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }

    /** Trusts the cluster's own authority if it is known, and else those that the JDK trusts. */
    public SSLContext tls() throws IOException {
        Path pem = authorityFile();
        try {
            return pem == null ? SSLContext.getDefault() : HarborClient.trusting(pem);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Tells one cluster from another. The key of its authority, if it has one, outlasts a change of nodes. */
    public String identity() throws IOException {
        Path file = authorityFile();
        if (file == null) {
            return nodes().toString();
        }
        try (InputStream in = Files.newInputStream(file)) {
            PublicKey key = CertificateFactory.getInstance("X.509")
                    .generateCertificate(in)
                    .getPublicKey();
            return HexFormat.of().formatHex(key.getEncoded());
        } catch (CertificateException e) {
            throw new UserError(file + " holds no certificate", e);
        }
    }

    public Optional<String> authorityText() throws IOException {
        Path pem = authorityFile();
        return pem == null ? Optional.empty() : Optional.of(Files.readString(pem, StandardCharsets.ISO_8859_1));
    }

    private @Nullable Path authorityFile() {
        if (authority != null) {
            return authority;
        }
        return variable(AUTHORITY_VARIABLE)
                .map(Path::of)
                .orElse(data == null ? null : new ClusterFolder(data).authorityCertificate());
    }

    /** An environment that has addresses describes a cluster, which need not be the one that {@code --data} names. */
    private Optional<String> variable(String name) {
        return data != null && environment.containsKey(URL_VARIABLE)
                ? Optional.empty()
                : Optional.ofNullable(environment.get(name));
    }

    public List<URI> nodes() throws IOException {
        if (urls != null) {
            return urls;
        }
        if (data == null) {
            String addresses = variable(URL_VARIABLE)
                    .orElseThrow(() -> new UserError("say which cluster: --data DIR for one made here, or --url"));
            try {
                return Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .splitToStream(addresses)
                        .map(URI::create)
                        .toList();
            } catch (IllegalArgumentException e) {
                throw new UserError("$" + URL_VARIABLE + " is not a list of addresses: " + e.getMessage(), e);
            }
        }
        var folder = new ClusterFolder(data);
        if (!folder.exists()) {
            throw new UserError(data + " holds no cluster");
        }
        return folder.urls();
    }

    public String token() throws IOException {
        String fromEnvironment = variable(TOKEN_VARIABLE).orElse(null);
        if (tokenFile != null) {
            return tokenIn(tokenFile);
        }
        if (fromEnvironment != null) {
            return fromEnvironment;
        }
        if (data == null) {
            throw new UserError("give a token: --token-file FILE, or $" + TOKEN_VARIABLE);
        }
        return new ClusterFolder(data).readAdminToken();
    }

    private static String tokenIn(Path file) throws IOException {
        String token = Files.readString(file).strip();
        if (token.isEmpty()) {
            throw new UserError(
                    file + " is empty. If that was the last admin token, docs/security.md says how to make another");
        }
        return token;
    }
}
