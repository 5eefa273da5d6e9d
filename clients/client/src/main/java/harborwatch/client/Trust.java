package harborwatch.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Trusts the authorities in a PEM file, within their name constraints. Those are how a cluster's authority shuts out its
 * removed nodes, and the JDK does not heed them in an authority that it is told to trust.
 */
final class Trust extends PKIXCertPathChecker {
    private static final String NAME_CONSTRAINTS = "2.5.29.30";

    private final Path pem;
    private final List<X509Certificate> atFirst;

    private Trust(Path pem) throws IOException, CertificateException {
        this.pem = pem;
        atFirst = read(pem);
    }

    static SSLContext of(Path pem) throws IOException, GeneralSecurityException {
        var trust = new Trust(pem);
        var rules = new PKIXBuilderParameters(
                trust.atFirst.stream()
                        .map(authority -> new TrustAnchor(authority, null))
                        .collect(Collectors.toSet()),
                null);
        rules.setRevocationEnabled(false);
        rules.addCertPathChecker(trust);
        var managers = TrustManagerFactory.getInstance("PKIX");
        managers.init(new CertPathTrustManagerParameters(rules));
        var context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        return context;
    }

    @Override
    public void check(Certificate shown, Collection<String> unresolved) throws CertPathValidatorException {
        for (X509Certificate authority : current()) {
            if (authority.getExtensionValue(NAME_CONSTRAINTS) != null
                    && authority.getSubjectX500Principal().equals(authority.getIssuerX500Principal())
                    && authority.getSubjectX500Principal().equals(((X509Certificate) shown).getIssuerX500Principal())) {
                checkBelow(authority, shown);
            }
        }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
        return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
        return Set.of();
    }

    /** As a link in the path, and not its anchor, the authority has its constraints heeded. */
    private static void checkBelow(X509Certificate authority, Certificate shown) throws CertPathValidatorException {
        try {
            var rules = new PKIXParameters(
                    Set.of(new TrustAnchor(authority.getSubjectX500Principal(), authority.getPublicKey(), null)));
            rules.setRevocationEnabled(false);
            CertPathValidator.getInstance("PKIX")
                    .validate(
                            CertificateFactory.getInstance("X.509").generateCertPath(List.of(shown, authority)), rules);
        } catch (GeneralSecurityException e) {
            throw new CertPathValidatorException("its authority shuts this certificate out, as a removed node's", e);
        }
    }

    /** A client that runs for months must heed a node's removal too. */
    private List<X509Certificate> current() {
        try {
            List<X509Certificate> now = read(pem);
            return now.isEmpty() ? atFirst : now;
        } catch (IOException | CertificateException beingReplaced) {
            return atFirst;
        }
    }

    private static List<X509Certificate> read(Path pem) throws IOException, CertificateException {
        try (InputStream in = Files.newInputStream(pem)) {
            return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        }
    }
}
