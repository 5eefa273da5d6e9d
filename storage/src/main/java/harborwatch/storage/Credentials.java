package harborwatch.storage;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A node's key and certificate, and the authority that signs the certificates of the cluster's nodes. */
public record Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority) {
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
