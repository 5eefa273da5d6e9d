package harborwatch.node.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** One cluster's own certificate authority. Its key stays with the operator: no node needs it. */
public record Authority(PrivateKey key, X509Certificate certificate) {
    private static final Duration LIFETIME = Duration.ofDays(20 * 365);
    // A node whose clock is behind must still accept its peers.
    private static final Duration BACKDATING = Duration.ofDays(2);

    public static Authority create(Instant now) {
        try {
            KeyPair keys = newKeys();
            var name = new X500Principal("CN=Harbor Watch " + UUID.randomUUID());
            return new Authority(keys.getPrivate(), sign(draftOwn(name, keys.getPublic(), now), keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("could not make a certificate authority", e);
        }
    }

    /**
     * This authority's certificate again, but good for none of these nodes. Clients heed such name constraints, while few
     * read a list of revoked certificates.
     */
    public X509Certificate shuttingOut(List<Integer> nodes, Instant now) {
        GeneralSubtree[] excluded = nodes.stream()
                .flatMap(node -> Stream.of(
                        new GeneralName(new X500Name(Credentials.subjectOf(node))),
                        new GeneralName(GeneralName.dNSName, ownName(node))))
                .map(GeneralSubtree::new)
                .toArray(GeneralSubtree[]::new);
        try {
            // Not critical, since Go's clients know no constraints on subjects, and would refuse every node.
            return sign(
                    draftOwn(certificate.getSubjectX500Principal(), certificate.getPublicKey(), now)
                            .addExtension(Extension.nameConstraints, false, new NameConstraints(null, excluded)),
                    key);
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("could not shut out the nodes " + nodes, e);
        }
    }

    /** Credentials for a node that is reached as {@code host}. */
    public Credentials issue(int node, String host, Instant now) {
        GeneralName[] names = Stream.of(host, Credentials.SHARED_NAME, "localhost", "127.0.0.1", ownName(node))
                .distinct()
                .map(name ->
                        new GeneralName(IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = newKeys();
            var subject = new X500Principal(Credentials.subjectOf(node));
            X509v3CertificateBuilder draft = draft(
                            certificate.getSubjectX500Principal(), subject, keys.getPublic(), now)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
            return new Credentials(keys.getPrivate(), sign(draft, key), certificate);
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("could not issue a certificate to node " + node, e);
        }
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    /** A name of this node alone, by which Go's clients, such as Prometheus, can shut it out. */
    private static String ownName(int node) {
        return "node-" + node + ".harbor-watch.invalid";
    }

    private static X509v3CertificateBuilder draftOwn(X500Principal name, PublicKey key, Instant now)
            throws GeneralSecurityException, IOException {
        return draft(name, name, key, now)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        var generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey key, Instant now)
            throws GeneralSecurityException, IOException {
        var serial = new BigInteger(127, new SecureRandom());
        Date from = Date.from(now.minus(BACKDATING));
        return new JcaX509v3CertificateBuilder(issuer, serial, from, Date.from(now.plus(LIFETIME)), subject, key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }
}
