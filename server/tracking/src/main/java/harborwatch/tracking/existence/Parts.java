package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Status;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.pairs.Aliases;
import harborwatch.tracking.pairs.Antennas;
import harborwatch.tracking.pairs.Echoes;
import harborwatch.tracking.pairs.Echoes.Match;
import harborwatch.tracking.pairs.Encounters;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.pairs.Room;
import harborwatch.tracking.pairs.StationKeeping;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Part;
import harborwatch.tracking.track.StatedVelocity;
import harborwatch.tracking.track.Track;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>an object has a size, and can go by two names.</b> Its antenna is not at its echo, a long hull
 * can give two plots, and a flight can be heard in two ways. Such reports make a second track, which is true to them and
 * so cannot be merged away. It is kept as a hidden <i>part</i> of the named <i>whole</i>, which shows the object. That lasts only
 * while the two keep station, so a boat that was taken for a part is shown as soon as it draws away. A ship's main echo
 * needs no track of its own once it is known for that; see {@link Antennas}.
 */
final class Parts {
    /** A part is let go only on plainer evidence than it was taken on. */
    private static final double SLACK = 1.3;

    private static final long STRAY_MS = 2_000;
    /** A part that has strayed may come back, as a ship finishes its turn. */
    private static final long DOUBTED_MS = 6_000;

    /** An echo that is newer by this much gives the united track its state. */
    private static final long CARRIED_AFTER_MS = 3_000;

    private final Tracks tracks;
    private final Changes changes;
    private final Edges edges;
    private final AwakeClock clock;
    private final Pair pair;
    private final Room room;
    private final Echoes echoes;
    private final Aliases aliases;
    private final StationKeeping stationKeeping;

    Parts(Tracks tracks, Changes changes, Edges edges) {
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        clock = tracks.clock;
        pair = new Pair(tracks);
        room = new Room(tracks);
        echoes = new Echoes(tracks, room);
        aliases = new Aliases(tracks);
        stationKeeping = new StationKeeping(tracks);
    }

    /** Call it when a part has had a report. Returns false if it is a part no longer. */
    boolean holds(Track track, Part part) {
        Track peer = tracks.withId(part.peerId);
        Track whole = wholeOf(track);
        if (peer == null || whole == null || track.isInDistress()) {
            track.part = null;
            return false;
        }
        if (peer == whole && join(track, whole)) {
            return false;
        }
        Match match =
                track.hasIdentity() ? matchAlias(track, peer, whole, SLACK) : echoes.match(track, peer, whole, SLACK);
        if (match == Match.POSSIBLE || match == Match.SURE) {
            part.strayedAwakeMs = 0;

        } else if (part.strayedAwakeMs == 0) {
            part.strayedAwakeMs = clock.awakeMs();
        } else if (clock.awakeMs() - part.strayedAwakeMs > STRAY_MS) {
            track.part = null;
            if (Hull.isStatedLong(whole)) {
                track.doubts.doubtedAwakeMs = clock.awakeMs() + DOUBTED_MS;
            }
        }
        return track.part != null;
    }

    /** Hides a track that is a part of a neighbour's object, and returns true. It needs less evidence than a live one. */
    boolean bars(Track track, List<Track> around) {
        room.note(track, around);
        for (Track peer : around) {
            if (Casualties.mayBeItsEnd(track, peer)) {
                return true;
            }
            Match match = peer == null ? Match.NONE : test(track, peer);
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
    boolean review(Track track, List<Track> around) {
        room.note(track, around);
        boolean isInQuestion = false;
        for (int i = 0; i < around.size() && track.isLive(); i++) {
            Track other = around.get(i);
            if (!tracks.holds(other) || other == track) {
                continue;
            }
            if (Encounters.hasComeTo(track, other)) {
                isInQuestion = true;
                if (touches(track, other)) {
                    doubt(track, other);
                }
            }
            boolean otherYields = other.isLive() && !yields(track, other);
            Track junior = otherYields ? other : track;
            Track peer = otherYields ? track : other;
            Match match = junior.isGhost() ? Match.NONE : test(junior, peer);
            if (match == Match.SURE) {
                hide(junior, peer);
            } else if (match != Match.NONE) {
                doubt(junior, peer);
                tracks.timers.wake(junior);
                isInQuestion = true;
            }
        }
        return isInQuestion;
    }

    private boolean touches(Track track, Track ship) {
        pair.of(ship, track);
        return pair.isTouching() || pair.isClose() || (Hull.isStatedLong(ship) && Hull.covers(ship, pair.gap, 1));
    }

    /** Makes one track of a named ship and a nameless one that scans see in its place, and then returns true. */
    boolean joinsEcho(Track track, List<Track> around) {
        for (Track other : around) {
            if ((track.hasIdentity() ? join(other, track) : join(track, other))) {
                return true;
            }
        }
        return false;
    }

    private boolean join(Track echo, Track ship) {
        if (!ship.isOnScreen() || !mayJoin(ship) || !mayJoin(echo) || Encounters.wereApart(ship, echo)) {
            return false;
        }
        if (!echo.hasIdentity() && Identities.hadAFixLast(ship) && stationKeeping.beliesVelocity(ship, echo)) {
            steerBy(echo, ship);
        }
        if (!echoes.standsFor(echo, ship)) {
            return false;
        }
        unite(echo, ship);
        return true;
    }

    /** Puts a ship on her last fix with an echo's velocity, in place of the one that she states. */
    private void steerBy(Track echo, Track ship) {
        Course fix = Objects.requireNonNull(ship.transponder.fix);
        ship.transponder.fix =
                new Course(fix.timeMs(), fix.latE7(), fix.lonE7(), echo.eastMps, echo.northMps, fix.errM());
        ship.latE7 = fix.latE7();
        ship.lonE7 = fix.lonE7();
        var error = new Measurement().spread(square(fix.errM()), 0, square(fix.errM()));
        tracks.filters.start(
                ship,
                new Gaussian().start(error, echo.eastMps, echo.northMps, square(echo.errMps)),
                Filters.USUAL_AGILITY,
                0);
        ship.statedVelocity = StatedVelocity.belied(ship);
        ship.trackerStateIsDue();
        tracks.index.follow(ship);
        changes.touch(ship);
    }

    private void unite(Track echo, Track ship) {
        Measurement gap = pair.of(ship, echo).gap;
        ship.setEcho(gap.east, gap.north);
        tracks.detections.copy(echo, ship);
        ship.missesInARow = echo.missesInARow;
        ship.plots = echo.plots;
        ship.plotAwakeMs = echo.plotAwakeMs;
        echo.part = null;
        // A ship at anchor may not have reported for minutes.
        boolean isEchoNewer = echo.timeMs - ship.timeMs > CARRIED_AFTER_MS;
        if (echo.outranks(ship)) {
            changes.mergeInto(ship, echo, !isEchoNewer);
        } else {
            changes.mergeInto(echo, ship, isEchoNewer);
        }
    }

    static boolean mayJoin(Track track) {
        return !track.isGhost()
                && !track.isCandidate()
                && !track.isSuppressed()
                && !track.isInDistress()
                && !track.isBeacon()
                && !track.isBehind
                && track.label == null;
    }

    /** Beside a named ship, whose track gets plots only now and then, the evidence comes and goes. */
    private void doubt(Track track, Track peer) {
        track.doubts.doubtedAwakeMs = clock.awakeMs() + (peer.hasIdentity() ? DOUBTED_MS : 0);
    }

    private Match test(Track track, Track peer) {
        Track whole = peer == track || track.isInDistress() || track.label != null ? null : wholeOf(peer);
        if (whole == null
                || whole == track
                || !yields(track, whole)
                || (whole.isMasked() && !track.isMasked())
                || Encounters.wereApart(whole, track)) {
            return Match.NONE;
        }
        return track.hasIdentity() ? matchAlias(track, peer, whole, 1) : echoes.test(track, peer, whole);
    }

    private Match matchAlias(Track track, Track peer, Track whole, double slack) {
        return peer == whole && aliases.isAlias(track, whole, slack) ? Match.SURE : Match.NONE;
    }

    /** The shown track of a track's object, if there is one. */
    private @Nullable Track wholeOf(Track track) {
        Track whole = tracks.wholeOf(track);
        boolean isPlaced = whole != null
                && !Casualties.isLost(whole, clock.nowMs())
                && !Identities.awaitsFix(whole, clock.nowMs());
        return whole != null && isPlaced && !whole.isBeacon() ? whole : null;
    }

    /** Of two tracks of one object, which is the part. */
    private static boolean yields(Track track, Track other) {
        if (track.hasIdentity() != other.hasIdentity()) {
            return other.hasIdentity();
        }
        return Aliases.isAnonymous(track) != Aliases.isAnonymous(other)
                ? Aliases.isAnonymous(track)
                : !track.isLive() || other.outranks(track);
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
}
