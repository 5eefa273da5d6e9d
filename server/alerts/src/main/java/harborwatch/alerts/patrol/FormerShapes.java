package harborwatch.alerts.patrol;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.geometry.S2Point;
import harborwatch.alerts.Table;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.alerts.rules.Shape;
import harborwatch.alerts.rules.ZoneIndex;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.alert.Cause;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The shapes that zones had until they were lately redrawn. Without one, a way is judged by the new shape alone. Each edition that
 * redrew any has a row, for the shard's next worker.
 */
final class FormerShapes {
    /** Longer than a ship under way goes without a report. */
    private static final long KEPT_MS = 900_000;

    private static final long MOST_EDGES = 1_000_000;

    /** A shape with few edges takes as much memory as these. */
    private static final int EDGES_OF_ANY = 20;

    /** In rows, since every shard writes them. */
    private static final int MOST_BYTES = 256 << 10;

    private static final int BYTES_OF_AN_EDGE = 16;

    /** {@code sinceMs} has the kinds of rule that judged by it, and from when. */
    record Former(String zone, Shape shape, long untilMs, Map<Cause, Long> sinceMs) {
        static Former read(ByteReader in, long untilMs) {
            var former = new Former(in.getString(), Shape.read(in), untilMs, new EnumMap<>(Cause.class));
            for (int left = in.getCount(); left > 0; left--) {
                former.sinceMs.put(Cause.values()[in.getByte()], in.getVarint());
            }
            return former;
        }

        void write(ByteWriter out) {
            shape.write(out.putString(zone));
            out.putVarint(sinceMs.size());
            sinceMs.forEach((on, timeMs) -> out.putByte(on.ordinal()).putVarint(timeMs));
        }

        long size() {
            return shape.edgeCount() + (long) EDGES_OF_ANY * shape.figures().size();
        }
    }

    /** Those of one edition. */
    private record Redrawing(TableRow.Key key, long timeMs, ZoneIndex index) {}

    private final int shard;
    private final Tables tables;
    private final List<Redrawing> redrawings = new ArrayList<>();
    private final ListMultimap<String, Former> byZone = ArrayListMultimap.create();
    private long edges;
    private long latestMs;

    FormerShapes(int shard, Tables tables) {
        this.shard = shard;
        this.tables = tables;
        for (TableRow row : tables.rows(Table.FORMER_SHAPES)) {
            var in = new ByteReader(row.payload());
            long timeMs = in.getLong();
            var formers = new ArrayList<Former>();
            while (in.remaining() > 0) {
                formers.add(Former.read(in, timeMs));
                edges += formers.getLast().size();
            }
            add(row.key(), timeMs, formers);
        }
    }

    /** Call it before the edition's own debuts are noted. */
    void note(Rulebook.Edition edition, Rulebook before, Debuts debuts, long nowMs) {
        var formers = new ArrayList<Former>();
        for (Zone zone : edition.book().redrawnSince(before).toList()) {
            if (edges < MOST_EDGES) {
                List<Former> earlier = of(zone, 0);
                long drawnMs = earlier.isEmpty() ? 0 : earlier.getLast().untilMs;
                var former = new Former(zone.id(), zone.shape(), nowMs, new EnumMap<>(Cause.class));
                zone.rules().forEach(rule -> former.sinceMs.put(rule.on(), Math.max(drawnMs, debuts.after(0, rule))));
                edges += former.size();
                formers.add(former);
            }
        }
        if (!formers.isEmpty()) {
            var key = new TableRow.Key(Table.FORMER_SHAPES, shard, edition.version());
            add(key, nowMs, formers);
            save(key, nowMs, formers);
        }
    }

    boolean hasAnyAfter(long timeMs) {
        return latestMs > timeMs;
    }

    /** Those that a zone still had after some time, oldest first. */
    List<Former> of(Zone zone, long afterMs) {
        return hasAnyAfter(afterMs) && byZone.containsKey(zone.id())
                ? byZone.get(zone.id()).stream()
                        .filter(former -> former.untilMs > afterMs)
                        .toList()
                : List.of();
    }

    /** The ids of the zones that may have come within a distance after some time. */
    Set<String> near(S2Point position, double distanceM, long afterMs, Budget budget) {
        var ids = new HashSet<String>();
        for (Redrawing redrawing : redrawings.reversed()) {
            if (redrawing.timeMs <= afterMs) {
                break;
            }
            budget.spend(Whereabouts.COST_OF_LISTING);
            redrawing.index.forEachNear(position, distanceM, zone -> ids.add(zone.id()));
        }
        return ids;
    }

    void trim(long nowMs) {
        List<Redrawing> stale = redrawings.stream()
                .filter(redrawing -> isStale(redrawing.timeMs, nowMs))
                .toList();
        if (!stale.isEmpty()) {
            stale.forEach(redrawing -> tables.delete(redrawing.key));
            redrawings.removeIf(redrawing -> isStale(redrawing.timeMs, nowMs));
            byZone.values().removeIf(former -> isStale(former.untilMs, nowMs));
            edges = byZone.values().stream().mapToLong(Former::size).sum();
            latestMs = redrawings.stream().mapToLong(Redrawing::timeMs).max().orElse(0);
        }
    }

    private static boolean isStale(long timeMs, long nowMs) {
        return timeMs > nowMs || nowMs - timeMs > KEPT_MS;
    }

    private void add(TableRow.Key key, long timeMs, List<Former> formers) {
        formers.forEach(former -> byZone.put(former.zone, former));
        List<Zone> zones = formers.stream()
                .map(former -> new Zone(former.zone, former.shape, List.of()))
                .toList();
        redrawings.add(new Redrawing(key, timeMs, new ZoneIndex(zones)));
        latestMs = Math.max(latestMs, timeMs);
    }

    private void save(TableRow.Key key, long timeMs, List<Former> formers) {
        long room = MOST_BYTES
                - tables.rows(Table.FORMER_SHAPES).stream()
                        .mapToLong(TableRow::bytes)
                        .sum();
        var out = new ByteWriter().putLong(timeMs);
        for (Former former : formers) {
            if (out.size() + BYTES_OF_AN_EDGE * former.shape.edgeCount() <= room) {
                former.write(out);
            }
        }
        if (out.size() > Long.BYTES) {
            tables.put(TableRow.onShard(key, shard, out.toBytes()));
        }
    }
}
