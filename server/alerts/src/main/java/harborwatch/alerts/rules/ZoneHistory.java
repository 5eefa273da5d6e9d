package harborwatch.alerts.rules;

import harborwatch.alerts.rules.Order.Zone;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.alert.Cause;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When a zone got its rules, and the shapes that it has lately had. A way between two reports is judged by the zone as it was then.
 * This is stored with the zone, so every worker has the same, whenever it gets the zone.
 *
 * @param sinceMs when the zone, about where it now lies, first had each kind of rule. One that is not known is left out.
 * @param formerShapes the oldest first
 */
public record ZoneHistory(Map<Cause, Long> sinceMs, List<FormerShape> formerShapes) {
    public static final ZoneHistory NONE = new ZoneHistory(Map.of(), List.of());

    /** Longer than a ship under way goes without a report. */
    private static final long KEPT_MS = 900_000;

    /** Of the shapes before the last, since every put writes them again. */
    private static final long MOST_EDGES = 16_000;

    /** A figure with few edges takes as many bytes as these. */
    private static final int EDGES_OF_ANY = 8;

    /** Nodes agree on the time much better than this. */
    private static final long MOST_AHEAD_MS = 5_000;

    /** {@code sinceMs} has the kinds of rule that judged by it, and from when. */
    public record FormerShape(Shape shape, long untilMs, Map<Cause, Long> sinceMs) {}

    /** That of a zone which is put now, in place of another or of none. */
    public static ZoneHistory of(Zone zone, @Nullable Zone before, long nowMs) {
        boolean staysNear =
                before != null && before.shape().box(0).intersects(zone.shape().box(0));
        var sinceMs = new EnumMap<Cause, Long>(Cause.class);
        zone.rules().forEach(rule -> sinceMs.put(rule.on(), nowMs));
        if (before == null) {
            return new ZoneHistory(sinceMs, List.of());
        }
        for (Rule rule : staysNear ? before.rules() : List.<Rule>of()) {
            sinceMs.replace(rule.on(), before.history().sinceMs(rule.on(), nowMs));
        }
        sinceMs.values().removeIf(timeMs -> timeMs == 0);
        return new ZoneHistory(sinceMs, formerShapesAfter(before, zone.shape(), nowMs));
    }

    /** 0 if it is not known. So is a time that a fast clock gave, which would blind the rule. */
    public long sinceMs(Cause on, long nowMs) {
        Long timeMs = sinceMs.get(on);
        return timeMs == null || timeMs > nowMs + MOST_AHEAD_MS ? 0 : timeMs;
    }

    /** Those that the zone still had after some time. */
    public List<FormerShape> shapesAfter(long timeMs, long nowMs) {
        return formerShapes.stream()
                .filter(former -> former.untilMs > timeMs && former.untilMs <= nowMs + MOST_AHEAD_MS)
                .toList();
    }

    /** When it was last redrawn, or 0. */
    public long redrawnMs() {
        return formerShapes.isEmpty() ? 0 : formerShapes.getLast().untilMs;
    }

    public ZoneHistory withoutShapes() {
        return new ZoneHistory(sinceMs, List.of());
    }

    public boolean isEmpty() {
        return sinceMs.isEmpty() && formerShapes.isEmpty();
    }

    public void write(ByteWriter out) {
        write(sinceMs, out);
        out.putVarint(formerShapes.size());
        for (FormerShape former : formerShapes) {
            former.shape.write(out);
            write(former.sinceMs, out.putVarint(former.untilMs));
        }
    }

    public static ZoneHistory read(ByteReader in) {
        return new ZoneHistory(
                readTimes(in), in.getList(_ -> new FormerShape(Shape.read(in), in.getVarint(), readTimes(in))));
    }

    private static List<FormerShape> formerShapesAfter(Zone before, Shape next, long nowMs) {
        var shapes = new ArrayList<>(before.history().shapesAfter(nowMs - KEPT_MS, nowMs));
        if (before.shape().print() != next.print() && !before.rules().isEmpty()) {
            long drawnMs = shapes.isEmpty() ? 0 : shapes.getLast().untilMs;
            var sinceMs = new EnumMap<Cause, Long>(Cause.class);
            for (Rule rule : before.rules()) {
                sinceMs.put(rule.on(), Math.max(drawnMs, before.history().sinceMs(rule.on(), nowMs)));
            }
            shapes.add(new FormerShape(before.shape(), Math.max(drawnMs, nowMs), sinceMs));
        }
        long edges = 0;
        for (int at = shapes.size() - 2; at >= 0; at--) {
            Shape shape = shapes.get(at).shape;
            edges += shape.edgeCount() + (long) EDGES_OF_ANY * shape.figures().size();
            if (edges > MOST_EDGES) {
                return List.copyOf(shapes.subList(at + 1, shapes.size()));
            }
        }
        return List.copyOf(shapes);
    }

    private static void write(Map<Cause, Long> timesMs, ByteWriter out) {
        out.putVarint(timesMs.size());
        timesMs.forEach((on, timeMs) -> out.putByte(on.ordinal()).putVarint(timeMs));
    }

    private static Map<Cause, Long> readTimes(ByteReader in) {
        var timesMs = new EnumMap<Cause, Long>(Cause.class);
        for (int left = in.getCount(); left > 0; left--) {
            timesMs.put(Cause.values()[in.getByte()], in.getVarint());
        }
        return timesMs;
    }
}
