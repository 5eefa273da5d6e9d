package harborwatch.feeds.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.feeds.decode.Recent;
import harborwatch.model.CotEnvelope;
import harborwatch.model.CotIds;
import harborwatch.model.TimeText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a cluster's Cursor-on-Target stream to TAK, which speaks plain TCP and UDP but not HTTP. A node knows only what
 * it sent on one connection, so the relay takes back the tracks that ended between two. A casualty may only be out of
 * sight, so the relay names it to the next node, and repeats its alert until that cancels it.
 */
public final class CotRelay {
    private static final Logger log = LoggerFactory.getLogger(CotRelay.class);
    private static final long RETRY_MS = 1_000;
    private static final int MOST_CANCELLED = 1_000;

    /** So that their ids fit in an address. */
    private static final int MOST_NAMED = 200;

    /** A new emergency is saved before it is sent. In a flood of them, the rest are saved as the round ends. */
    private static final int MOST_SAVES_A_ROUND = 20;
    /** Beyond the interval. A round waits for every shard, which can take an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Pattern HEAD = Pattern.compile("<event [^>]*?uid=\"" + Pattern.quote(CotIds.OWN_UID_PREFIX)
            + "([\\w-]+)[^>]*?type=\"([^\"]*)\"[^>]*? time=\"([^\"]*)\"");

    private static final Pattern TIMES = Pattern.compile(" time=\"[^\"]*\"( start=\"[^\"]*\") stale=\"[^\"]*\"");

    private final Consumer<String> tak;
    /** By uid, without our prefix. */
    private final Set<String> shown = new HashSet<>();
    /** Those that were shown before this connection, which has not named them yet. */
    private final Set<String> unheard = new HashSet<>();

    /** The last event of each emergency that stands. Those that were last named to a node come last. */
    private final SequencedMap<String, String> alarms = new LinkedHashMap<>();

    /** The emergencies that were named to this connection's node. */
    private List<String> named = List.of();

    /** The last emergencies that ended. A track goes stale by itself, but TAK keeps an alert until it is cancelled. */
    private final Set<String> cancelled = Collections.newSetFromMap(new Recent<>(MOST_CANCELLED));

    private final StateFile state;
    private Emergencies saved;
    private int newInRound;
    private long lastEventMs;

    /** All that must outlast a restart. */
    record Emergencies(Map<String, String> alarms, List<String> cancelled) {}

    CotRelay(Consumer<String> tak, StateFile state) {
        this.tak = tak;
        this.state = state;
        saved = state.read(Emergencies.class).orElse(new Emergencies(Map.of(), List.of()));
        // TAK may have missed a cancellation, and its craft may have called again. The first whole round decides.
        shown.addAll(saved.cancelled);
        shown.addAll(saved.alarms.keySet());
        alarms.putAll(saved.alarms);
    }

    /** Runs until it is interrupted or the cluster refuses it. {@code path} is that of the stream, with its query. */
    public static void run(HarborClient client, String path, Duration interval, Outlet outlet, StateFile state)
            throws IOException, InterruptedException {
        var relay = new CotRelay(
                event -> {
                    try {
                        outlet.send(event.getBytes(UTF_8));
                    } catch (IOException e) {
                        log.warn("event-unsent detail=\"{}\"", e.getMessage());
                    }
                },
                state);
        outlet.greetWith(relay::cancellations);
        while (true) {
            try (var events = new BufferedReader(new InputStreamReader(
                    open(client, path, relay.nameCasualties(), interval.plus(PATIENCE)), UTF_8))) {
                relay.follow(events);
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                log.warn("relay-interrupted detail=\"{}; trying again\"", e.getMessage());
            }
            Thread.sleep(RETRY_MS);
        }
    }

    private static InputStream open(HarborClient client, String path, String casualties, Duration patience)
            throws IOException {
        return client.openAnywhere(casualties.isEmpty() ? path : path + "&casualties=" + casualties, patience);
    }

    /** The tracks to name on the next connection. */
    synchronized String nameCasualties() {
        named = alarms.keySet().stream().limit(MOST_NAMED).toList();
        named.forEach(uid -> alarms.putLast(uid, Objects.requireNonNull(alarms.get(uid))));
        return String.join(",", named).replace(CotEnvelope.EMERGENCY_SUFFIX, "");
    }

    /** Passes on one connection's events. It ends after a round if there are more casualties to name. */
    void follow(BufferedReader events) throws IOException {
        unheard.addAll(shown);
        for (String event = events.readLine(); event != null; event = events.readLine()) {
            // A stream that breaks can end in half an event.
            if (event.endsWith("</event>")) {
                boolean endsWholeRound = note(event);
                tak.accept(event + "\n");
                if (endsWholeRound && !named.containsAll(unheard)) {
                    return;
                }
            }
        }
    }

    private synchronized List<byte[]> cancellations() {
        return cancelled.stream()
                .map(uid -> withdrawal(uid, lastEventMs).getBytes(UTF_8))
                .toList();
    }

    private void end(String uid) {
        shown.remove(uid);
        unheard.remove(uid);
        alarms.remove(uid);
        if (isEmergency(uid)) {
            cancelled.add(uid);
        }
    }

    /** True if the event ends a round that lacked no shard. */
    private synchronized boolean note(String event) {
        Matcher head = HEAD.matcher(event);
        if (!head.lookingAt()) {
            return false;
        }
        unheard.remove(head.group(1));
        switch (head.group(2)) {
            case CotEnvelope.REMOVAL_TYPE, CotEnvelope.CANCELLATION_TYPE -> {
                lastEventMs = Instant.parse(head.group(3)).toEpochMilli();
                end(head.group(1));
            }
            case CotEnvelope.PING_TYPE -> {
                lastEventMs = Instant.parse(head.group(3)).toEpochMilli();
                boolean isWhole = !event.contains(CotEnvelope.PARTIAL);
                endRound(isWhole);
                return isWhole;
            }
            default -> {
                cancelled.remove(head.group(1));
                if (isEmergency(head.group(1))) {
                    alarms.put(head.group(1), event);
                }
                if (shown.add(head.group(1)) && isEmergency(head.group(1)) && newInRound++ < MOST_SAVES_A_ROUND) {
                    save();
                }
            }
        }
        return false;
    }

    private void endRound(boolean isWhole) {
        for (String uid : List.copyOf(unheard)) {
            String alarm = alarms.get(uid);
            String track = uid.replace(CotEnvelope.EMERGENCY_SUFFIX, "");
            boolean isInSight = shown.contains(track) && !unheard.contains(track);
            if (alarm != null && !isInSight) {
                tak.accept(renewed(alarm, lastEventMs) + "\n");
            } else if (isWhole) {
                tak.accept(withdrawal(uid, lastEventMs));
                end(uid);
            }
        }
        newInRound = 0;
        save();
    }

    private static String renewed(String event, long nowMs) {
        return TIMES.matcher(event)
                .replaceFirst(" time=\"%s\"$1 stale=\"%s\""
                        .formatted(TimeText.of(nowMs), TimeText.of(nowMs + CotEnvelope.STALE_AFTER_MS)));
    }

    private void save() {
        var now = new Emergencies(Map.copyOf(alarms), List.copyOf(cancelled));
        if (!now.equals(saved) && state.write(now)) {
            saved = now;
        }
    }

    private static boolean isEmergency(String uid) {
        return uid.endsWith(CotEnvelope.EMERGENCY_SUFFIX);
    }

    private static String withdrawal(String uid, long nowMs) {
        return isEmergency(uid)
                ? CotEnvelope.cancellation(uid.replace(CotEnvelope.EMERGENCY_SUFFIX, ""), nowMs)
                : CotEnvelope.removal(uid, nowMs);
    }
}
