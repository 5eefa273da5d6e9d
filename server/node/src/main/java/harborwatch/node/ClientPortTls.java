package harborwatch.node;

import harborwatch.node.config.NodeConfig;
import harborwatch.node.tls.Pem;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;

/** The certificate that a node shows to clients. */
final class ClientPortTls {
    private ClientPortTls() {}

    /** Null if the node serves plain HTTP. */
    static @Nullable KeyCertOptions of(NodeConfig config, Vertx vertx) throws IOException {
        if (config.https().isPresent()) {
            return operators(config.https().get(), vertx);
        }
        if (!config.advertisesTls()) {
            return null;
        }
        return new PemKeyCertOptions()
                .setCertValue(Buffer.buffer(Pem.of(config.credentials().certificate())))
                .setKeyValue(Buffer.buffer(Pem.of(config.credentials().key())));
    }

    /** With another certificate's key the node would start, and fail every client's handshake. */
    private static KeyCertOptions operators(NodeConfig.Https files, Vertx vertx) throws IOException {
        var options = new PemKeyCertOptions()
                .setCertPath(files.certificateFile().toString())
                .setKeyPath(files.keyFile().toString());
        boolean paired;
        try {
            var keys = (X509KeyManager) options.getKeyManagerFactory(vertx).getKeyManagers()[0];
            paired = isPair(keys, options.loadKeyStore(vertx).aliases().nextElement());
        } catch (Exception e) {
            throw new IOException(
                    "https: certificate_file must hold a PEM certificate, and key_file its PEM key without a password ("
                            + e.getMessage() + ")",
                    e);
        }
        if (!paired) {
            throw new IOException("https.key_file: " + files.keyFile() + " is not the key of the first certificate in "
                    + files.certificateFile());
        }
        return options;
    }

    private static boolean isPair(X509KeyManager keys, String alias) throws GeneralSecurityException {
        PrivateKey key = keys.getPrivateKey(alias);
        var signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(keys.getCertificateChain(alias)[0].getPublicKey());
        try {
            return signature.verify(signed);
        } catch (SignatureException ofAnotherLength) {
            return false;
        }
    }
}
