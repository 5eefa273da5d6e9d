package harborwatch.api.alerts;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import harborwatch.api.http.Replies;
import harborwatch.control.registry.Registry;
import harborwatch.model.Names;
import harborwatch.model.alert.Alert;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each webhook the newest version of every alert that changes, at least once. It goes by the alerts' times, and not by a
 * cursor, which would expire while a receiver is down. Thread-safe.
 */
public final class WebhookSender {
    public static final long SEND_EVERY_MS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
    /** A change is dated before it is committed, and by another node's clock. */
    private static final long OVERLAP_MS = 30_000;

    private static final long SAVE_EVERY_MS = 30_000;
    private static final long RETRY_MS = 5_000;
    private static final int ALERTS_AT_ONCE = 100;
    private static final Executor OWN_THREAD = Thread.ofVirtual().name("webhook")::start;

    private final Supplier<HttpClient> client = Suppliers.memoize(
            () -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
    private final Map<String, Delivery> deliveries = new HashMap<>();
    private final AlertSource alerts;
    private final Registry registry;
    private final AlertJson json;
    private final InstantSource clock;

    public WebhookSender(AlertSource alerts, Registry registry, Names names, InstantSource clock) {
        this.alerts = alerts;
        this.registry = registry;
        this.clock = clock;
        json = new AlertJson(names);
    }

    /** One node should have the turn. Two would only repeat each other. It completes when all that is under way has ended. */
    public synchronized CompletableFuture<Void> send(boolean hasTurn) {
        Map<String, String> hooks = hasTurn ? registry.table(Webhook.TABLE) : Map.of();
        deliveries.entrySet().removeIf(each -> !each.getValue().setting.equals(hooks.get(each.getKey())));
        hooks.forEach((name, setting) -> deliveries.computeIfAbsent(name, _ -> new Delivery(name, setting)));
        return CompletableFuture.allOf(
                deliveries.values().stream().map(Delivery::goOn).toArray(CompletableFuture[]::new));
    }

    static long savedProgress(Registry registry, String name, Webhook hook) {
        String saved = registry.table(Webhook.PROGRESS).get(name);
        return saved == null ? hook.sinceMs() : Long.parseLong(saved);
    }

    private final class Delivery {
        private final String name;
        private final String setting;
        private final Webhook hook;
        private final Map<Long, Alert> sent = new HashMap<>();
        private CompletableFuture<Void> round = CompletableFuture.allOf();
        private long untilMs;
        private long failedMs;

        Delivery(String name, String setting) {
            this.name = name;
            this.setting = setting;
            hook = Webhook.decode(setting);
            untilMs = savedProgress(registry, name, hook);
        }

        CompletableFuture<Void> goOn() {
            if (round.isDone() && Math.abs(clock.millis() - failedMs) >= RETRY_MS) {
                round = CompletableFuture.runAsync(this::tryToCatchUp, OWN_THREAD);
            }
            return round;
        }

        private void tryToCatchUp() {
            try {
                catchUp(clock.millis());
            } catch (IOException | InterruptedException | CompletionException e) {
                LOG.warn("webhook-failed name={} to={} reason=\"{}\"", name, hook, e.toString());
                failedMs = clock.millis();
            }
        }

        private void catchUp(long nowMs) throws IOException, InterruptedException {
            // The clock may have been set back.
            untilMs = Math.min(untilMs, nowMs);
            long fromMs = untilMs - OVERLAP_MS;
            AlertList changed =
                    alerts.read(alert -> alert.origin().timeMs() >= fromMs).join();
            sent.values().removeIf(alert -> alert.origin().timeMs() < fromMs);
            List<Alert> news = changed.alerts().stream()
                    .filter(alert -> !alert.equals(sent.get(alert.id())))
                    .sorted(Comparator.comparing(Alert::priority).reversed())
                    .toList();
            for (List<Alert> some : Lists.partition(news, ALERTS_AT_ONCE)) {
                post(some);
                some.forEach(alert -> sent.put(alert.id(), alert));
            }
            untilMs = changed.missingShards().isEmpty() ? nowMs : untilMs;
            if (Math.abs(untilMs - savedProgress(registry, name, hook)) >= SAVE_EVERY_MS) {
                var isStillSet = new Registry.Expected(Webhook.TABLE, name, setting);
                var _ = registry.update(
                        Webhook.PROGRESS, Map.of(name, Long.toString(untilMs)), Set.of(), List.of(isStillSet));
            }
        }

        private void post(List<Alert> some) throws IOException, InterruptedException {
            byte[] body = Replies.JSON.writeValueAsBytes(Map.of("alerts", Lists.transform(some, json::published)));
            // Its body is not waited for, since it could be endless.
            HttpResponse<InputStream> reply =
                    client.get().send(hook.requestWith(body), HttpResponse.BodyHandlers.ofInputStream());
            reply.body().close();
            if (reply.statusCode() / 100 != 2) {
                throw new IOException("it answered " + reply.statusCode());
            }
        }
    }
}
