package harborwatch.storage;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A node's key and certificate, and the authority that signs the certificates of the cluster's nodes. */
public record Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority) {
    /** Shows this node's certificate, and trusts only the authority. */
    SSLContext sslContext() throws IOException {
        try {
            KeyStore own = emptyStore();
            own.setKeyEntry("node", key, new char[0], new Certificate[] {certificate});
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(own, new char[0]);
            KeyStore trusted = emptyStore();
            trusted.setCertificateEntry("authority", authority);
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("the node's key or certificate cannot be used: " + e.getMessage(), e);
        }
    }

    // JKS, because PKCS12 would spend a tenth of a second encrypting a key that never leaves memory.
    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
