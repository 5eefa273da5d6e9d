package harborwatch.feeds.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a cluster's Cursor-on-Target stream to TAK, which speaks plain TCP and UDP but not HTTP. */
public final class CotRelay {
    private static final Logger log = LoggerFactory.getLogger(CotRelay.class);
    private static final long RETRY_MS = 1_000;

    private CotRelay() {}

    /** Runs until it is interrupted or the cluster refuses it. {@code path} is that of the stream, with its query. */
    public static void run(HarborClient client, String path, Outlet outlet) throws IOException, InterruptedException {
        while (true) {
            try (var events = new BufferedReader(new InputStreamReader(client.open(path), UTF_8))) {
                for (String event = events.readLine(); event != null; event = events.readLine()) {
                    // A stream that breaks can end in half an event.
                    if (event.endsWith("</event>")) {
                        outlet.send((event + "\n").getBytes(UTF_8));
                    }
                }
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                log.warn("relay-interrupted detail=\"{}; trying again\"", e.getMessage());
            }
            Thread.sleep(RETRY_MS);
        }
    }
}
