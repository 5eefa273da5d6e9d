package harborwatch.node.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/**
 * How every connection between nodes is secured: each side shows its certificate, and trusts only the cluster's
 * authority. Netty uses BoringSSL where its library loads, and the JDK's TLS elsewhere.
 */
public record MutualTls(SslContext client, SslContext server) {
    public static MutualTls of(PrivateKey key, X509Certificate certificate, X509Certificate authority)
            throws IOException {
        // A peer is known by the node id in its certificate, not by its host name.
        var client = SslContextBuilder.forClient().keyManager(key, certificate).endpointIdentificationAlgorithm(null);
        var server = SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE);
        return new MutualTls(build(client, authority), build(server, authority));
    }

    private static SslContext build(SslContextBuilder side, X509Certificate authority) throws IOException {
        // JKS, because PKCS12 would spend a tenth of a second encrypting a key that never leaves memory.
        return side.trustManager(authority)
                .keyStoreType("JKS")
                .protocols("TLSv1.3")
                .build();
    }
}
