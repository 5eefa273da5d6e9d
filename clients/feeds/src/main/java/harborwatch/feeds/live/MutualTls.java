package harborwatch.feeds.live;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.UnrecoverableKeyException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Collections;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** TLS in which both ends show a certificate, from the files that a TAK server's scripts issue. */
public final class MutualTls {
    private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

    private final SSLContext context;

    private MutualTls(SSLContext context) {
        this.context = context;
    }

    /** {@code own} is PKCS #12, and {@code authorities} is that or PEM. Nobody else is trusted. */
    public static MutualTls load(Path own, Path authorities, char[] password) throws IOException {
        try {
            KeyStore identity = readStore(own, password);
            if (!hasKey(identity)) {
                throw new IOException(own + " has no private key");
            }
            var keys = KeyManagerFactory.getInstance("PKIX");
            keys.init(identity, password);
            var trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(readAuthorities(authorities, password));
            if (((X509TrustManager) trust.getTrustManagers()[0]).getAcceptedIssuers().length == 0) {
                throw new IOException(authorities + " marks no certificate as trusted; give the authority as PEM");
            }
            var context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            return new MutualTls(context);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use " + own + " with " + authorities + ": " + e.getMessage(), e);
        }
    }

    /** Returns once the other end has proved who it is. A server's certificate must be for the endpoint's host. */
    Socket secure(Socket plain, Endpoint endpoint) throws IOException {
        var socket = (SSLSocket) context.getSocketFactory().createSocket(plain, endpoint.host(), endpoint.port(), true);
        socket.setUseClientMode(!endpoint.isListening());
        SSLParameters rules = socket.getSSLParameters();
        if (endpoint.isListening()) {
            rules.setNeedClientAuth(true);
        } else {
            rules.setEndpointIdentificationAlgorithm("HTTPS");
        }
        socket.setSSLParameters(rules);
        socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
        socket.startHandshake();
        socket.setSoTimeout(0);
        return socket;
    }

    private static boolean hasKey(KeyStore store) throws KeyStoreException {
        for (String alias : Collections.list(store.aliases())) {
            if (store.isKeyEntry(alias)) {
                return true;
            }
        }
        return false;
    }

    private static KeyStore readAuthorities(Path file, char[] password) throws IOException, GeneralSecurityException {
        byte[] bytes = Files.readAllBytes(file);
        if (!new String(bytes, StandardCharsets.ISO_8859_1).contains("-----BEGIN CERTIFICATE")) {
            return readStore(file, password);
        }
        var store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        for (Certificate each :
                CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(bytes))) {
            store.setCertificateEntry(String.valueOf(store.size()), each);
        }
        return store;
    }

    private static KeyStore readStore(Path file, char[] password) throws IOException, GeneralSecurityException {
        var bytes = new ByteArrayInputStream(Files.readAllBytes(file));
        var store = KeyStore.getInstance("PKCS12");
        try {
            store.load(bytes, password);
        } catch (IOException e) {
            throw new IOException(
                    file
                            + (e.getCause() instanceof UnrecoverableKeyException
                                    ? " has another password"
                                    : " is not a PKCS #12 file"),
                    e);
        }
        return store;
    }
}
