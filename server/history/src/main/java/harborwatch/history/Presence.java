package harborwatch.history;

import com.google.common.base.Suppliers;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Status;
import harborwatch.model.TrailSpacing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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

    /** A time that the track spent in one phase. */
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
     * @param shown as {@link #shownIn} the span
     * @param path its points in the box, one a step, with the nearest on either side of the span
     * @param runs the {@link #runs} of that path
     */
    Way wayIn(Bbox box, Period span, List<Period> shown, List<Point> path, List<List<Point>> runs, long stepMs) {
        List<Period> onScreen = timesOf(Phase::isOnScreen);
        long endedAt = timesOf(phase -> phase.status().isFinal()).stream()
                .mapToLong(Period::from)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        Supplier<List<Period>> silences = Suppliers.memoize(this::silences);
        LongSet inside = pointTimes(path);
        var legs = new ArrayList<Way.Leg>(path.size());
        var crossings = new ArrayList<Crossing>();
        for (List<Point> run : runs) {
            for (int at = 0; at < run.size(); at++) {
                Point start = run.get(at);
                Point end = at + 1 < run.size() ? run.get(at + 1) : start;
                var until = new Period(start.time(), at + 1 < run.size() ? end.time() - 1 : Long.MAX_VALUE);
                long gapMs = end.time() - start.time();
                // Points that the step has left out may lie between the two.
                boolean isJoined = gapMs <= Crossing.LONGEST_MS
                        || (gapMs <= Crossing.LONGEST_MS + stepMs
                                && until.within(silences.get()).isEmpty());
                // A point in the box that is not inside had an identity that was not asked for.
                boolean isKnown = (inside.contains(start.time()) || !start.isIn(box))
                        && (inside.contains(end.time()) || !end.isIn(box));
                if (gapMs == 0 || !isJoined || !isKnown) {
                    if (inside.contains(start.time())) {
                        until.within(shown).forEach(during -> legs.add(new Way.Leg(start, start, during)));
                    }
                    continue;
                }
                List<Period> seen = until.within(onScreen);
                Crossing leg = Crossing.within(start, end, box).orElse(null);
                if (seen.isEmpty() || leg == null) {
                    continue;
                }
                Period during = new Period(seen.getFirst().from(), Math.min(until.to(), endedAt - 1))
                        .intersection(leg.inside())
                        .intersection(span);
                if (during.from() <= during.to()) {
                    legs.add(new Way.Leg(start, end, during));
                    if (!start.isIn(box) || (!end.isIn(box) && leg.inside().to() < span.to()) || shown.isEmpty()) {
                        crossings.add(leg);
                    }
                }
            }
        }
        List<Period> doubted = timesOf(phase -> phase.isUnconfirmed() || !phase.isOnScreen());
        return Way.of(legs, crossings, doubted);
    }

    private static LongSet pointTimes(List<Point> points) {
        var times = new LongOpenHashSet(points.size());
        points.forEach(point -> times.add(point.time()));
        return times;
    }

    private List<Period> timesOf(Predicate<Phase> isWanted) {
        return Period.union(spells().filter(spell -> isWanted.test(spell.phase)).map(Showing::period));
    }

    /** Each phase with all its time, wherever the track was. */
    private Stream<Showing> spells() {
        List<Phase> ordered = Phase.inOrder(phases);
        return IntStream.range(0, ordered.size()).mapToObj(at -> {
            long next = at + 1 < ordered.size() ? ordered.get(at + 1).since() : Long.MAX_VALUE;
            return new Showing(new Period(ordered.get(at).since(), next - 1), ordered.get(at));
        });
    }

    /** The times between two successive points that are too far apart to be joined. */
    private List<Period> silences() {
        return new Period(0, Long.MAX_VALUE - 1)
                        .without(stays.stream()
                                .map(stay -> new Period(stay.first, stay.last))
                                .toList())
                        .stream()
                        .filter(gap -> gap.to() - gap.from() + 2 > Crossing.LONGEST_MS)
                        .toList();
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
        var detours = new HashMap<Long, Long>();
        stays.stream()
                .filter(stay -> !stay.isInside())
                .forEach(stay -> detours.merge(
                        stay.outerEnds.getFirst().time(),
                        stay.outerEnds.getLast().time(),
                        Math::max));
        LongSet inside = pointTimes(path);
        var runs = new ArrayList<List<Point>>();
        long outsideUntil = Long.MIN_VALUE;
        for (Point point : points.values()) {
            // The stays of two shards can overlap.
            if (runs.isEmpty() || (point.time() <= outsideUntil && !inside.contains(point.time()))) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().add(point);
            outsideUntil = inside.contains(point.time())
                    ? Long.MIN_VALUE
                    : Math.max(outsideUntil, detours.getOrDefault(point.time(), Long.MIN_VALUE));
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
    List<Distress> emergenciesIn(Period span, List<Period> present) {
        Stream<Showing> onItsWay = spells().filter(spell -> spell.phase.isOnScreen())
                .flatMap(spell -> spell.period.within(present).stream().map(part -> new Showing(part, spell.phase)));
        var spells = new ArrayList<Distress>();
        for (Showing next : Stream.concat(showings(new Period(0, span.to())).stream(), onItsWay)
                .sorted(Comparator.comparingLong(showing -> showing.period.from()))
                .toList()) {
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
        stays.sort(Comparator.comparingLong(Stay::first));
        var showings = new ArrayList<Showing>();
        for (Showing spell : spells().toList()) {
            Phase phase = spell.phase;
            for (int s = 0; s < stays.size() && phase.isOnScreen(); s++) {
                Stay stay = stays.get(s);
                long from = Math.max(span.from(), Math.max(phase.since(), stay.first));
                long to =
                        Math.min(Math.min(span.to(), spell.period.to()), Math.min(stay.silentUntil(phase), leftAt(s)));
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
