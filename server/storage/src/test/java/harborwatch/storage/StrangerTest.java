package harborwatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harborwatch.storage.link.Links;
import harborwatch.storage.link.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.ratis.thirdparty.com.google.protobuf.Empty;
import org.junit.jupiter.api.Test;

class StrangerTest extends LogFixture {
    private static final Request REPORT = new Request(Request.Kind.REPORT, GROUP, 0, Empty.getDefaultInstance());
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Test
    void onlyACertificateFromTheClustersAuthorityGetsAnAnswer() throws Exception {
        start(1, List.of(1));
        write(1, 100);
        Credentials member = TestCredentials.CLUSTER;
        Credentials other = TestCredentials.create();

        assertThat(askNodeOne(1, member).encoded()).isNotEmpty();
        assertThatThrownBy(() -> askNodeOne(1, new Credentials(other.key(), other.certificate(), member.authority())))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> askNodeOne(1, new Credentials(member.key(), member.certificate(), other.authority())))
                .as("nor is a server trusted that has another authority")
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> askNodeOne(2, member))
                .as("nor does a node answer for another whose address it has taken")
                .isInstanceOf(IOException.class);
    }

    @Test
    void aCertificateThatIsShutOutLosesItsOpenLinkAndGetsNoOther() throws Exception {
        start(1, List.of(1));
        write(1, 100);
        try (Links links = linksToNodeOne(TestCredentials.CLUSTER, _ -> true)) {
            assertThat(links.call(1, REPORT, PATIENCE).encoded()).isNotEmpty();

            nodes.shutOut.add(TestCredentials.CLUSTER.certificate());

            assertThatThrownBy(() -> links.call(1, REPORT, PATIENCE)).isInstanceOf(IOException.class);
        }
        assertThatThrownBy(() -> askNodeOne(1, TestCredentials.CLUSTER)).isInstanceOf(IOException.class);
    }

    @Test
    void aServerThatIsShutOutIsNotAsked() throws Exception {
        start(1, List.of(1));
        write(1, 100);
        try (Links links = linksToNodeOne(TestCredentials.CLUSTER, _ -> false)) {
            assertThatThrownBy(() -> links.call(1, REPORT, PATIENCE)).hasMessageContaining("is shut out");
        }
    }

    private Request.Body askNodeOne(int expectedNode, Credentials credentials) throws IOException {
        try (Links links = linksToNodeOne(credentials, _ -> true)) {
            return links.call(expectedNode, REPORT, PATIENCE);
        }
    }

    private Links linksToNodeOne(Credentials credentials, Predicate<X509Certificate> welcome) throws IOException {
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return new Links(9, any, _ -> nodes.address(1), credentials.tls(), welcome);
    }
}
