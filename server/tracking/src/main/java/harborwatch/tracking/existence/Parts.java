package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import com.google.common.base.CharMatcher;
import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.filtering.Motion;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>an object has a size, and can go by two names.</b> Its antenna is not at its echo, a long hull
 * can give two plots, and a flight can be heard in two ways. Such reports make a second track, which is true to them and
 * so cannot be merged away. It is kept as a hidden <i>part</i> of the <i>whole</i>, which shows the object. That lasts only
 * while the two keep station, so a boat that was taken for a part is shown as soon as it draws away.
 */
final class Parts {
    private static final double PARTING_MISFIT = 7;
    /** A part is let go only on plainer evidence than it was taken on. */
    private static final double SLACK = 1.3;

    private static final long STRAY_MS = 2_000;
    private static final int WINDOW_MS = 12_000;
    private static final int WINDOW_SCANS = 16;
    private static final double UNSEEN_SHARE = 0.75;
    /** A part that has strayed may come back, as a ship finishes its turn. */
    private static final long DOUBTED_MS = 6_000;

    private static final int NEWCOMER_MS = 25_000;
    private static final double COARSE_M = 60;
    private static final int WATCHED_MS = 4_000;
    private static final int SCANS_TO_HIDE = 4;
    /** Scans see two ships together more often than this, unless they miss a third of them. */
    private static final double TURNS_SHARE = 0.45;

    private static final double TOGETHER_SHARE = 0.15;
    // The log odds for one hull, and against two, of a scan that saw one of two tracks, and of one that saw both.
    private static final double SPLIT_IF_ALONE = 1.2;
    private static final double SPLIT_IF_TOGETHER = 0.7;
    private static final double SPLIT_TO_DOUBT = 4;
    private static final double BAR_PER_SCAN = 0.25;
    private static final int SCANS_OF_DOUBT = 8;

    private static final int MISSES_TO_GIVE_WAY = 3;

    private static final double ALIAS_SQUARED = 16;
    /** Barometric and satellite heights differ by less, and so do those above the sea and above the ellipsoid. */
    private static final double ALIAS_HEIGHT_M = 150;

    /** A part moves its whole once the last fix is this old, and then this often. */
    private static final long FIX_SERVES_MS = 12_000;

    private static final long CARRIED_AFTER_MS = 3_000;
    private static final int LONGEST_CHAIN = 3;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Edges edges;
    private final AwakeClock clock;
    private final Pair pair;
    private final Room room;
    private final IntArrayList nobody = new IntArrayList();
    private final Offset offset = new Offset();
    private final Position place = new Position();

    enum Match {
        NONE,
        /** Scans see now one and now both, as they do a hull that they sometimes split. */
        DOUBTFUL,
        /** It is enough to keep a track from being shown, but not to hide one. */
        POSSIBLE,
        SURE
    }

    Parts(Tracks tracks, Sensors sensors, Changes changes, Edges edges, AwakeClock clock) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.changes = changes;
        this.edges = edges;
        this.clock = clock;
        pair = new Pair(tracks);
        room = new Room(tracks);
    }

    /** Call it when a part has had a report. Returns false if it is a part no longer. */
    boolean holds(Track track, Part part) {
        Track peer = tracks.withId(part.peerId);
        Track whole = wholeOf(track);
        if (peer == null || whole == null || track.isInDistress()) {
            track.part = null;
            return false;
        }
        if (match(track, peer, whole, SLACK, nobody).compareTo(Match.DOUBTFUL) > 0) {
            part.strayedAwakeMs = 0;
            support(track, part, whole);
        } else if (part.strayedAwakeMs == 0) {
            part.strayedAwakeMs = clock.awakeMs();
        } else if (clock.awakeMs() - part.strayedAwakeMs > STRAY_MS) {
            track.part = null;
            if (Hull.isStatedLong(whole)) {
                track.doubtedAwakeMs = clock.awakeMs() + DOUBTED_MS;
            }
        }
        return track.part != null;
    }

    /** Call it now and then for a part that holds. Lets it go if a likelier one has turned up. */
    void compare(Track track, Part part) {
        Track peer = tracks.withId(part.peerId);
        Track whole = wholeOf(track);
        if (peer != null && whole != null && isBesideAnEcho(track, peer, whole)) {
            track.part = null;
        }
    }

    /** Hides a track that is a part of a neighbour's object, and returns true. It needs less evidence than a live one. */
    boolean bars(Track track, IntArrayList around) {
        room.note(track, around);
        for (int i = 0; i < around.size(); i++) {
            Track peer = tracks.at(around.getInt(i));
            Match match = peer == null ? Match.NONE : test(track, peer, around);
            if (peer != null && (match == Match.SURE || (match == Match.POSSIBLE && !track.wasEverShown))) {
                hide(track, peer);
            }
            if (peer != null && match == Match.DOUBTFUL) {
                doubt(track, peer);
            } else if (match != Match.NONE) {
                return true;
            }
        }
        return false;
    }

    /** Hides a live track, or a live neighbour, that is a part of the other's object. Returns true if one may be. */
    boolean review(Track track, IntArrayList around) {
        room.note(track, around);
        boolean isInQuestion = false;
        for (int i = 0; i < around.size() && track.isLive(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other == null || other == track) {
                continue;
            }
            boolean otherYields = other.isLive() && !yields(track, other);
            Track junior = otherYields ? other : track;
            Track peer = otherYields ? track : other;
            Match match = junior.isGhost() ? Match.NONE : test(junior, peer, around);
            if (match == Match.SURE) {
                hide(junior, peer);
            } else if (match != Match.NONE) {
                doubt(junior, peer);
                tracks.alarms.wake(junior);
                isInQuestion = true;
            }
        }
        return isInQuestion;
    }

    /** Beside a named ship, whose track gets plots only now and then, the evidence comes and goes. */
    private void doubt(Track track, Track peer) {
        track.doubtedAwakeMs = clock.awakeMs() + (peer.hasIdentity() ? DOUBTED_MS : 0);
    }

    private Match test(Track track, Track peer, IntArrayList around) {
        Track whole = peer == track || track.isInDistress() || track.label != null ? null : wholeOf(peer);
        if (whole == null || whole == track || !yields(track, whole)) {
            return Match.NONE;
        }
        boolean isSized = track.hasIdentity() || Hull.isStatedLong(whole);
        if (!isSized && !Room.mayBeLong(whole)) {
            return Match.NONE;
        }
        // In a crowd, only a named ship that the scans plainly miss can have its echo elsewhere.
        boolean isUnseen = peer == whole
                && whole.hasIdentity()
                && Pace.recentPlots(whole, clock.awakeMs()) < UNSEEN_SHARE * track.plots;
        if (!isSized && !isUnseen && (room.wasCrowded(whole) || room.wasCrowded(track))) {
            return Match.NONE;
        }
        if (!track.hasIdentity() && !Hull.mayReach(whole, peer, track, offset)) {
            return Match.NONE;
        }
        Match match = match(track, peer, whole, 1, around);
        if (match != Match.NONE && !isSized && !room.allowsLong(whole)) {
            match = isUnseen ? Match.DOUBTFUL : Match.NONE;
        }
        return match == Match.NONE || isBesideAnEcho(track, peer, whole) ? Match.NONE : match;
    }

    /** The shown track of a track's object, if there is one. */
    private @Nullable Track wholeOf(Track track) {
        Track whole = track;
        for (int step = 0; step < LONGEST_CHAIN && whole != null && whole.part != null; step++) {
            whole = tracks.withId(whole.part.peerId);
        }
        return whole != null && whole.isLive() && !whole.isBeacon() ? whole : null;
    }

    /** Of two tracks of one object, which is the part. */
    private static boolean yields(Track track, Track other) {
        if (track.hasIdentity() != other.hasIdentity()) {
            return other.hasIdentity();
        }
        return isAnonymous(track) != isAnonymous(other) ? isAnonymous(track) : !track.isLive() || other.outranks(track);
    }

    private Match match(Track track, Track peer, Track whole, double slack, IntArrayList around) {
        if (track.hasIdentity()) {
            return peer == whole && isAlias(track, whole, slack) ? Match.SURE : Match.NONE;
        }
        boolean isOutOfDate = clock.downtimeSince(whole.heardAwakeMs) > Lifecycle.OUTAGE_MS;
        if (isOutOfDate || !Hull.mayBeShip(track) || !Hull.mayBeShip(whole)) {
            return Match.NONE;
        }
        pair.of(whole, track);
        if (!Hull.covers(whole, pair.gap, slack)
                && !(peer != whole
                        && !Hull.isStatedLong(whole)
                        && Hull.covers(whole, pair.of(peer, track).gap, slack))) {
            return Match.NONE;
        }
        if (pair.partingMisfit() > slack * PARTING_MISFIT) {
            return Match.NONE;
        }
        Detections.Overlap overlap = tracks.detections.overlap(track, peer, sensors, WINDOW_MS, WINDOW_SCANS);
        boolean isAlong = Hull.liesAlong(whole, pair.gap);
        if (overlap.both() > slack * TOGETHER_SHARE * overlap.either()) {
            if (peer == whole && isAlong && mayBeAnEnd(track, whole)) {
                return Match.SURE;
            }
            boolean isWithin = Hull.isStatedLong(whole) && Hull.hasAxis(whole) && pair.moveAsOne();
            boolean takeTurns = whole.hasIdentity()
                    && peer == whole
                    && overlap.either() >= SCANS_OF_DOUBT
                    && overlap.both() < TURNS_SHARE * overlap.either();
            return takeTurns || (isAlong && (isWithin || seemsSplit(track, peer, overlap, around)))
                    ? Match.DOUBTFUL
                    : Match.NONE;
        }
        // Close tracks are better merged. Two sensors that each see one track may not cover the other.
        if ((pair.of(peer, track).isClose() && !Pair.areKnownApart(track, peer))
                || (!peer.hasIdentity() && !(overlap.telling() && isAlong))) {
            return Match.NONE;
        }
        // A ship that is only passing has another velocity. A sharp track does not take a coarse sensor's plots.
        if ((track.wasEverLive && !pair.moveAsOne()) || track.lastErrorM > COARSE_M) {
            return track.lastErrorM > COARSE_M ? Match.NONE : Match.DOUBTFUL;
        }
        if (overlap.either() >= (Hull.isStatedLong(whole) ? SCANS_TO_HIDE / 2 : SCANS_TO_HIDE)) {
            return Match.SURE;
        }
        // A failover leaves no scans to go by.
        boolean isWatched = overlap.either() > 0 && peer.watchedFor((int) clock.nowMs()) > WATCHED_MS;
        return isWatched || !track.wasEverShown ? Match.POSSIBLE : Match.NONE;
    }

    /** Call it with the pair set. The end of a hull appears with the ship, where a boat has come from elsewhere. */
    private boolean mayBeAnEnd(Track track, Track whole) {
        return Hull.isStatedLong(whole)
                && Hull.hasAxis(whole)
                && pair.moveAsOne()
                && (!track.wasEverLive || track.spanMs() < NEWCOMER_MS);
    }

    /**
     * Some scans of a split hull give one plot, which goes to either track or to a third between them. A pair that has
     * had few scans gets no benefit of the doubt.
     */
    private boolean seemsSplit(Track track, Track peer, Detections.Overlap overlap, IntArrayList around) {
        // A third track would have taken the plots of scans that missed both.
        boolean mayHaveThird = !(track.isAtEase && peer.isAtEase && overlap.either() >= WINDOW_SCANS);
        int alone = overlap.alone() + (mayHaveThird ? plotsBetween(track, peer, around) : 0);
        double logOdds = SPLIT_IF_ALONE * alone - SPLIT_IF_TOGETHER * overlap.both();
        double bar =
                track.isUnconfirmed ? 0 : Math.min(SPLIT_TO_DOUBT, BAR_PER_SCAN * (overlap.either() - SCANS_OF_DOUBT));
        // A ghost's scans come a little late.
        return alone > 0 && logOdds > bar + (peer.isGhost() ? SPLIT_TO_DOUBT : 0);
    }

    private int plotsBetween(Track track, Track peer, IntArrayList around) {
        Measurement gap = pair.at(track, peer, track.timeMs).gap;
        double east = gap.east / 2;
        double north = gap.north / 2;
        int plots = 0;
        for (int i = 0; i < around.size(); i++) {
            Track third = tracks.at(around.getInt(i));
            if (third != null && third != track && third != peer && !third.isLive()) {
                pair.at(track, third, track.timeMs);
                boolean isBetween = Math.hypot(gap.east - east, gap.north - north) < Math.hypot(east, north) / 2;
                plots += isBetween ? Math.min(third.hits, SCANS_OF_DOUBT) : 0;
            }
        }
        return plots;
    }

    /**
     * True if scans see a track together with another that is more likely the whole's echo. Then it is a boat alongside,
     * unless the two can be the ends of one hull.
     */
    private boolean isBesideAnEcho(Track track, Track peer, Track whole) {
        IntArrayList around = room.around(whole, Hull.reachM(whole));
        double offM = Hull.offCentreM(whole, pair.of(whole, track).gap);
        boolean mayHaveEnds =
                mayBeAnEnd(track, whole) || tracks.detections.hasSeenSince(peer, track.timeMs - WINDOW_MS);
        for (int i = 0; i < around.size() && !track.hasIdentity(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null
                    && other != track
                    && other != whole
                    && (other.isOnScreen() || other.hits >= Tuning.CONVERGED_HITS)
                    && Hull.offCentreM(whole, pair.of(whole, other).gap) < offM
                    && !(mayHaveEnds && Hull.liesAlong(whole, pair.of(track, other).gap))) {
                Detections.Overlap overlap = tracks.detections.overlap(track, other, sensors, WINDOW_MS, WINDOW_SCANS);
                if (2 * overlap.both() > overlap.either()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Flights keep apart, so two that fly as one, under names that one craft can have together, are one. */
    private boolean isAlias(Track track, Track whole, double slack) {
        if (!whole.hasIdentity()
                || track.identity == whole.identity
                || track.kind == Kind.VESSEL
                || whole.kind == Kind.VESSEL
                || Math.abs(track.altM - whole.altM) > slack * ALIAS_HEIGHT_M
                || !mayNameOneFlight(track, whole)) {
            return false;
        }
        pair.at(whole, track, Math.min(track.timeMs, whole.timeMs));
        return pair.gap.distanceSquared() + pair.partingMisfit() < square(slack) * ALIAS_SQUARED;
    }

    /** A drone has one name in its telemetry and another in Remote ID. Names that differ only in numbers are a fleet's. */
    private static boolean mayNameOneFlight(Track track, Track other) {
        if (isAnonymous(track) || isAnonymous(other)) {
            return isAnonymous(track) != isAnonymous(other);
        }
        return track.kind == Kind.DRONE
                && other.kind == Kind.DRONE
                && (track.fixSensors & other.fixSensors) == 0
                && !family(track).equals(family(other));
    }

    private static String family(Track track) {
        return CharMatcher.inRange('0', '9').removeFrom(String.valueOf(track.identityText));
    }

    /** A ground station makes such an address up, for a flight that its radar sees. */
    private static boolean isAnonymous(Track track) {
        return track.identityText != null && track.identityText.startsWith("icao:~");
    }

    private void hide(Track track, Track peer) {
        if (track.wasEverShown) {
            changes.retire(track, Status.MERGED, Objects.requireNonNull(wholeOf(peer)).id);
        }
        track.part = new Part(peer.id);
        track.status = Status.TENTATIVE;
        track.isUnconfirmed = false;
        changes.touch(track);
        edges.ghosts.announce(track);
    }

    /** A part's reports are its object's. They keep the whole on the screen, and move it while its own are wanting. */
    private void support(Track track, Part part, Track whole) {
        if (whole.isGhost() || track.isBehind) {
            return;
        }
        if (!whole.hasIdentity()) {
            // The middle of a hull is seen more often than its ends.
            if (track.hits >= Tuning.SETTLED_HITS && whole.missesInARow >= MISSES_TO_GIVE_WAY) {
                changes.mergeInto(track, whole, true);
            }
            return;
        }
        whole.missesInARow = 0;
        whole.score = (float) Math.max(whole.score, Score.TO_SHOW);
        whole.plots = Math.max(whole.plots, track.plots);
        whole.plotAwakeMs = Math.max(whole.plotAwakeMs, track.plotAwakeMs);
        Course fix = whole.fixCourse;
        if (fix == null || track.hits < Tuning.CONVERGED_HITS || fix.speedMps() < Motion.ANCHORED_MPS) {
            return;
        }
        if (part.fixMs != fix.timeMs() && whole.timeMs == fix.timeMs() && !track.hasIdentity()) {
            Measurement gap = pair.at(track, whole, fix.timeMs()).gap;
            part.fixMs = fix.timeMs();
            part.aheadM = (gap.east * fix.eastMps() + gap.north * fix.northMps()) / fix.speedMps();
            part.rightM = (gap.east * fix.northMps() - gap.north * fix.eastMps()) / fix.speedMps();
        }
        boolean isMeasured = track.hasIdentity() || part.fixMs != Long.MIN_VALUE;
        double speedMps = track.speedMps();
        if (isMeasured
                && speedMps > Motion.ANCHORED_MPS
                && track.timeMs - whole.timeMs > CARRIED_AFTER_MS
                && track.timeMs - fix.timeMs() > FIX_SERVES_MS) {
            tracks.trails.mark(whole, track.timeMs);
            tracks.filters.copy(track, whole);
            place.set(track.latE7, track.lonE7)
                    .move(
                            (part.aheadM * track.eastMps + part.rightM * track.northMps) / speedMps,
                            (part.aheadM * track.northMps - part.rightM * track.eastMps) / speedMps);
            whole.latE7 = place.latE7;
            whole.lonE7 = place.lonE7;
            whole.heardAwakeMs = track.heardAwakeMs;
            changes.touch(whole);
            tracks.index.follow(whole);
        }
    }
}
