package harborwatch.node;

import com.google.common.collect.Lists;
import harborwatch.api.cluster.CertificateEndpoint;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.tls.Pem;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.X509KeyManager;
import org.bouncycastle.asn1.x509.GeneralName;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The certificate that a node shows to clients. The operator's own is read again when its files change. Thread-safe. */
final class ClientPortTls {
    static final long REVIEW_EVERY_MS = 2_000;

    private static final Logger log = LoggerFactory.getLogger(ClientPortTls.class);
    private static final Duration WARN_EVERY = Duration.ofHours(6);

    private record Keys(PemKeyCertOptions options, Instant starts, Instant expires, List<String> names) {}

    private final Optional<NodeConfig.Https> files;
    private final Vertx vertx;
    private final InstantSource clock;
    private volatile @Nullable Keys keys;
    private Instant warnAgain = Instant.MIN;
    private String lastFault = "";

    ClientPortTls(NodeConfig config, Vertx vertx, InstantSource clock) throws IOException {
        this.vertx = vertx;
        this.clock = clock;
        files = config.https();
        if (files.isPresent()) {
            keys = operators(files.get(), null);
        } else if (config.advertisesTls()) {
            X509Certificate own = config.credentials().certificate();
            var options = new PemKeyCertOptions()
                    .setCertValue(Buffer.buffer(Pem.of(own)))
                    .setKeyValue(Buffer.buffer(Pem.of(config.credentials().key())));
            keys = new Keys(
                    options, own.getNotBefore().toInstant(), own.getNotAfter().toInstant(), List.of());
        }
        warnOfExpiry();
    }

    /** Null if the node serves plain HTTP. */
    @Nullable
    KeyCertOptions keys() {
        Keys now = keys;
        return now == null ? null : now.options;
    }

    Optional<String> whyNotReady() {
        return expiry().filter(clock.instant()::isAfter).map(time -> "this node's certificate expired at " + time);
    }

    void measureIn(PrometheusRegistry metrics) {
        GaugeWithCallback.builder()
                .name("harborwatch_client_tls_seconds_left")
                .help("Until the certificate that clients see expires. Infinite without TLS.")
                .callback(gauge -> gauge.call(expiry().map(time ->
                                (double) Duration.between(clock.instant(), time).toSeconds())
                        .orElse(Double.POSITIVE_INFINITY)))
                .register(metrics);
    }

    /** Gives the new keys if the files have changed. Faulty ones, as in the middle of a renewal, change nothing. It blocks. */
    synchronized Optional<KeyCertOptions> review() {
        warnOfExpiry();
        try {
            Keys read = files.isEmpty() ? keys : operators(files.get(), keys);
            if (read == null || read.equals(keys)) {
                lastFault = "";
                return Optional.empty();
            }
            if (clock.instant().isBefore(read.starts) || clock.instant().isAfter(read.expires)) {
                throw new IOException("the new one is valid only from %s to %s".formatted(read.starts, read.expires));
            }
            log.info("certificate-renewed expires={}", read.expires);
            keys = read;
            return Optional.of(read.options);
        } catch (IOException e) {
            if (!lastFault.equals(e.toString())) {
                log.warn("certificate-not-renewed detail=\"{}; the one before stays in use\"", e.getMessage());
            }
            lastFault = e.toString();
            return Optional.empty();
        }
    }

    /** The hosts that the operator's certificate is for. */
    List<String> names() {
        return Optional.ofNullable(keys).map(Keys::names).orElse(List.of());
    }

    Optional<Instant> expiry() {
        return Optional.ofNullable(keys).map(Keys::expires);
    }

    private void warnOfExpiry() {
        Instant now = clock.instant();
        expiry().filter(time -> now.isAfter(warnAgain) && now.isAfter(time.minus(CertificateEndpoint.WARN_BEFORE)))
                .ifPresent(time -> {
                    log.warn(
                            "certificate-expires at={} detail=\"no client can connect after that; replace its files\"",
                            time);
                    warnAgain = now.plus(WARN_EVERY);
                });
    }

    /** With another certificate's key the node would start, and fail every client's handshake. */
    private Keys operators(NodeConfig.Https paths, @Nullable Keys known) throws IOException {
        var options = new PemKeyCertOptions()
                .setCertValue(Buffer.buffer(Files.readAllBytes(paths.certificateFile())))
                .setKeyValue(Buffer.buffer(Files.readAllBytes(paths.keyFile())));
        if (known != null
                && known.options.getCertValue().equals(options.getCertValue())
                && known.options.getKeyValue().equals(options.getKeyValue())) {
            return known;
        }
        boolean paired;
        X509Certificate[] chain;
        List<String> names;
        try {
            var manager = (X509KeyManager) options.getKeyManagerFactory(vertx).getKeyManagers()[0];
            String alias = options.loadKeyStore(vertx).aliases().nextElement();
            paired = isPair(manager, alias);
            chain = manager.getCertificateChain(alias);
            names = Stream.ofNullable(chain[0].getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .filter(name ->
                            List.of(GeneralName.dNSName, GeneralName.iPAddress).contains(name.get(0)))
                    .map(name -> String.valueOf(name.get(1)))
                    .toList();
        } catch (Exception e) {
            throw new IOException(
                    "https: certificate_file must hold a PEM certificate, and key_file its PEM key without a password ("
                            + e.getMessage() + ")",
                    e);
        }
        if (!paired) {
            throw new IOException("https.key_file: " + paths.keyFile() + " is not the key of the first certificate in "
                    + paths.certificateFile());
        }
        List<X509Certificate> needed = neededOf(List.of(chain));
        return new Keys(
                options,
                Collections.max(
                        Lists.transform(needed, each -> each.getNotBefore().toInstant())),
                Collections.min(
                        Lists.transform(needed, each -> each.getNotAfter().toInstant())),
                names);
    }

    /**
     * Those that every client verifies. Clients have roots of their own, so that leaves out one in the file. It also leaves out the last of
     * several issuers, which may be a root that another has signed for old clients.
     */
    private static List<X509Certificate> neededOf(List<X509Certificate> chain) {
        List<X509Certificate> path = Stream.concat(
                        Stream.of(chain.getFirst()),
                        chain.stream()
                                .skip(1)
                                .filter(each -> !each.getSubjectX500Principal().equals(each.getIssuerX500Principal())))
                .toList();
        return path.size() > 2 ? path.subList(0, path.size() - 1) : path;
    }

    private static boolean isPair(X509KeyManager keys, String alias) throws GeneralSecurityException {
        PrivateKey key = keys.getPrivateKey(alias);
        var signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(keys.getCertificateChain(alias)[0].getPublicKey());
        try {
            return signature.verify(signed);
        } catch (SignatureException ofAnotherLength) {
            return false;
        }
    }
}
