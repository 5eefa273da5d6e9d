package harborwatch.node.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harborwatch.model.FormatException;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** Certificates and elliptic-curve keys as PEM text. */
public final class Pem {
    private Pem() {}

    public static String of(X509Certificate certificate) {
        try {
            return wrap("CERTIFICATE", certificate.getEncoded());
        } catch (CertificateEncodingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    public static String of(PrivateKey key) {
        return wrap("PRIVATE KEY", key.getEncoded());
    }

    public static X509Certificate certificate(String pem) {
        try {
            var text = new ByteArrayInputStream(pem.getBytes(US_ASCII));
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(text);
        } catch (GeneralSecurityException e) {
            throw new FormatException("is not a certificate in PEM form");
        }
    }

    public static PrivateKey key(String pem) {
        try {
            byte[] encoded = Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", ""));
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new FormatException("is not an elliptic-curve private key in PEM form");
        }
    }

    private static String wrap(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
    }
}
