package harborwatch.node.tls;

import com.google.common.hash.Hashing;
import harborwatch.model.FormatException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** What a node proves itself with, and the authority whose certificates it accepts. */
public record Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority) {
    /** A name that every node's certificate holds, so that a node's address may change. */
    public static final String SHARED_NAME = "harbor-watch-node";

    private static final String SUBJECT = "CN=node-";

    /** The id of the node that a certificate was issued to. */
    public static int nodeOf(X509Certificate certificate) {
        String subject = certificate.getSubjectX500Principal().getName();
        try {
            if (subject.startsWith(SUBJECT)) {
                return Integer.parseUnsignedInt(subject, SUBJECT.length(), subject.length(), 10);
            }
        } catch (NumberFormatException e) {
            // Refused below.
        }
        throw new FormatException("the certificate of " + subject + " is not a node's");
    }

    /** Tells apart two nodes that were given one id. */
    public static String keyOf(X509Certificate certificate) {
        return Hashing.sha256()
                .hashBytes(certificate.getPublicKey().getEncoded())
                .toString();
    }

    static String subjectOf(int node) {
        return SUBJECT + node;
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
