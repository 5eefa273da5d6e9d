package harborwatch.benchmarks.officers;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.List;

/** The cluster under test. Each request has its own blocking connection, so thousands share no selector thread. */
record Target(List<URI> nodes, String token) {
    private static final int PATIENCE_MS = 30_000;

    /** Successive turns go to successive nodes. */
    InputStream open(int turn, String pathAndQuery) throws IOException {
        URLConnection connection =
                nodes.get(turn % nodes.size()).resolve(pathAndQuery).toURL().openConnection();
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setReadTimeout(PATIENCE_MS);
        return connection.getInputStream();
    }
}
