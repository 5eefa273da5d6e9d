package harborwatch.cli.cluster;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import javax.crypto.KeyAgreement;

/**
 * The arithmetic of accepting a TLS connection, on keys that protect nothing. Senders open connections by the dozen
 * just when answers slow down, and cold it costs the event loop three times as much.
 */
final class RehearsedHandshake {
    private final KeyPairGenerator shares;
    private final PublicKey clientShare;
    private final PrivateKey signingKey;

    RehearsedHandshake() {
        try {
            shares = KeyPairGenerator.getInstance("X25519");
            clientShare = shares.generateKeyPair().getPublic();
            var keys = KeyPairGenerator.getInstance("EC");
            keys.initialize(new ECGenParameterSpec("secp256r1"));
            signingKey = keys.generateKeyPair().getPrivate();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has X25519 and P-256", e);
        }
    }

    void run() {
        try {
            var agreement = KeyAgreement.getInstance("X25519");
            agreement.init(shares.generateKeyPair().getPrivate());
            agreement.doPhase(clientShare, true);
            var signature = Signature.getInstance("SHA256withECDSA");
            signature.initSign(signingKey);
            signature.update(agreement.generateSecret());
            var _ = signature.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("a handshake failed on its own keys", e);
        }
    }
}
