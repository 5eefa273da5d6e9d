package harborwatch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import harborwatch.node.config.ClusterFolder;
import harborwatch.node.config.ClusterFolder.Host;
import harborwatch.node.config.NodeConfig;
import harborwatch.node.tls.Authority;
import harborwatch.node.tls.Credentials;
import harborwatch.node.tls.Pem;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateParsingException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import java.util.Map;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClientPortTlsTest {
    @AutoClose
    private final Vertx vertx = Vertx.vertx();

    private final ClusterFolder folder;

    ClientPortTlsTest(@TempDir Path path) throws IOException {
        folder = ClusterFolder.create(path, List.of(new Host("north", "a"), new Host("south", "b")), 8400, Map.of());
    }

    /** The security manual lists these as all that a removed node's key can pass for. */
    @Test
    void aNodesOwnCertificateNamesNoOtherNode() throws IOException, CertificateParsingException {
        assertThat(folder.config(1).credentials().certificate().getSubjectAlternativeNames())
                .map(name -> String.valueOf(name.get(1)))
                .containsExactlyInAnyOrder(
                        "north", "localhost", "127.0.0.1", "harbor-watch-node", "node-1.harbor-watch.invalid");
    }

    @Test
    void aNodeOnLoopbackWithAnOperatorsCertificateAdvertisesTls() throws IOException {
        var local =
                ClusterFolder.create(folder.path().resolve("local"), List.of(Host.LOCAL, Host.LOCAL), 8400, Map.of());
        Files.writeString(
                local.nodeFile(2), "https: {certificate_file: ca.pem, key_file: ca.key}\n", StandardOpenOption.APPEND);

        assertThat(local.urls())
                .map(Object::toString)
                .containsExactly("http://127.0.0.1:8401", "https://127.0.0.1:8402");
    }

    @Test
    void anOperatorsCertificateNeedsItsOwnKey() throws IOException {
        Path key = folder.path().resolve("own.key");
        Files.writeString(key, Pem.of(folder.config(2).credentials().key()));
        Files.writeString(
                folder.path().resolve("own.pem"),
                Pem.of(folder.config(2).credentials().certificate()));
        Files.writeString(
                folder.nodeFile(1),
                "https: {certificate_file: own.pem, key_file: own.key}\n",
                StandardOpenOption.APPEND);
        NodeConfig config = folder.config(1);
        assertThat(new ClientPortTls(config, vertx, InstantSource.system()).keys())
                .isNotNull();
        assertThat(new ClientPortTls(config, vertx, InstantSource.system()).names())
                .contains("south");

        Files.writeString(key, Pem.of(config.credentials().key()));
        assertThatThrownBy(() -> new ClientPortTls(config, vertx, InstantSource.system()))
                .hasMessageContaining("is not the key of");

        Files.writeString(key, "nonsense");
        assertThatThrownBy(() -> new ClientPortTls(config, vertx, InstantSource.system()))
                .hasMessageContaining("without a password");
    }

    @Test
    void aRenewalIsTakenOnlyWhenItIsWholeAndValidAndAnExpiredCertificateIsNotReady() throws IOException {
        Files.writeString(
                folder.nodeFile(1),
                "https: {certificate_file: own.pem, key_file: own.key}\n",
                StandardOpenOption.APPEND);
        Instant longAgo = Instant.now().minus(Duration.ofDays(21 * 365));
        install(issuedAt(longAgo), true);
        var tls = new ClientPortTls(folder.config(1), vertx, InstantSource.system());
        assertThat(tls.whyNotReady()).get().asString().contains("expired");
        assertThat(tls.review()).isEmpty();

        Credentials renewed = issuedAt(Instant.now());
        install(renewed, false);
        assertThat(tls.review()).isEmpty();
        install(renewed, true);
        assertThat(tls.review()).isPresent();
        assertThat(tls.review()).isEmpty();

        install(issuedAt(longAgo), true);
        assertThat(tls.review()).isEmpty();
        assertThat(tls.whyNotReady()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "issuer<root:expired, false",
        "issuer<root, true",
        "issuer<root root<root:expired, true",
        "issuer<root root<older:expired, true",
        "issuer<upper upper<root:expired root<older, false"
    })
    void aRenewalIsTakenOnlyIfTheIssuersThatClientsNeedAreValid(String issuers, boolean isTaken) throws Exception {
        Files.writeString(
                folder.nodeFile(1),
                "https: {certificate_file: own.pem, key_file: own.key}\n",
                StandardOpenOption.APPEND);
        Credentials own = issuedAt(Instant.now());
        install(own, true);
        var tls = new ClientPortTls(folder.config(1), vertx, InstantSource.system());
        var chain = new StringBuilder();
        for (String link : Splitter.on(' ').split("north<issuer " + issuers)) {
            List<String> parts = Splitter.onPattern("[<:]").splitToList(link);
            var draft = new JcaX509v3CertificateBuilder(
                    new X500Principal("CN=" + parts.get(1)),
                    BigInteger.valueOf(chain.length() + 1L),
                    Date.from(Instant.EPOCH),
                    Date.from(Instant.now().plus(Duration.ofDays(parts.contains("expired") ? -1 : 90))),
                    new X500Principal("CN=" + parts.get(0)),
                    own.certificate().getPublicKey());
            var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(own.key());
            chain.append(Pem.of(new JcaX509CertificateConverter().getCertificate(draft.build(signer))));
        }

        Files.writeString(folder.path().resolve("own.pem"), chain);

        assertThat(tls.review().isPresent()).isEqualTo(isTaken);
    }

    private static Credentials issuedAt(Instant time) {
        return Authority.create(time).issue(1, "north", time);
    }

    private void install(Credentials issued, boolean withKey) throws IOException {
        Files.writeString(folder.path().resolve("own.pem"), Pem.of(issued.certificate()));
        if (withKey) {
            Files.writeString(folder.path().resolve("own.key"), Pem.of(issued.key()));
        }
    }
}
