package harborwatch.services.webhooks;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import harborwatch.control.registry.Registry;
import harborwatch.history.gaps.Period;
import harborwatch.model.Names;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.PublishedAlert;
import harborwatch.picture.alerts.AlertList;
import harborwatch.picture.alerts.AlertSource;
import harborwatch.services.Json;
import harborwatch.services.alerts.AlertJson;
import harborwatch.services.alerts.OldAlerts;
import harborwatch.stream.cluster.Peers;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends each webhook the newest version of every alert that changes, at least once. It goes by the alerts' times, and not by a
 * cursor, which would expire while a receiver is down. What the shards have dropped meanwhile comes from {@link OldAlerts}. Thread-safe.
 */
public final class WebhookSender {
    public static final long SEND_EVERY_MS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
    /** A change is dated before it is committed, and by another node's clock. */
    private static final long OVERLAP_MS = 30_000;

    private static final long SAVE_EVERY_MS = 30_000;
    private static final long RETRY_MS = 5_000;
    private static final int ALERTS_AT_ONCE = 100;
    private static final int MOST_RECALLED = 100_000;
    /** These blame the body, and not the receiver. */
    private static final Set<Integer> REJECTIONS = Set.of(400, 413, 422);

    private static final Comparator<Alert> MOST_URGENT_FIRST = Comparator.comparing(
                    (Alert alert) -> alert.on() != Cause.DISTRESS)
            .thenComparing(Alert::priority, Comparator.reverseOrder())
            .thenComparing(Alert::isClosed)
            .thenComparing(alert -> alert.acknowledged() != null)
            .thenComparingLong(alert -> alert.origin().timeMs());
    private static final Executor OWN_THREAD = Thread.ofVirtual().name("webhook")::start;

    private final Supplier<HttpClient> client = Suppliers.memoize(
            () -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
    private final Map<String, Delivery> deliveries = new ConcurrentHashMap<>();
    private final AlertSource alerts;
    private final OldAlerts old;
    private final Registry registry;
    private final AlertJson json;
    private final Failures failures;
    private final InstantSource clock;
    private volatile long rank;

    public WebhookSender(
            AlertSource alerts,
            OldAlerts old,
            Registry registry,
            Names names,
            Peers peers,
            Supplier<? extends Collection<Integer>> nodes,
            InstantSource clock) {
        this.alerts = alerts;
        this.old = old;
        this.registry = registry;
        this.clock = clock;
        json = new AlertJson(names);
        failures = new Failures(peers, nodes, clock);
    }

    /**
     * A node sends while all lower ones fail, since the fault may be theirs. It completes when all that is under way has ended.
     *
     * @param lowerNodesUp this node's rank
     */
    public synchronized CompletableFuture<Void> send(long lowerNodesUp) {
        rank = lowerNodesUp;
        Map<String, String> hooks = Maps.filterKeys(
                registry.table(Webhook.TABLE), name -> Math.max(failingNodes(name), failures.countOf(name)) >= rank);
        deliveries.entrySet().removeIf(each -> !each.getValue().setting.equals(hooks.get(each.getKey())));
        hooks.forEach((name, setting) -> deliveries.computeIfAbsent(name, _ -> new Delivery(name, setting)));
        List<String> failing = List.copyOf(
                Maps.filterValues(deliveries, each -> each.hasFailed).keySet());
        if (!failing.isEmpty()) {
            failures.tell(rank, failing);
        }
        return CompletableFuture.allOf(
                deliveries.values().stream().map(Delivery::goOn).toArray(CompletableFuture[]::new));
    }

    public void measureIn(PrometheusRegistry metrics) {
        GaugeWithCallback.builder()
                .name("harborwatch_webhook_lag_seconds")
                .help("How far the slowest webhook is behind. Under a minute is usual, and it is 0 with none.")
                .callback(gauge -> gauge.call(lagMs() / 1e3))
                .register(metrics);
    }

    long lagMs() {
        return registry.table(Webhook.TABLE).entrySet().stream()
                .mapToLong(
                        row -> clock.millis() - savedProgress(registry, row.getKey(), Webhook.decode(row.getValue())))
                .reduce(0, Math::max);
    }

    /** A text that only mentions distress has that cause too. */
    private static boolean isDistress(Alert alert) {
        return alert.on() == Cause.DISTRESS && alert.priority() == Priority.EMERGENCY;
    }

    /** As saved, which outlasts a restart, and is all that a node of 0.14.0 goes by. */
    private long failingNodes(String name) {
        return Long.parseLong(registry.table(Webhook.PROGRESS).getOrDefault(Webhook.failuresKey(name), "0"));
    }

    public static long savedProgress(Registry registry, String name, Webhook hook) {
        String saved = registry.table(Webhook.PROGRESS).get(name);
        return saved == null ? hook.sinceMs() : Long.parseLong(saved);
    }

    /** With these, a webhook that has had all that the shards kept has all changes up to a time. */
    private record Recalled(List<Alert> alerts, long untilMs) {}

    /** Up to an earlier time if there are too many. */
    private CompletableFuture<Recalled> recall(long sinceMs, long untilMs) {
        var span = new Period(sinceMs - OVERLAP_MS, untilMs);
        int limit = untilMs - sinceMs > OVERLAP_MS ? MOST_RECALLED : Integer.MAX_VALUE;
        return old.kept(span, alert -> span.contains(alert.origin().timeMs()), limit)
                .thenCompose(found -> found.size() < limit
                        ? CompletableFuture.completedFuture(new Recalled(found, untilMs))
                        : recall(sinceMs, (sinceMs + untilMs) / 2));
    }

    /** {@code post} numbers the last post with the alert that was rejected. */
    private record Rejected(Alert alert, long post) {}

    private final class Delivery {
        private final String name;
        private final String setting;
        private final Webhook hook;
        private final Map<Long, Alert> sent = new HashMap<>();
        /** They are kept here, so that the others can go on without them. */
        private final Map<Long, Rejected> rejected = new HashMap<>();
        /** When distress, and when anything else, was last rejected. */
        private final Map<Boolean, Long> rejectedMs = new HashMap<>();

        private CompletableFuture<Void> round = CompletableFuture.allOf();
        /** It is not waited for, since new distress must go out while the archive or the controller is slow. */
        private @Nullable CompletableFuture<Recalled> recalling;

        private volatile boolean hasFailed;
        private long untilMs;
        private long lastSavedMs;
        private long failedMs;
        private long rejections;

        Delivery(String name, String setting) {
            this.name = name;
            this.setting = setting;
            hook = Webhook.decode(setting);
            untilMs = savedProgress(registry, name, hook);
            lastSavedMs = untilMs;
        }

        CompletableFuture<Void> goOn() {
            if (round.isDone() && Math.abs(clock.millis() - failedMs) >= RETRY_MS) {
                round = CompletableFuture.runAsync(this::tryToCatchUp, OWN_THREAD);
            }
            return round;
        }

        private void tryToCatchUp() {
            long rejectionsBefore = rejections;
            adoptSavedProgress();
            try {
                while (postNext(clock.millis())) {}
            } catch (IOException | InterruptedException | CompletionException e) {
                LOG.warn("webhook-failed name={} to={} reason=\"{}\"", name, hook, e.toString());
                failedMs = clock.millis();
                noteFailing(rejections == rejectionsBefore);
            }
        }

        /** Another node may have delivered what this one could not. */
        private void adoptSavedProgress() {
            long savedMs = savedProgress(registry, name, hook);
            if (savedMs > lastSavedMs && savedMs > untilMs) {
                untilMs = savedMs;
                recalling = null;
            }
            lastSavedMs = savedMs;
        }

        private void noteFailing(boolean isFailing) {
            hasFailed = isFailing;
            long before = failingNodes(name);
            long now = isFailing ? Math.max(before, rank + 1) : Math.min(before, rank);
            if (now != before) {
                save(Webhook.failuresKey(name), now);
            }
        }

        private void save(String key, long value) {
            var isStillSet = new Registry.Expected(Webhook.TABLE, name, setting);
            var _ = registry.update(Webhook.PROGRESS, Map.of(key, Long.toString(value)), Set.of(), List.of(isStillSet));
        }

        /** Each post is chosen from what holds now, so distress waits behind no backlog. True if more is waiting. */
        private boolean postNext(long nowMs) throws IOException, InterruptedException {
            // The clock may have been set back, which the next sender must know too.
            advanceTo(Math.min(untilMs, nowMs));
            var due = new Period(untilMs - OVERLAP_MS, Long.MAX_VALUE);
            AlertList changed =
                    alerts.read(alert -> due.contains(alert.origin().timeMs())).join();
            if (!equals(deliveries.get(name))
                    || !setting.equals(registry.table(Webhook.TABLE).get(name))) {
                return false;
            }
            sent.values().removeIf(alert -> !due.contains(alert.origin().timeMs()));
            Recalled recalled =
                    recalling != null && recalling.state() == Future.State.SUCCESS ? recalling.join() : null;
            List<Alert> news = newsAmong(changed.alerts(), recalled == null ? List.of() : recalled.alerts);
            List<Alert> next = nextAmong(news, nowMs);
            // Other nodes may have the shard that this one lacks.
            boolean isCutOff = !changed.missingShards().isEmpty() && nowMs - untilMs > OVERLAP_MS;
            if (isCutOff) {
                noteFailing(true);
            }
            if (!next.isEmpty()) {
                if (!post(next, old.lostIn(due))) {
                    return true;
                }
                noteFailing(isCutOff);
                next.forEach(alert -> sent.put(alert.id(), alert));
                next.forEach(alert -> rejected.remove(alert.id()));
                if (news.size() > next.size()) {
                    return true;
                }
            }
            if (rejected.size() > MOST_RECALLED) {
                return false;
            }
            if (recalled != null) {
                recalling = null;
                advanceTo(recalled.untilMs);
            } else if (recalling != null && recalling.isCompletedExceptionally()) {
                // The progress waits. The archive has an alert of its own.
                recalling = null;
            } else if (recalling == null && changed.missingShards().isEmpty()) {
                long sinceMs = untilMs;
                // A shard may just have dropped some.
                CompletableFuture<Void> known =
                        nowMs - sinceMs > OVERLAP_MS ? registry.sync() : CompletableFuture.allOf();
                if (known.state() == Future.State.SUCCESS && !old.areKeptIn(due)) {
                    advanceTo(nowMs);
                } else {
                    recalling = known.thenCompose(_ -> old.areKeptIn(due)
                            ? recall(sinceMs, nowMs)
                            : CompletableFuture.completedFuture(new Recalled(List.of(), nowMs)));
                }
            }
            return false;
        }

        /** Rejected distress has a turn of its own, and so have the other rejected alerts, so none can hold the rest up. */
        private List<Alert> nextAmong(List<Alert> news, long nowMs) {
            for (boolean isDistress : List.of(true, false)) {
                var byPost = new TreeMap<Long, List<Alert>>();
                for (Alert alert : news) {
                    Rejected before = rejected.get(alert.id());
                    if (before != null && isDistress == isDistress(alert)) {
                        byPost.computeIfAbsent(before.post, _ -> new ArrayList<>())
                                .add(alert);
                    }
                }
                if (!byPost.isEmpty() && Math.abs(nowMs - rejectedMs.getOrDefault(isDistress, 0L)) >= RETRY_MS) {
                    List<Alert> oldest = byPost.firstEntry().getValue();
                    return oldest.stream()
                            .collect(Comparators.least(Math.ceilDiv(oldest.size(), 2), MOST_URGENT_FIRST));
                }
            }
            return news.stream()
                    .filter(alert -> !rejected.containsKey(alert.id()))
                    .collect(Comparators.least(ALERTS_AT_ONCE, MOST_URGENT_FIRST));
        }

        private List<Alert> newsAmong(List<Alert> kept, List<Alert> archived) {
            var news = new HashMap<Long, Alert>();
            for (Alert alert : archived) {
                Alert known = sent.get(alert.id());
                if (known == null || known.version() < alert.version()) {
                    news.put(alert.id(), alert);
                }
            }
            kept.stream()
                    .filter(alert -> !alert.equals(sent.get(alert.id())))
                    .forEach(alert -> news.put(alert.id(), alert));
            rejected.forEach((id, before) ->
                    news.merge(id, before.alert, (found, own) -> found.version() >= own.version() ? found : own));
            return List.copyOf(news.values());
        }

        private void advanceTo(long timeMs) {
            untilMs = timeMs;
            // The next sender must find the rejected ones again.
            long deliveredMs = rejected.values().stream()
                    .mapToLong(each -> each.alert.origin().timeMs())
                    .reduce(untilMs, Math::min);
            long savedMs = savedProgress(registry, name, hook);
            if (deliveredMs - savedMs >= SAVE_EVERY_MS || savedMs - untilMs >= SAVE_EVERY_MS) {
                save(name, deliveredMs);
            }
        }

        /** False if they have been rejected once more, which is no news of the receiver. */
        private boolean post(List<Alert> some, List<Period> gaps) throws IOException, InterruptedException {
            List<PublishedAlert> published = Lists.transform(some, json::published);
            byte[] body = Json.MAPPER.writeValueAsBytes(
                    gaps.isEmpty() ? Map.of("alerts", published) : Map.of("alerts", published, "gaps", gaps));
            // Its body is not waited for, since it could be endless.
            HttpResponse<InputStream> reply =
                    client.get().send(hook.requestWith(body), HttpResponse.BodyHandlers.ofInputStream());
            reply.body().close();
            if (REJECTIONS.contains(reply.statusCode())) {
                boolean isRetry = rejected.containsKey(some.getFirst().id());
                rejections++;
                for (Alert alert : some) {
                    rejected.put(alert.id(), new Rejected(alert, rejections));
                    rejectedMs.put(isDistress(alert), clock.millis());
                }
                if (isRetry) {
                    return false;
                }
            }
            if (reply.statusCode() / 100 != 2) {
                throw new IOException("it answered " + reply.statusCode());
            }
            return true;
        }
    }
}
