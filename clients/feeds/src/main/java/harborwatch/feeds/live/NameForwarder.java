package harborwatch.feeds.live;

import com.google.common.base.Strings;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.client.TooLargeException;
import harborwatch.feeds.decode.Recent;
import harborwatch.model.Name;
import harborwatch.model.Verdict;
import harborwatch.model.Voyage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Passes on names that are new or changed, and then some that are not. They are not spooled, since transponders repeat them. Thread-safe. */
final class NameForwarder {
    private static final Logger log = LoggerFactory.getLogger(NameForwarder.class);
    private static final int MAX_NAMES = 200_000;
    /** Even the longest names keep a request under the server's 64 KB. */
    private static final int NAMES_PER_REQUEST = 60;
    /** Sending again now and then lets a cluster that has dropped a name learn it anew. */
    private static final long RESEND_AFTER_MS = 30 * 60_000;

    private record Heard(Name name, long heardMs, long queuedMs) {}

    private final HarborClient client;
    private final InstantSource clock;
    private final Map<String, Heard> heard = new Recent<>(MAX_NAMES);
    private final Map<String, Heard> unsent = new Recent<>(MAX_NAMES);

    /** They tell the cluster that a late message from another feed is out of date. */
    private final Map<Name, Heard> repeats = new LinkedHashMap<>();

    NameForwarder(HarborClient client, InstantSource clock) {
        this.client = client;
        this.clock = clock;
    }

    /** An older message only fills in what the newer ones lack. */
    synchronized void submit(Name part, long statedMs) {
        long nowMs = clock.millis();
        long heardMs = Math.min(statedMs, nowMs);
        Heard earlier = heard.get(part.identity());
        var next = new Heard(part, heardMs, nowMs);
        if (earlier != null) {
            boolean isOlder = heardMs < earlier.heardMs && earlier.heardMs <= nowMs;
            next = isOlder
                    ? new Heard(earlier.name.over(part), earlier.heardMs, nowMs)
                    : new Heard(part.over(earlier.name), heardMs, nowMs);
            if (next.name.equals(earlier.name) && nowMs - earlier.queuedMs <= RESEND_AFTER_MS) {
                heard.put(part.identity(), new Heard(next.name, next.heardMs, earlier.queuedMs));
                if (!isOlder && (repeats.size() < MAX_NAMES || repeats.containsKey(part))) {
                    repeats.put(part, new Heard(part, heardMs, nowMs));
                }
                return;
            }
        }
        heard.put(part.identity(), next);
        unsent.put(part.identity(), next);
    }

    /** What cannot be delivered now waits for the next call. */
    void flush() {
        for (List<Heard> names = peek(); !names.isEmpty(); names = peek()) {
            try {
                logRefused(post(names, Verdict.LATE_AFTER_MS));
            } catch (RefusedException e) {
                log.warn("names refused count={} detail=\"{}\"", names.size(), e.getMessage());
                sendWhenNextHeard(names);
            } catch (IOException | JacksonException e) {
                log.debug("names wait detail=\"{}\"", e.getMessage());
                return;
            }
            forget(names);
        }
        sendRepeats();
    }

    /** One request at most, and with their true ages, so that none undoes a change that another feed has just heard. */
    private void sendRepeats() {
        List<Heard> some = takeRepeats();
        try {
            if (!some.isEmpty()) {
                post(some, 0);
            }
        } catch (IOException | JacksonException e) {
            log.debug("repeated names dropped detail=\"{}\"", e.getMessage());
        }
    }

    /** Without those that have changed since. */
    private synchronized List<Heard> takeRepeats() {
        List<Heard> some = repeats.values().stream().limit(NAMES_PER_REQUEST).toList();
        some.forEach(each -> repeats.remove(each.name));
        return some.stream()
                .filter(each -> {
                    Heard last = heard.get(each.name.identity());
                    return last != null && each.name.over(last.name).equals(last.name);
                })
                .toList();
    }

    private byte[] post(List<Heard> names, long lateAfterMs) throws IOException {
        List<JsonNode> entries =
                names.stream().map(each -> toJson(each, lateAfterMs)).toList();
        try {
            return client.post("/v1/names", JsonMapper.shared().writeValueAsBytes(Map.of("names", entries)));
        } catch (TooLargeException e) {
            if (names.size() == 1) {
                throw e;
            }
            logRefused(post(names.subList(0, names.size() / 2), lateAfterMs));
            return post(names.subList(names.size() / 2, names.size()), lateAfterMs);
        }
    }

    private static void logRefused(byte[] reply) {
        JsonNode refused = JsonMapper.shared().readTree(reply).path("refused");
        if (!refused.isEmpty()) {
            log.warn("names refused count={} first={}", refused.size(), refused.path(0));
        }
    }

    private JsonNode toJson(Heard each, long lateAfterMs) {
        Name name = each.name;
        long ageMs = clock.millis() - each.heardMs;
        String eta = name.voyage().eta();
        ObjectNode entry = JsonMapper.shared()
                .createObjectNode()
                .put("identity", name.identity())
                .put("name", name.name())
                .put("callsign", name.callsign())
                .put("ship_type", name.hull().shipType())
                .put("length_m", name.hull().lengthM())
                .put("beam_m", name.hull().beamM())
                .put("imo", name.voyage().imo())
                .put("draught_m", name.voyage().draughtDm() / 10.0)
                .put("no_voyage", name.voyage().isBlank())
                .put("age_ms", ageMs > lateAfterMs ? ageMs : 0)
                .put(Voyage.isDay(eta) ? "eta_day" : "eta", Strings.emptyToNull(eta))
                .put("destination", Strings.emptyToNull(name.voyage().destination()));
        // A null would erase what another source has heard.
        return name.voyage().isPart() ? entry.removeNulls() : entry;
    }

    private synchronized List<Heard> peek() {
        return unsent.values().stream().limit(NAMES_PER_REQUEST).toList();
    }

    private synchronized void sendWhenNextHeard(List<Heard> refused) {
        refused.forEach(each ->
                heard.computeIfPresent(each.name.identity(), (_, last) -> new Heard(last.name, last.heardMs, 0)));
    }

    private synchronized void forget(List<Heard> sent) {
        sent.forEach(each -> unsent.remove(each.name.identity(), each));
    }
}
