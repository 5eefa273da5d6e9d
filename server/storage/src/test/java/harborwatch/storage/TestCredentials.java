package harborwatch.storage;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;

/** A self-signed certificate, which is its own authority. */
final class TestCredentials {
    private static final String PASSWORD = "for-tests";
    static final Credentials CLUSTER = create();

    private TestCredentials() {}

    static Credentials create() {
        try {
            Path folder = Files.createTempDirectory("credentials");
            File file = folder.resolve("keys.p12").toFile();
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                    "-keystore",
                    file.getPath()));
            command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", "node", "-dname", "CN=node"));
            command.addAll(List.of("-storepass", PASSWORD, "-ext", "SAN=ip:127.0.0.1,dns:localhost"));
            new ProcessBuilder(command).start().onExit().join();
            KeyStore keys = KeyStore.getInstance(file, PASSWORD.toCharArray());
            Files.delete(file.toPath());
            Files.delete(folder);
            X509Certificate certificate = (X509Certificate) keys.getCertificate("node");
            return new Credentials((PrivateKey) keys.getKey("node", PASSWORD.toCharArray()), certificate, certificate);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
