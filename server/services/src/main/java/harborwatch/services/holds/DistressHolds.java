package harborwatch.services.holds;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import harborwatch.control.registry.Registry;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Verdict;
import harborwatch.model.alert.Alert;
import harborwatch.services.Json;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds about 10 km around each place where a casualty has been, from an hour before its call until an hour after its alert is
 * closed. It blocks, and is for one thread at a time.
 */
final class DistressHolds {
    private static final double AROUND_DEG = 0.09;
    private static final long HOUR_MS = 3_600_000;
    /** A sender with no clock can date its call in 1970. */
    private static final long LATEST_CALL_MS = 7 * 24 * HOUR_MS;
    /** For so long, a trail can still gain points. */
    private static final long OVERLAP_MS = 120_000;

    private static final long LONGEST_TRAIL_MS = 12 * HOUR_MS;
    private static final int TRAILS_AT_ONCE = 100;
    private static final long PATIENCE_S = 5;
    static final int MOST_IN_AN_EDIT = 200;

    /** Gives where a casualty has been, as boxes of no size. */
    interface Trails {
        CompletableFuture<List<Bbox>> of(Alert alert, Period span);
    }

    /** How far a casualty's trail is held, and the round in which that was last read. */
    private record Followed(long track, long untilMs, long round) {}

    private record Way(List<Bbox> places, Followed followed) {}

    private final Registry registry;
    private final Trails trails;
    private final Map<Long, Followed> byAlert = new HashMap<>();
    private long round;

    DistressHolds(Registry registry, Trails trails) {
        this.registry = registry;
        this.trails = trails;
    }

    /** {@code areAll} unless a shard's alerts are missing. What fails is made up for by the next call. */
    void follow(List<Alert> distress, boolean areAll, long nowMs) {
        round++;
        Map<Long, Way> ways = readWays(distress, nowMs);
        Map<String, String> table = registry.table(Holds.TABLE);
        var plan = new HoldPlan(table.values(), nowMs);
        // If room is short, those that may yet be real get it.
        distress.stream()
                .sorted(Comparator.comparing(Alert::isClosed))
                .forEachOrdered(
                        alert -> plan.cover(alert, periodOf(alert, nowMs), boxesOf(alert, ways.get(alert.id()))));
        Set<String> removals = areAll ? plan.unneededMarks() : Set.of();
        for (List<String> ids : Iterables.partition(Sets.union(plan.changed().keySet(), removals), MOST_IN_AN_EDIT)) {
            registry.update(
                            Holds.TABLE,
                            ids.stream()
                                    .filter(plan.changed()::containsKey)
                                    .collect(Collectors.toMap(
                                            id -> id,
                                            id -> Json.MAPPER.writeValueAsString(
                                                    plan.changed().get(id)))),
                            ids.stream().filter(removals::contains).collect(Collectors.toSet()),
                            ids.stream()
                                    .map(id -> new Registry.Expected(Holds.TABLE, id, table.get(id)))
                                    .toList())
                    .join();
        }
        ways.forEach((alert, way) -> byAlert.put(alert, way.followed));
        if (areAll) {
            byAlert.keySet().retainAll(distress.stream().map(Alert::id).collect(Collectors.toSet()));
        }
    }

    /** From the trails, so that it does not matter for how long no node has done this. */
    private Map<Long, Way> readWays(List<Alert> distress, long nowMs) {
        Map<Long, CompletableFuture<Way>> asked = distress.stream()
                .filter(alert -> (alert.track() != 0 || alert.identity() != null)
                        && followed(alert).untilMs - OVERLAP_MS < endOf(alert))
                .sorted(Comparator.<Alert>comparingLong(alert -> followed(alert).round)
                        .thenComparingLong(alert -> -alert.raisedMs()))
                .limit(TRAILS_AT_ONCE)
                .collect(Collectors.toMap(Alert::id, alert -> readWay(alert, nowMs)));
        return ImmutableMap.copyOf(Maps.transformValues(asked, CompletableFuture::join));
    }

    private CompletableFuture<Way> readWay(Alert alert, long nowMs) {
        long fromMs = Math.min(followed(alert).untilMs, nowMs);
        long untilMs = Math.min(fromMs + LONGEST_TRAIL_MS, nowMs);
        return trails.of(
                        alert,
                        new Period(fromMs - OVERLAP_MS, Math.min(untilMs, endOf(alert)) + Verdict.FUTURE_AFTER_MS))
                .thenApply(places -> new Way(places, new Followed(alert.track(), untilMs, round)))
                .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                .exceptionally(_ -> new Way(List.of(), new Followed(alert.track(), fromMs, round)));
    }

    private Followed followed(Alert alert) {
        Followed known = byAlert.get(alert.id());
        return known != null && known.track == alert.track() ? known : new Followed(alert.track(), startOf(alert), 0);
    }

    static long startOf(Alert alert) {
        return Math.clamp(alert.calledMs(), alert.raisedMs() - LATEST_CALL_MS, alert.raisedMs()) - HOUR_MS;
    }

    /** A craft whose distress is over is not followed on its voyage. */
    static long endOf(Alert alert) {
        if (alert.closed() != null) {
            return alert.closed().timeMs();
        }
        return alert.isActive() || alert.isLost()
                ? Long.MAX_VALUE
                : alert.origin().timeMs();
    }

    private static Period periodOf(Alert alert, long nowMs) {
        long untilMs = alert.closed() == null
                ? Math.ceilDiv(nowMs, HOUR_MS) * HOUR_MS
                : alert.closed().timeMs();
        return new Period(startOf(alert), Math.max(alert.raisedMs(), untilMs) + HOUR_MS);
    }

    private static List<Bbox> boxesOf(Alert alert, @Nullable Way way) {
        return Streams.concat(
                        Stream.ofNullable(alert.place()).map(place -> Casualties.boxAt(place.latE7(), place.lonE7())),
                        alert.otherPlaces().stream(),
                        Stream.ofNullable(way).flatMap(found -> found.places.stream()))
                .map(box -> box.widened(AROUND_DEG))
                .toList();
    }
}
