package harborwatch.api.history;

import com.google.common.collect.Sets;
import harborwatch.api.http.Replies;
import harborwatch.control.registry.Registry;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Place;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The areas and periods that the archive keeps past its retention. They are in the registry. */
public record Holds(Registry registry) {
    static final int MOST = 10_000;

    private static final String TABLE = "holds";
    private static final String OF_DISTRESS = "distress-";
    /** False calls leave supervisors this much room. */
    private static final int RESERVED = 1_000;

    private static final double AROUND_DISTRESS_DEG = 0.09;
    private static final long HOUR_MS = 3_600_000;

    /** {@code released} marks what is left of a distress alert's hold, so that the alert does not make it again. */
    public record Hold(
            String id,
            List<Double> bbox,
            long from,
            long to,
            @Nullable String note,
            String by,
            long placed,
            @Nullable Boolean released) {
        Hold(String id, Extent extent, @Nullable String note, String by, long placed) {
            this(
                    id,
                    edgesOf(extent.box()),
                    extent.period().from(),
                    extent.period().to(),
                    note,
                    by,
                    placed,
                    null);
        }

        Extent extent() {
            return new Extent(Bbox.ofDegrees(bbox.get(0), bbox.get(1), bbox.get(2), bbox.get(3)), new Period(from, to));
        }
    }

    static List<Double> edgesOf(Bbox box) {
        return Stream.of(box.westE7(), box.southE7(), box.eastE7(), box.northE7())
                .map(Degrees::fromE7)
                .toList();
    }

    /** The latest period first. */
    CompletableFuture<List<Hold>> all() {
        return registry.sync()
                .thenApplyAsync(
                        _ -> rows().filter(hold -> hold.released == null)
                                .sorted(Comparator.comparingLong(Hold::from)
                                        .reversed()
                                        .thenComparing(Hold::id))
                                .toList(),
                        Replies.SPARE_TIME);
    }

    boolean hasRoomFor(String id) {
        return registry.table(TABLE).size() < MOST || registry.table(TABLE).containsKey(id);
    }

    CompletableFuture<Void> put(Hold hold) {
        return registry.update(TABLE, Map.of(hold.id, Replies.JSON.writeValueAsString(hold)), Set.of());
    }

    CompletableFuture<Void> release(String id) {
        return registry.sync()
                .thenCompose(
                        _ -> id.startsWith(OF_DISTRESS) && registry.table(TABLE).containsKey(id)
                                ? put(new Hold(id, List.of(), 0, 0, null, "", 0, true))
                                : registry.update(TABLE, Map.of(), Set.of(id)));
    }

    /** Given all alerts of distress, holds about 10 km around each, from an hour before it was raised to an hour after it closed. */
    CompletableFuture<Void> follow(List<Alert> distress, long nowMs) {
        Map<String, String> table = registry.table(TABLE);
        var puts = new HashMap<String, String>();
        var forgotten = rows().filter(hold -> hold.released != null)
                .map(Hold::id)
                .collect(Collectors.toCollection(HashSet::new));
        for (Alert alert : distress) {
            String id = OF_DISTRESS + TrackRows.idText(alert.id());
            forgotten.remove(id);
            Optional<Hold> old = Optional.ofNullable(table.get(id)).map(Holds::read);
            Place place = alert.place();
            if (place != null
                    && old.map(hold -> hold.by.equals(Alert.SYSTEM))
                            .orElse(table.size() + puts.size() < MOST - RESERVED)) {
                long until = alert.closed() == null
                        ? Math.ceilDiv(nowMs, HOUR_MS) * HOUR_MS
                        : alert.closed().timeMs();
                var extent = new Extent(
                        new Bbox(place.lonE7(), place.latE7(), place.lonE7(), place.latE7())
                                .widened(AROUND_DISTRESS_DEG),
                        new Period(alert.raisedMs() - HOUR_MS, Math.max(alert.raisedMs(), until) + HOUR_MS));
                String row = Replies.JSON.writeValueAsString(new Hold(
                        id,
                        extent,
                        alert.identity(),
                        Alert.SYSTEM,
                        old.map(Hold::placed).orElse(nowMs)));
                if (!row.equals(table.get(id))) {
                    puts.put(id, row);
                }
            }
        }
        List<Registry.Expected> unchanged = Sets.union(puts.keySet(), forgotten).stream()
                .map(id -> new Registry.Expected(TABLE, id, table.get(id)))
                .toList();
        return unchanged.isEmpty() ? CompletableFuture.allOf() : registry.update(TABLE, puts, forgotten, unchanged);
    }

    private Stream<Hold> rows() {
        return registry.table(TABLE).values().stream().map(Holds::read);
    }

    private static Hold read(String row) {
        return Replies.JSON.readValue(row, Hold.class);
    }
}
