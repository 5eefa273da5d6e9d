package harborwatch.node.tls;

import harborwatch.model.FormatException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a node proves itself with, and the authority whose certificates it accepts. */
public record Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority) {
    /** A name that every node's certificate holds, so that a node's address may change. */
    public static final String SHARED_NAME = "harbor-watch-node";

    private static final Pattern SUBJECT = Pattern.compile("CN=node-([0-9]{1,9})");

    /** The id of the node that a certificate was issued to. */
    public static int nodeOf(X509Certificate certificate) {
        String subject = certificate.getSubjectX500Principal().getName();
        Matcher match = SUBJECT.matcher(subject);
        if (!match.matches()) {
            throw new FormatException("the certificate of " + subject + " is not a node's");
        }
        return Integer.parseInt(match.group(1));
    }

    static String subjectOf(int node) {
        return "CN=node-" + node;
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
