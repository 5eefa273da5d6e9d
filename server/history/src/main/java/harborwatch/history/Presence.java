package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Status;
import harborwatch.model.TrailSpacing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** When one track was on the screens, and when in an area, as far as some minutes and shards tell. */
final class Presence {
    // The tracker takes a silent track off the screens by these times. They matter only if that update is not found.
    static final int SILENT_MINUTES = 11;
    static final int SILENT_MINUTES_IN_DISTRESS = 32;
    private static final int SILENT_MINUTES_IN_FLIGHT = 3;
    private static final double FLIGHT_MPS = 40;

    /** For a restored track, on a shard that does not know the time of its backup. */
    static final Phase UNDATED_END = Phase.endAfterBackup(0);

    /** In a longer gap, the track may have been on another shard. */
    private static final long UNBROKEN_MS = 35_000;

    /**
     * The times of the first and last of some points that follow each other, all inside the area or all outside.
     *
     * @param outerEnds those two points if they are outside, and else none
     */
    private record Stay(long first, long last, boolean isFlying, List<Point> outerEnds) {
        boolean isInside() {
            return outerEnds.isEmpty();
        }

        long silentUntil(Phase phase) {
            int usual = isFlying ? SILENT_MINUTES_IN_FLIGHT : SILENT_MINUTES;
            return last + Minute.LENGTH_MS * (phase.emergency() == Emergency.NONE ? usual : SILENT_MINUTES_IN_DISTRESS);
        }
    }

    /** The track was on the screens and in the area. */
    private record Showing(Period period, Phase phase) {}

    private final List<Phase> phases = new ArrayList<>(1);
    private final List<Stay> stays = new ArrayList<>(1);
    private @Nullable Point latest;

    /** A point beyond what was read. Only a track that is shown gets one. */
    void addOutside(Point point) {
        if (phaseAt(point.time()).isEmpty()) {
            phases.add(new Phase(Phase.lookOf(Status.LIVE, 0, Condition.NONE), point.time(), Chunk.NO_VERSION));
        }
        stays.add(new Stay(point.time(), point.time(), false, List.of(point, point)));
    }

    /** Takes a minute's phases before its points. */
    void add(Phase phase) {
        Phase last = phases.isEmpty() ? null : phases.getLast();
        if (last == null
                || last.look() != phase.look()
                || last.version() > phase.version()
                // A late report can put a phase into the minute before the one in which it began.
                || last.since() > phase.since()
                || !goesOnAt(phase.since())) {
            phases.add(phase);
        }
    }

    /** {@code area} holds for the points in the box that were asked for. */
    void add(Point point, Bbox box, Predicate<Point> area) {
        boolean isInside = area.test(point);
        long first = point.time();
        Point firstOutside = point;
        if (latest != null && goesOnAt(first)) {
            if (stays.getLast().isInside() && isInside) {
                first = stays.removeLast().first;
            } else if (stays.getLast().isInside()) {
                first = first - latest.time() < TrailSpacing.LONGEST_GAP_MS ? leaving(latest, point, area) : first;
            } else if (!isInside && Crossing.of(latest, point, box).isEmpty()) {
                Stay before = stays.removeLast();
                first = before.first;
                firstOutside = before.outerEnds.getFirst();
            }
        }
        List<Point> outerEnds = isInside ? List.of() : List.of(firstOutside, point);
        stays.add(new Stay(first, point.time(), point.speedMps() > FLIGHT_MPS, outerEnds));
        latest = point;
    }

    /** Of the last point that it was given, or of a later phase, as when a shard has adopted the track. */
    long latestTime() {
        return Math.max(
                latestPointTime(), phases.isEmpty() ? 0 : phases.getLast().since());
    }

    long latestPointTime() {
        return latest == null ? 0 : latest.time();
    }

    /** Screens had the reports between two points that are so close in time, and saw the track leave on its way. */
    private static long leaving(Point inside, Point outside, Predicate<Point> area) {
        while (outside.time() - inside.time() > 1) {
            Point middle = inside.halfwayTo(outside);
            if (area.test(middle)) {
                inside = middle;
            } else {
                outside = middle;
            }
        }
        return outside.time();
    }

    /** How many things it notes, each of which takes about as much room as a point. */
    int size() {
        return phases.size() + stays.size();
    }

    private boolean goesOnAt(long time) {
        return !stays.isEmpty() && time >= stays.getLast().last && time - stays.getLast().last <= UNBROKEN_MS;
    }

    /** A track of which nothing is known after a gap ended in it, since every track gets an update that ends its silence. */
    void endIfLostIn(Period gap) {
        long lastKnown = LongStream.concat(
                        stays.stream().mapToLong(Stay::last),
                        phases.stream()
                                .filter(phase -> !phase.isEndAfterBackup())
                                .mapToLong(Phase::since))
                .max()
                .orElse(0);
        if (Minute.of(lastKnown) < Minute.of(gap.to()) && !mayBeInDistressAtBackup(lastKnown)) {
            phases.add(Phase.endAfterBackup(Math.max(lastKnown, gap.from() - 1)));
        }
    }

    /** Then the update that ends its silence was yet to come. In doubt, a casualty is shown. */
    private boolean mayBeInDistressAtBackup(long lastKnown) {
        long silentUntil = lastKnown + SILENT_MINUTES_IN_DISTRESS * Minute.LENGTH_MS;
        return phaseAt(lastKnown)
                        .filter(phase -> phase.emergency() != Emergency.NONE)
                        .isPresent()
                && phases.stream()
                        .anyMatch(phase ->
                                phase.isEndAfterBackup() && phase.since() >= lastKnown && phase.since() < silentUntil);
    }

    /** Screens saw the track enter or leave the area only when a stall was over, whatever its late reports say. Call it after the last point. */
    void holdUp(List<Period> stalls) {
        stays.replaceAll(stay -> new Stay(
                Period.firstOutside(stalls, stay.first),
                Period.firstOutside(stalls, stay.last),
                stay.isFlying,
                stay.outerEnds));
    }

    /** Gives its time to an {@link #UNDATED_END}. */
    void dateEndAfterBackup(long asOf) {
        phases.replaceAll(phase ->
                phase.isEndAfterBackup() && phase.since() == UNDATED_END.since() ? Phase.endAfterBackup(asOf) : phase);
    }

    /** Adds another shard's. */
    Presence and(Presence other) {
        phases.addAll(other.phases);
        stays.addAll(other.stays);
        return this;
    }

    Optional<Phase> phaseAt(long time) {
        return Phase.inOrder(phases).reversed().stream()
                .filter(phase -> phase.since() <= time)
                .findFirst();
    }

    List<Period> shownIn(Period span) {
        return Period.union(showings(span).stream().map(Showing::period));
    }

    List<Period> unconfirmedIn(Period span) {
        return Period.union(showings(span).stream()
                .filter(showing -> showing.phase.isUnconfirmed())
                .map(Showing::period));
    }

    /**
     * The ways that took the track through the box in a span without leaving a point there. They lie between two stays,
     * which may be two shards'.
     *
     * @param path its points in the box, with the nearest after the span
     */
    List<Crossing> crossings(Bbox box, Period span, List<Point> path) {
        stays.sort(Comparator.comparingLong(Stay::first));
        var crossings = new ArrayList<Crossing>();
        Stay before = null;
        for (Stay next : stays) {
            if (before != null
                    && !before.isInside()
                    && phaseAt(before.last).filter(Phase::isOnScreen).isPresent()) {
                Point start = before.outerEnds.getLast();
                Stream.concat(
                                next.outerEnds.stream(),
                                path.stream()
                                        .filter(point -> point.time() <= next.first
                                                && point.time() > start.time()
                                                // A stall can hold a point of the span up until after it.
                                                && next.first > span.to()))
                        .findFirst()
                        .flatMap(end -> Crossing.of(start, end, box))
                        .filter(crossing -> crossing.inside().overlaps(span))
                        .ifPresent(crossings::add);
            }
            before = before == null || next.last > before.last ? next : before;
        }
        return crossings.isEmpty() && showings(span).isEmpty()
                ? hiddenLeg(box, span, path).stream().toList()
                : crossings;
    }

    /** The way on from a point in the box, of a track that left the screens before the span and was heard again. */
    private Optional<Crossing> hiddenLeg(Bbox box, Period span, List<Point> path) {
        if (path.isEmpty()
                || path.getFirst().time() >= span.from()
                || phaseAt(path.getFirst().time()).filter(Phase::isOnScreen).isEmpty()) {
            return Optional.empty();
        }
        Point start = path.getFirst();
        return runs(path).stream()
                .flatMap(List::stream)
                .filter(point -> point.time() > start.time())
                .findFirst()
                .filter(end -> end.time() - start.time() > UNBROKEN_MS)
                .flatMap(end -> Crossing.within(start, end, box))
                .filter(leg -> leg.inside().overlaps(span));
    }

    /**
     * Its points in the box, with the ones before and after them and the ends of its crossings. A new run begins where it stayed
     * outside for some points.
     */
    List<List<Point>> runs(List<Point> path) {
        if (stays.stream().allMatch(Stay::isInside)) {
            return path.isEmpty() ? List.of() : List.of(path);
        }
        var points = new TreeMap<Long, Point>();
        stays.forEach(stay -> stay.outerEnds.forEach(point -> points.put(point.time(), point)));
        path.forEach(point -> points.put(point.time(), point));
        Set<List<Point>> detours = stays.stream().map(Stay::outerEnds).collect(Collectors.toSet());
        var runs = new ArrayList<List<Point>>();
        for (Point point : points.values()) {
            if (runs.isEmpty() || detours.contains(List.of(runs.getLast().getLast(), point))) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(point);
        }
        return runs;
    }

    /** Where the track's next point, or the one before, may lie beyond what has been read. */
    List<LongLegs.LooseEnd> looseEnds(List<Point> path) {
        var ends = new ArrayList<LongLegs.LooseEnd>();
        Point before = null;
        for (List<Point> run : runs(path)) {
            for (int at = 0; at < run.size(); at++) {
                Point point = run.get(at);
                if (before == null || (at > 0 && point.time() - before.time() > UNBROKEN_MS)) {
                    ends.add(new LongLegs.LooseEnd(point, false));
                    if (before != null) {
                        ends.add(new LongLegs.LooseEnd(before, true));
                    }
                }
                before = point;
            }
        }
        if (before != null) {
            ends.add(new LongLegs.LooseEnd(before, true));
        }
        return ends;
    }

    /** Those that touch the span. They keep their beginnings, as far as those are known. */
    List<Distress> emergenciesIn(Period span) {
        var spells = new ArrayList<Distress>();
        for (Showing next : showings(new Period(0, span.to()))) {
            if (next.phase.emergency() != Emergency.NONE) {
                var spell = new Distress(next.phase.emergency(), next.period.from(), next.period.to());
                if (!spells.isEmpty()
                        && spells.getLast().emergency() == spell.emergency()
                        && spells.getLast().to() + 1 >= spell.from()) {
                    Distress last = spells.removeLast();
                    spell = new Distress(last.emergency(), last.from(), Math.max(last.to(), spell.to()));
                }
                spells.add(spell);
            }
        }
        return spells.stream().filter(spell -> spell.to() >= span.from()).toList();
    }

    /** In order of time. */
    private List<Showing> showings(Period span) {
        List<Phase> ordered = Phase.inOrder(phases);
        stays.sort(Comparator.comparingLong(Stay::first));
        var showings = new ArrayList<Showing>();
        for (int p = 0; p < ordered.size(); p++) {
            Phase phase = ordered.get(p);
            long phaseEnd = p + 1 < ordered.size() ? ordered.get(p + 1).since() - 1 : Long.MAX_VALUE;
            for (int s = 0; s < stays.size() && phase.isOnScreen(); s++) {
                Stay stay = stays.get(s);
                long from = Math.max(span.from(), Math.max(phase.since(), stay.first));
                long to = Math.min(Math.min(span.to(), phaseEnd), Math.min(stay.silentUntil(phase), leftAt(s)));
                if (stay.isInside() && from <= to) {
                    showings.add(new Showing(new Period(from, to), phase));
                }
            }
        }
        return showings;
    }

    /** The moment before the track's next point after a stay. The stays of two shards can overlap. */
    private long leftAt(int index) {
        long last = stays.get(index).last;
        for (int next = index + 1; next < stays.size(); next++) {
            if (stays.get(next).last > last) {
                return Math.max(last, stays.get(next).first - 1);
            }
        }
        return index > 0 && stays.get(index - 1).last > last ? last : Long.MAX_VALUE;
    }

    void write(ByteWriter out) {
        Phase.write(out, phases);
        out.putVarint(stays.size());
        for (Stay stay : stays) {
            out.putVarint(stay.first).putVarint(stay.last - stay.first).putByte(stay.isFlying ? 1 : 0);
            Point.write(out, stay.outerEnds);
        }
    }

    static Presence read(ByteReader in) {
        var presence = new Presence();
        presence.phases.addAll(Phase.read(in));
        for (int left = in.getCount(); left > 0; left--) {
            long first = in.getVarint();
            presence.stays.add(new Stay(first, first + in.getVarint(), in.getByte() != 0, Point.read(in, null)));
        }
        return presence;
    }
}
