package harborwatch.storage;

import harborwatch.storage.link.MutualTls;
import java.io.IOException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

record Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority) {
    MutualTls tls() throws IOException {
        return MutualTls.of(key, certificate, authority);
    }
}
