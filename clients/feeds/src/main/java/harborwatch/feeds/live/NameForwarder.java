package harborwatch.feeds.live;

import com.google.common.base.Strings;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.feeds.decode.Recent;
import harborwatch.model.Name;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Passes on names that are new or changed. They are not spooled, since transponders repeat them. Thread-safe. */
final class NameForwarder {
    private static final Logger log = LoggerFactory.getLogger(NameForwarder.class);
    private static final int MAX_NAMES = 200_000;
    /** Even the longest names keep a request under the server's 64 KB. */
    private static final int NAMES_PER_REQUEST = 60;
    /** Sending again now and then lets a cluster that has dropped a name learn it anew. */
    private static final long RESEND_AFTER_MS = 30 * 60_000;

    private record Heard(Name name, long queuedMs) {}

    private final HarborClient client;
    private final InstantSource clock;
    private final Map<String, Heard> heard = new Recent<>(MAX_NAMES);
    private final Map<String, Name> unsent = new Recent<>(MAX_NAMES);

    NameForwarder(HarborClient client, InstantSource clock) {
        this.client = client;
        this.clock = clock;
    }

    synchronized void submit(Name part) {
        Heard earlier = heard.get(part.identity());
        Name name = part.over(earlier == null ? null : earlier.name);
        if (earlier == null || !name.equals(earlier.name) || clock.millis() - earlier.queuedMs > RESEND_AFTER_MS) {
            heard.put(name.identity(), new Heard(name, clock.millis()));
            unsent.put(name.identity(), name);
        }
    }

    /** What cannot be delivered now waits for the next call. */
    void flush() {
        for (List<Name> names = peek(); !names.isEmpty(); names = peek()) {
            try {
                byte[] reply = client.post(
                        "/v1/names",
                        JsonMapper.shared()
                                .writeValueAsBytes(Map.of(
                                        "names",
                                        names.stream()
                                                .map(NameForwarder::toJson)
                                                .toList())));
                JsonNode refused = JsonMapper.shared().readTree(reply).path("refused");
                if (!refused.isEmpty()) {
                    log.warn("names refused count={} first={}", refused.size(), refused.path(0));
                }
            } catch (RefusedException e) {
                log.warn("names refused count={} detail=\"{}\"", names.size(), e.getMessage());
                sendWhenNextHeard(names);
            } catch (IOException e) {
                log.debug("names wait detail=\"{}\"", e.getMessage());
                return;
            }
            forget(names);
        }
    }

    private static JsonNode toJson(Name name) {
        return JsonMapper.shared()
                .createObjectNode()
                .put("identity", name.identity())
                .put("name", name.name())
                .put("callsign", name.callsign())
                .put("ship_type", name.hull().shipType())
                .put("length_m", name.hull().lengthM())
                .put("beam_m", name.hull().beamM())
                .put("imo", name.voyage().imo())
                .put("draught_m", name.voyage().draughtDm() / 10.0)
                .put("eta", Strings.emptyToNull(name.voyage().eta()))
                .put("destination", Strings.emptyToNull(name.voyage().destination()));
    }

    private synchronized List<Name> peek() {
        return unsent.values().stream().limit(NAMES_PER_REQUEST).toList();
    }

    private synchronized void sendWhenNextHeard(List<Name> refused) {
        refused.forEach(name -> heard.computeIfPresent(name.identity(), (_, last) -> new Heard(last.name, 0)));
    }

    private synchronized void forget(List<Name> sent) {
        sent.forEach(name -> unsent.remove(name.identity(), name));
    }
}
