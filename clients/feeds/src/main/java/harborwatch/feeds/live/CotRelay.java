package harborwatch.feeds.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import harborwatch.client.Alerts;
import harborwatch.client.HarborClient;
import harborwatch.client.RefusedException;
import harborwatch.feeds.decode.Recent;
import harborwatch.model.CotEnvelope;
import harborwatch.model.CotIds;
import harborwatch.model.TimeText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a cluster's Cursor-on-Target stream to TAK, which speaks plain TCP and UDP but not HTTP. A node knows only what
 * it sent on one connection, so the relay takes back the tracks and emergencies that ended between two.
 */
public final class CotRelay {
    private static final Logger log = LoggerFactory.getLogger(CotRelay.class);
    private static final long RETRY_MS = 1_000;
    private static final int MOST_CANCELLED = 1_000;

    /** A new emergency is saved before it is sent. In a flood of them, the rest are saved as the round ends. */
    private static final int MOST_SAVES_A_ROUND = 20;
    /** Beyond the interval. A round waits for every shard, which can take an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Pattern HEAD = Pattern.compile("<event [^>]*?uid=\"" + Pattern.quote(CotIds.OWN_UID_PREFIX)
            + "([\\w-]+)[^>]*?type=\"([^\"]*)\"[^>]*? time=\"([^\"]*)\"");

    private static final Pattern TIMES = Pattern.compile(" time=\"[^\"]*\"( start=\"[^\"]*\") stale=\"[^\"]*\"");

    /** The cluster's alerts. */
    interface Alarms {
        /** Says of a track's id whether its distress may go on. */
        Predicate<String> read();
    }

    private final Consumer<String> tak;
    private final Alarms alarms;

    /** The last event of each emergency that is shown, by uid. */
    private final Map<String, String> emergencies = new HashMap<>();
    /** By uid, without our prefix. */
    private final Set<String> shown = new HashSet<>();
    /** Those that were shown before this connection, which has not named them yet. */
    private final Set<String> unheard = new HashSet<>();

    /** The last emergencies that ended. A track goes stale by itself, but TAK keeps an alert until it is cancelled. */
    private final Set<String> cancelled = Collections.newSetFromMap(new Recent<>(MOST_CANCELLED));

    private final StateFile state;
    private Emergencies saved;
    private int newInRound;
    private long lastEventMs;

    /** All that must outlast a restart. */
    record Emergencies(Set<String> shown, List<String> cancelled) {}

    CotRelay(Consumer<String> tak, Alarms alarms, StateFile state) {
        this.alarms = alarms;
        this.tak = tak;
        this.state = state;
        saved = state.read(Emergencies.class).orElse(new Emergencies(Set.of(), List.of()));
        // TAK may have missed a cancellation, and its craft may have called again. The first whole round decides.
        shown.addAll(saved.shown);
        shown.addAll(saved.cancelled);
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
                () -> readAlarms(client),
                state);
        outlet.greetWith(relay::cancellations);
        while (true) {
            try (var events =
                    new BufferedReader(new InputStreamReader(client.open(path, interval.plus(PATIENCE)), UTF_8))) {
                relay.follow(events);
            } catch (RefusedException e) {
                throw e;
            } catch (IOException e) {
                log.warn("relay-interrupted detail=\"{}; trying again\"", e.getMessage());
            }
            Thread.sleep(RETRY_MS);
        }
    }

    private static Predicate<String> readAlarms(HarborClient client) {
        try {
            Alerts.Batch open = client.alerts().open();
            Set<String> tracks = open.alerts().stream()
                    .filter(alert -> alert.emergency() != null && (alert.active() || Boolean.TRUE.equals(alert.lost())))
                    .map(alert -> String.valueOf(alert.track()))
                    .collect(Collectors.toSet());
            return track -> tracks.contains(track) || !open.missingShards().isEmpty();
        } catch (IOException e) {
            log.warn("alerts-unread detail=\"{}; alerts that are out of sight stay\"", e.getMessage());
            return _ -> true;
        }
    }

    /** Passes on one connection's events. */
    void follow(BufferedReader events) throws IOException {
        unheard.addAll(shown);
        for (String event = events.readLine(); event != null; event = events.readLine()) {
            // A stream that breaks can end in half an event.
            if (event.endsWith("</event>")) {
                note(event);
                tak.accept(event + "\n");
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
        if (isEmergency(uid)) {
            emergencies.remove(uid);
            cancelled.add(uid);
        }
    }

    private synchronized void note(String event) {
        Matcher head = HEAD.matcher(event);
        if (!head.lookingAt()) {
            return;
        }
        unheard.remove(head.group(1));
        switch (head.group(2)) {
            case CotEnvelope.REMOVAL_TYPE, CotEnvelope.CANCELLATION_TYPE -> {
                lastEventMs = Instant.parse(head.group(3)).toEpochMilli();
                end(head.group(1));
            }
            case CotEnvelope.PING_TYPE -> {
                lastEventMs = Instant.parse(head.group(3)).toEpochMilli();
                if (!event.contains(CotEnvelope.PARTIAL)) {

                    settleUnheard();
                }
                newInRound = 0;
                save();
            }
            default -> {
                cancelled.remove(head.group(1));
                if (isEmergency(head.group(1))) {
                    emergencies.put(head.group(1), event);
                }
                if (shown.add(head.group(1)) && isEmergency(head.group(1)) && newInRound++ < MOST_SAVES_A_ROUND) {
                    save();
                }
            }
        }
    }

    /** A casualty that has left the box, or whose track has ended, is not in a new stream. Its alert stays while the cluster's does. */
    private void settleUnheard() {
        Supplier<Predicate<String>> goesOn = Suppliers.memoize(alarms::read);
        List<String> over = unheard.stream()
                .filter(uid -> !isEmergency(uid)
                        || (shown.contains(trackOf(uid)) && !unheard.contains(trackOf(uid)))
                        || !goesOn.get().test(trackOf(uid)))
                .toList();
        for (String uid : over) {
            tak.accept(withdrawal(uid, lastEventMs));
            end(uid);
            unheard.remove(uid);
        }
        String times = " time=\"%s\"$1 stale=\"%s\""
                .formatted(TimeText.of(lastEventMs), TimeText.of(lastEventMs + CotEnvelope.STALE_AFTER_MS));
        Maps.filterKeys(emergencies, unheard::contains)
                .values()
                .forEach(event -> tak.accept(TIMES.matcher(event).replaceFirst(times) + "\n"));
    }

    private static String trackOf(String uid) {
        return uid.replace(CotEnvelope.EMERGENCY_SUFFIX, "");
    }

    private void save() {
        var now = new Emergencies(Set.copyOf(Sets.filter(shown, CotRelay::isEmergency)), List.copyOf(cancelled));
        if (!now.equals(saved) && state.write(now)) {
            saved = now;
        }
    }

    private static boolean isEmergency(String uid) {
        return uid.endsWith(CotEnvelope.EMERGENCY_SUFFIX);
    }

    private static String withdrawal(String uid, long nowMs) {
        return isEmergency(uid) ? CotEnvelope.cancellation(trackOf(uid), nowMs) : CotEnvelope.removal(uid, nowMs);
    }
}
