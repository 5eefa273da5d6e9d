package harborwatch.history;

import com.google.common.collect.Iterables;
import harborwatch.history.archive.Extent;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Origin;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.Identity;
import harborwatch.model.Sources;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one shard's part of a playback. It blocks on the disk. */
final class AreaScan {
    /** A track's own fields take as much room in an answer as this many points. */
    private static final int POINTS_PER_TRACK = 10;

    /** Enough for the next point of whatever moves. */
    private static final int MINUTES_AFTER_A_SPAN = 1;
    /** And of a ship that reports seldom, which may have crossed the box on its way there. */
    private static final int MINUTES_OF_A_CROSSING = (int) Math.ceilDiv(Crossing.LONGEST_MS, Minute.LENGTH_MS);
    /** A track's first point outside the box says that it has left, or has crossed it. Beyond 3 km, see {@link LongLegs}. */
    private static final double MARGIN_DEG = 0.027;

    private static final int MAX_TRACKS_PER_IDENTITY_AND_ERA = 1_000;

    final Paths paths;
    final Map<Long, Presence> presences = new HashMap<>();

    private final FinalMinutes minutes;
    private final Origin origin;
    private final ShardHistory.View view;
    private final Question.Area question;
    private final Bbox surroundings;
    private final List<Period> stalls;
    private final Map<Integer, LongSet> identifiedByEra = new HashMap<>();
    /** By each restored track, the stalls that held it up. */
    private final Map<Long, List<Period>> restored = new HashMap<>();

    private int blocksRead;
    private int noted;

    AreaScan(FinalMinutes minutes, Origin origin, ShardHistory.View view, Question.Area question) {
        this.minutes = minutes;
        this.origin = origin;
        this.view = view;
        this.question = question;
        paths = Paths.toBeSpaced(question.from(), question.to(), question.stepMs());
        surroundings = widened(question.box());
        stalls = ShardHistory.stallsNear(
                        origin,
                        Minute.of(question.from()) - Presence.SILENT_MINUTES_IN_DISTRESS,
                        Minute.of(question.to()) + MINUTES_OF_A_CROSSING)
                .stream()
                .filter(stall -> isUnrecorded(stall, minutes))
                .toList();
    }

    /** An archive that a release before 0.13.0 wrote last can have a wrong clock's leap among its stalls. */
    private static boolean isUnrecorded(Period stall, FinalMinutes minutes) {
        return Iterables.isEmpty(
                minutes.minutes(OpenMinutes.newestAt(stall.from()) + 1, OpenMinutes.lastFinalAt(stall.to())));
    }

    /** Returns the last time that it has covered. */
    long run() {
        long first = Minute.of(question.from()) - Presence.SILENT_MINUTES;
        followEmergencies(Minute.of(question.from()) - Presence.SILENT_MINUTES_IN_DISTRESS, first - 1);
        long coveredTo = read(first, Minute.of(question.to()) + wholeMinutesAfter(origin.gaps(), question));
        if (coveredTo < question.to()) {
            // All shards will be asked again for the shorter span.
            paths.clear();
            presences.clear();
            return coveredTo;
        }
        presences.forEach((id, presence) -> presence.holdUp(restored.getOrDefault(id, stalls)));
        Phase end = ShardHistory.endOfRestoredTracks(origin).orElse(Presence.UNDATED_END);
        restored.keySet().forEach(id -> presenceOf(id).add(end));
        return coveredTo;
    }

    /** Those in which a track that the span would show may have ended. */
    static List<Period> gapsBefore(Gaps holes, long from, long to) {
        long earliest = from - Presence.SILENT_MINUTES_IN_DISTRESS * Minute.LENGTH_MS;
        return holes.trails().stream()
                .filter(gap -> gap.from() > 0 && gap.from() <= to && gap.to() >= earliest)
                .toList();
    }

    /** All that a playback of an extent reads. */
    static Extent neededFor(Extent extent) {
        Period period = extent.period();
        return new Extent(
                widened(extent.box()),
                new Period(earliestFor(period.from()), period.to() + MINUTES_OF_A_CROSSING * Minute.LENGTH_MS));
    }

    static long earliestFor(long from) {
        return (Minute.of(from) - Presence.SILENT_MINUTES_IN_DISTRESS) * Minute.LENGTH_MS;
    }

    /** How many it may read after its span. */
    static int minutesAfter(Gaps holes, Question.Area question) {
        return Math.max(MINUTES_OF_A_CROSSING, wholeMinutesAfter(holes, question));
    }

    /** Only a later update shows that a silent track did not end in a gap. */
    private static int wholeMinutesAfter(Gaps holes, Question.Area question) {
        return gapsBefore(holes, question.from(), question.to()).isEmpty()
                ? MINUTES_AFTER_A_SPAN
                : Presence.SILENT_MINUTES_IN_DISTRESS;
    }

    /** Only a track in distress stays on the screens for so long after its last report. */
    private void followEmergencies(long first, long last) {
        var followed = new LongOpenHashSet(question.followed());
        for (long minute : minutes.minutes(first, Math.min(last, view.lastStoredMinute()))) {
            var blocks = new LongLinkedOpenHashSet(
                    isByIdentity(minute) ? blocksFor(minute) : minutes.blocksIn(minute, surroundings, true));
            blocks.addAll(minutes.blocksOf(followed, minute));
            for (long block : blocks) {
                for (Chunk chunk : minutes.block(minute, block, _ -> true)) {
                    if ((chunk.hasEmergency() || followed.contains(chunk.id()))
                            && collect(chunk, minute, StoredMinutes.isRestored(block))) {
                        followed.add(chunk.id());
                    }
                }
            }
        }
    }

    private long read(long first, long last) {
        long lastBefore = Math.min(Minute.of(question.from()) - 1, view.lastStoredMinute());
        boolean hasEarlier = minutes.minutes(first, lastBefore - 1).iterator().hasNext();
        LongSet placed = hasEarlier ? placedIn(lastBefore) : LongSet.of();
        long lastAwaited = Math.max(last, Minute.of(question.to()) + MINUTES_OF_A_CROSSING);
        for (long minute : minutes.minutes(first, Math.min(lastAwaited, view.lastStoredMinute()))) {
            if (mustStopBefore(minute)) {
                return minute * Minute.LENGTH_MS - 1;
            }
            for (long block : blocksFor(minute)) {
                blocksRead += minute >= Minute.of(question.from()) ? 1 : 0;
                minutes.block(
                                minute,
                                block,
                                id -> minute > last
                                        ? isAwaited(id, minute)
                                        : minute >= lastBefore || !placed.contains(id))
                        .forEach(chunk -> collect(chunk, minute, StoredMinutes.isRestored(block)));
            }
        }
        for (Minute minute : view.minutes()) {
            if (minute.number >= first && minute.number <= lastAwaited) {
                if (mustStopBefore(minute.number)) {
                    return minute.number * Minute.LENGTH_MS - 1;
                }
                view.forEachChunk(
                        minute,
                        slot -> minute.number <= last || isAwaited(minute.rows().id(slot), minute.number),
                        chunk -> collect(chunk, minute.number, false));
            }
        }
        return question.to();
    }

    /** Whether the track's first point after the span is yet to be found, and may end a crossing in this minute. */
    private boolean isAwaited(long id, long minute) {
        Presence presence = presences.get(id);
        return presence != null
                && presence.latestPointTime() <= question.to()
                && Minute.of(presence.latestTime() + Crossing.LONGEST_MS) >= minute;
    }

    /** The tracks that a minute before the span places in or near the box. Their earlier minutes could only add to an emergency. */
    private LongSet placedIn(long minute) {
        var placed = new LongOpenHashSet();
        for (long block : blocksFor(minute)) {
            for (Chunk chunk : minutes.block(minute, block, _ -> true)) {
                if (chunk.points().stream().anyMatch(point -> isIn(surroundings, point))
                        && !chunk.hasEmergency()
                        && !presences.containsKey(chunk.id())) {
                    placed.add(chunk.id());
                }
            }
        }
        return placed;
    }

    /** The tracks of an identity that very many share are found as any others are, by the box. */
    private boolean isByIdentity(long minute) {
        return !question.identities().isEmpty()
                && minutes.indexesIdentities(minute)
                && identifiedIn(Keys.eraOfMinute(minute)).size() < MAX_TRACKS_PER_IDENTITY_AND_ERA;
    }

    private LongSet identifiedIn(int era) {
        return identifiedByEra.computeIfAbsent(
                era,
                _ -> minutes.tracksWith(
                        question.identities().stream()
                                .mapToLong(Identity::keyOf)
                                .toArray(),
                        era,
                        MAX_TRACKS_PER_IDENTITY_AND_ERA));
    }

    private LongCollection blocksFor(long minute) {
        if (!isByIdentity(minute)) {
            return minutes.blocksIn(minute, surroundings, false);
        }
        var ids = new LongOpenHashSet(identifiedIn(Keys.eraOfMinute(minute)));
        // A track that took another identity as the era began.
        ids.addAll(identifiedByEra.getOrDefault(Keys.eraOfMinute(minute) - 1, LongSet.of()));
        return minutes.blocksOf(ids, minute);
    }

    /** An answer covers at least the span's first minute. */
    private boolean mustStopBefore(long minute) {
        return minute > Minute.of(question.from())
                && minute <= Minute.of(question.to())
                && (blocksRead >= minutes.mostBlocks()
                        || paths.points() + noted + paths.tracks() * POINTS_PER_TRACK >= question.points());
    }

    /** A chunk with no points inside can still say that its track has left, ended or is hidden. False if it says nothing. */
    private boolean collect(Chunk stored, long minute, boolean isRestored) {
        TrackRows last = stored.last();
        if (stored.hasOnlyCounts()
                || (!presences.containsKey(stored.id())
                        && !isIn(surroundings, last.latE7(0), last.lonE7(0), stored.identity())
                        && stored.points().stream().noneMatch(point -> isIn(surroundings, point))
                        && !mayPassUnseen(stored, minute))) {
            return false;
        }
        Presence presence = presenceOf(stored.id());
        Chunk chunk = stored.spaced();
        noted -= presence.size();
        List<Phase> phases =
                (isRestored ? stored.shownWithin(minute) : stored.heldUpBy(stalls, minute)).phasesIn(minute);
        boolean isFirst = presence.size() == 0;
        phases.forEach(presence::add);
        if (isFirst && stored.points().isEmpty() && !surroundings.contains(last.latE7(0), last.lonE7(0))) {
            // It fell silent far off, in a minute that was not read.
            presence.addOutside(Point.of(last, 0));
        }
        Predicate<Point> isInside = point -> isIn(question.box(), point);
        var inside = new ArrayList<Point>();
        for (Point point : chunk.points()) {
            presence.add(point, question.box(), isInside);
            if (isInside.test(point)) {
                inside.add(point);
            }
        }
        noted += presence.size();
        if (isRestored) {
            stalls.stream()
                    .filter(stored::isMarkedWith)
                    .forEach(restored.computeIfAbsent(chunk.id(), _ -> new ArrayList<>())::add);
        }
        // An update that came after the span can be dated before it.
        boolean isLater = stored.points().isEmpty() && phases.getFirst().since() > question.to();
        // Also one that has no point inside, since it may cross the box on its way to another shard's.
        if (!isLater) {
            paths.add(new Chunk(chunk.shard(), chunk.epoch(), placedAt(question.to(), chunk), inside, List.of())
                    .firmUntil(chunk.firmUntil()));
        }
        return true;
    }

    private boolean mayPassUnseen(Chunk chunk, long minute) {
        return isWanted(chunk.identity())
                && LongLegs.placesOn(chunk, minute).stream().anyMatch(place -> place.isIn(surroundings));
    }

    /** The chunk's update, moved back to its last point by a time if it is later. */
    private static TrackRows placedAt(long time, Chunk chunk) {
        TrackRows last = chunk.last();
        if (last.time(0) <= time
                || chunk.points().isEmpty()
                || chunk.points().getFirst().time() > time) {
            return last;
        }
        Point point = chunk.points().stream()
                .filter(each -> each.time() <= time)
                .toList()
                .getLast();
        var row = new TrackRows(1);
        row.add(last, 0);
        row.setHead(0, last.version(0), last.status(0), last.kind(0), last.flags(0) & ~TrackRows.FLAG_COASTING);
        float altM = point.altM() == Point.NO_ALTITUDE ? Float.NaN : point.altM();
        row.setPosition(0, point.time(), point.latE6() * 10, point.lonE6() * 10, last.errM(0), altM);
        // Only a minute's last update says when its track was heard and seen.
        Sources.set(row, 0, Sources.NEVER, Sources.NEVER, false);
        row.setVelocity(0, point.eastDmps() / 10f, point.northDmps() / 10f);
        long identity = point.identity() == null ? Identity.NONE : Identity.keyOf(point.identity());
        row.setIdentity(0, identity, Identity.needsText(identity) ? point.identity() : null);
        return row;
    }

    static Bbox widened(Bbox box) {
        return box.widened(MARGIN_DEG);
    }

    private Presence presenceOf(long id) {
        return presences.computeIfAbsent(id, _ -> new Presence());
    }

    private boolean isIn(Bbox box, Point point) {
        return isIn(box, point.latE6() * 10, point.lonE6() * 10, point.identity());
    }

    private boolean isIn(Bbox box, int latE7, int lonE7, @Nullable String identity) {
        return box.contains(latE7, lonE7) && isWanted(identity);
    }

    private boolean isWanted(@Nullable String identity) {
        return question.identities().isEmpty()
                || (identity != null && question.identities().contains(identity));
    }
}
