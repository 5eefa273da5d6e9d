package harborwatch.services.holds;

import harborwatch.control.registry.Registry;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Degrees;
import harborwatch.model.alert.Alert;
import harborwatch.services.HeavyReads;
import harborwatch.services.Json;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The areas and periods that the archive keeps past its retention. They are in the registry. */
public record Holds(Registry registry) {
    public static final int MOST = 10_000;

    static final String TABLE = "holds";
    static final String OF_DISTRESS = "distress-";

    /**
     * One row.
     *
     * @param sensor whose share of the room a hold of distress takes
     * @param shared it also covers calls that had no room for holds of their own
     * @param released when a hold of distress was released, it stays as a mark, so that its alerts do not make it again
     */
    public record Hold(
            String id,
            List<Double> bbox,
            long from,
            long to,
            @Nullable String note,
            String by,
            long placed,
            @Nullable String sensor,
            @Nullable Boolean shared,
            @Nullable Boolean released) {
        public Hold(String id, Extent extent, @Nullable String note, String by, long placed) {
            this(id, extent, note, by, placed, null, false);
        }

        Hold(
                String id,
                Extent extent,
                @Nullable String note,
                String by,
                long placed,
                @Nullable String sensor,
                boolean isShared) {
            this(
                    id,
                    edgesOf(extent.box()),
                    extent.period().from(),
                    extent.period().to(),
                    note,
                    by,
                    placed,
                    sensor,
                    isShared ? true : null,
                    null);
        }

        Hold releasedAt(long time) {
            return new Hold(id, bbox, from, to, null, "", time, sensor, shared, true);
        }

        boolean isAutomatic() {
            return by.equals(Alert.SYSTEM) && id.startsWith(OF_DISTRESS);
        }

        public Extent extent() {
            return new Extent(Bbox.ofDegrees(bbox.get(0), bbox.get(1), bbox.get(2), bbox.get(3)), new Period(from, to));
        }
    }

    public static List<Double> edgesOf(Bbox box) {
        return Stream.of(box.westE7(), box.southE7(), box.eastE7(), box.northE7())
                .map(Degrees::fromE7)
                .toList();
    }

    /** The latest period first. */
    public CompletableFuture<List<Hold>> all() {
        return registry.sync().thenApplyAsync(_ -> known(), HeavyReads.POOL);
    }

    /** The same, by this node's copy. */
    public List<Hold> known() {
        return rows().filter(hold -> hold.released == null)
                .sorted(Comparator.comparingLong(Hold::from).reversed().thenComparing(Hold::id))
                .toList();
    }

    public boolean hasRoomFor(String id) {
        return registry.table(TABLE).size() < MOST
                || rows().filter(hold -> hold.released == null && !hold.id.equals(id))
                                .count()
                        < MOST;
    }

    /** A hold of distress goes on following its casualty, unless the new one gives up some of it. */
    public CompletableFuture<Void> place(Hold hold) {
        return put(Optional.ofNullable(registry.table(TABLE).get(hold.id))
                .map(Holds::read)
                .filter(old -> old.isAutomatic() && hold.extent().encloses(old.extent()))
                .map(old ->
                        new Hold(old.id, hold.extent(), hold.note, old.by, old.placed, old.sensor, old.shared != null))
                .orElse(hold));
    }

    CompletableFuture<Void> put(Hold hold) {
        return registry.update(TABLE, Map.of(hold.id, Json.MAPPER.writeValueAsString(hold)), Set.of());
    }

    /** Call it once this node's copy is current. */
    public CompletableFuture<Void> release(String id, long nowMs) {
        String row = registry.table(TABLE).get(id);
        return id.startsWith(OF_DISTRESS) && row != null
                ? put(read(row).releasedAt(nowMs))
                : registry.update(TABLE, Map.of(), Set.of(id));
    }

    private Stream<Hold> rows() {
        return registry.table(TABLE).values().stream().map(Holds::read);
    }

    static Hold read(String row) {
        return Json.MAPPER.readValue(row, Hold.class);
    }
}
