package harborwatch.benchmarks.officers;

import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.List;
import java.util.Locale;

/** The cluster under test. Each request has its own blocking connection, so thousands share no selector thread. */
record Target(List<URI> nodes, String token) {
    private static final int PATIENCE_MS = 30_000;

    static String bbox(Bbox box) {
        return String.format(
                Locale.ROOT,
                "bbox=%.7f,%.7f,%.7f,%.7f",
                Degrees.fromE7(box.westE7()),
                Degrees.fromE7(box.southE7()),
                Degrees.fromE7(box.eastE7()),
                Degrees.fromE7(box.northE7()));
    }

    /** Successive turns go to successive nodes. */
    InputStream open(int turn, String pathAndQuery) throws IOException {
        URLConnection connection =
                nodes.get(turn % nodes.size()).resolve(pathAndQuery).toURL().openConnection();
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setReadTimeout(PATIENCE_MS);
        return connection.getInputStream();
    }
}
