package harborwatch.feeds.live;

import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** Tells the cluster how a feed and its sources fare. No failure of that touches the feed's reports. Thread-safe. */
final class HealthReporter {
    static final long INTERVAL_MS = 5_000;

    private static final Logger log = LoggerFactory.getLogger(HealthReporter.class);

    private final HarborClient client;
    private final Map<String, SourceHealth> sources = new ConcurrentSkipListMap<>();
    private volatile @Nullable String feedName;
    private boolean wasRefused;

    HealthReporter(HarborClient client) {
        this.client = client;
    }

    /** Until then it tells nothing. */
    void reportAs(String name) {
        feedName = name;
    }

    SourceHealth of(String source) {
        return sources.computeIfAbsent(
                source,
                _ -> new SourceHealth(source, source.startsWith("tcp://"), () -> System.nanoTime() / 1_000_000));
    }

    synchronized void report(long saved, long waiting, long refused) {
        List<Map<String, Object>> states =
                sources.values().stream().map(SourceHealth::state).toList();
        if (feedName != null) {
            post(Map.of("feed", feedName, "saved", saved, "waiting", waiting, "refused", refused, "sources", states));
        }
    }

    /** For a feed whose inputs have ended, so that it is not missed. */
    synchronized void signOff() {
        if (feedName != null) {
            post(Map.of("feed", feedName, "sources", List.of()));
            feedName = null;
        }
    }

    private void post(Map<String, Object> report) {
        try {
            var _ = client.postUrgently("/v1/feeds", JsonMapper.shared().writeValueAsBytes(report));
            wasRefused = false;
        } catch (RefusedException e) {
            if (!wasRefused) {
                log.warn("health-not-reported detail=\"{}; observations are not affected\"", e.getMessage());
            }
            wasRefused = true;
        } catch (IOException e) {
            log.debug("health-not-reported detail=\"{}\"", e.getMessage());
        }
    }
}
