package harborwatch.tracking.existence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * No trail may hold two objects' points. A nameless track that has gone unseen for long is found again by its place
 * alone, so it ends if a neighbour may have come to that place meanwhile. Its object then gets a new track. After a downtime, {@link
 * Reacquisition} may give that the old id.
 */
public final class Tracing {
    /** A backlog can still bridge a shorter silence. None follows a downtime. */
    static final long UNSEEN_MS = 50_000;

    static final long DOWNTIME_MS = 30_000;
    public static final long DISTINCT_MS = 20_000;
    private static final double ERRORS = 3;
    private static final double AT_ANCHOR_INTERVAL_S = 60;
    /** Of the way that a ship makes unseen, it may end up this much off its course. */
    private static final double SWERVE_SHARE = 0.75;

    private static final double FAST_SHIP_MPS = 15;

    private final Tracks tracks;
    private final AwakeClock clock;
    private final Position place = new Position();
    private final Position otherPlace = new Position();
    private final Offset gap = new Offset();

    Tracing(Tracks tracks, AwakeClock clock) {
        this.tracks = tracks;
        this.clock = clock;
    }

    /**
     * The tracks at whose places another object may be found. Call it after a downtime, before any report. Another shard's ships are not
     * known yet, so any of them may be there if {@code isNearAnEdge}.
     */
    List<Track> inDoubt(Predicate<Track> isNearAnEdge) {
        var survivors = new LongOpenHashSet();
        var unseen = new ArrayList<Track>();
        tracks.forEach(track -> {
            if (track.removal != null) {
                survivors.add(track.removal.survivorId);
            } else if (!track.isGhost() && track.wasEverLive && wasDown(track) && goesByPlace(track)) {
                unseen.add(track);
            }
        });
        // A supervisor's correction would end with the id.
        unseen.removeIf(track -> survivors.contains(track.id));
        if (!unseen.isEmpty()) {
            var rivals = new Rivals(tracks, clock.nowMs());
            unseen.removeIf(track -> !rivals.reach(track) && !(mayBeSought(track) && isNearAnEdge.test(track)));
        }
        return unseen;
    }

    /** True for a track that is left to {@link Reacquisition} if it cannot simply go on. */
    boolean mayBeSought(Track track) {
        return track.wasEverLive
                && !track.isWithheld()
                && wasDown(track)
                && goesByPlace(track)
                && isUnderWay(track)
                && !isAtRest(track)
                && clock.nowMs() - track.timeMs < Reacquisition.LONGEST_MS;
    }

    static boolean isUnderWay(Track track) {
        return track.speedMps() > 2 * Tuning.AT_REST_MPS && !track.isFlying();
    }

    private boolean goesByPlace(Track track) {
        return clock.nowMs() - track.timeMs >= Blindness.UNSEEN_GAPS * track.usualGapMs && isOnlyAPlace(track);
    }

    static boolean isOnlyAPlace(Track track) {
        return !track.hasIdentity() && track.label == null && !track.isRelic() && !track.isInDistress();
    }

    boolean hasLost(Track track) {
        long nowMs = clock.nowMs();
        boolean wasDown = wasDown(track);
        if (!(wasDown || nowMs - track.timeMs > UNSEEN_MS) || !goesByPlace(track)) {
            return false;
        }
        // A removed ship is known again by a new track, which may begin in another shard.
        if (wasDown && track.isSuppressed() && !isAtRest(track)) {
            return true;
        }
        // No search reaches as far as another flight can have come in a downtime.
        if (!track.wasEverLive || (wasDown && track.isFlying() && !track.isSuppressed())) {
            return wasDown;
        }
        double radiusM = strayM(track);
        for (Track other : tracks.vicinity.at(track.positionAt(nowMs, place), nowMs, radiusM)) {
            if (other != track
                    && other.wasEverLive
                    && other.birthMs < track.timeMs
                    && !isMergedInto(track, other)
                    && !isMergedInto(other, track)) {
                other.positionAt(nowMs, otherPlace);
                gap.between(place.latE7, place.lonE7, otherPlace.latE7, otherPlace.lonE7);
                // A ship that has steered off its course keeps clear of one that lies still.
                double otherM = isAtRest(track) && !isAtRest(other) ? 0 : strayM(other);
                if (gap.length() < radiusM + otherM) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * True if an outage or a closed area has hidden a ship for so long that the plot which finds it again may be a neighbour's: one that
     * it fits about as well, or, since no backlog follows a closure, any that can have steered there.
     */
    boolean mayBeSwapped(Track track, Report plot) {
        if (!Blindness.isLongUnseen(track, plot) || !isOnlyAPlace(track) || track.isSuppressed()) {
            return false;
        }
        boolean wasClosed = tracks.closures.hid(track, track.latE7, track.lonE7)
                || tracks.closures.hid(track, plot.position.latE7, plot.position.lonE7);
        double missM = missM(track, plot);
        boolean isOffCourse = Blindness.isOffCourse(track, missM);
        if (!wasClosed && !(isOffCourse && track.downtimeBy(clock) > Blindness.DOUBTFUL_MS)) {
            return false;
        }
        long foundMs = plot.timeMs;
        double seconds = (foundMs - track.timeMs) * 1e-3;
        double widestM = ERRORS * track.errM + SWERVE_SHARE * FAST_SHIP_MPS * seconds;
        for (Track other : tracks.vicinity.at(track.positionAt(foundMs, place), foundMs, widestM)) {
            if (other != track
                    && other.wasEverLive
                    && !other.isFlying()
                    && other.birthMs < track.timeMs
                    && !isMergedInto(other, track)
                    && !isAtRest(other)) {
                other.positionAt(foundMs, otherPlace);
                gap.between(place.latE7, place.lonE7, otherPlace.latE7, otherPlace.lonE7);
                if ((wasClosed && gap.length() < ERRORS * track.errM + SWERVE_SHARE * other.speedMps() * seconds)
                        || Blindness.fitsANeighbour(track, missM, missM(other, plot))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static double missM(Track track, Report plot) {
        return Course.of(track).distanceTo(plot.timeMs, plot.position.latE7, plot.position.lonE7);
    }

    /** True for a named ship that is slow but free to move, so that a neighbour may have come to its place in a downtime. */
    boolean mayHaveDrifted(Track track) {
        boolean reportsOften = track.transponder.intervalS > 0
                && track.transponder.intervalS < AT_ANCHOR_INTERVAL_S
                && Identities.isFresh(track, track.timeMs);
        return track.hasIdentity()
                && wasDown(track)
                && (!isAtRest(track) || reportsOften)
                && (!Identities.hadAFixLast(track) || tracks.radarCover.exists(track));
    }

    /** A downtime leaves no scans that saw two ships together. For a while, their having been live stands in for those. */
    long distinctUntilMs(Track track) {
        return track.isPublishedLive() && wasDown(track) ? clock.nowMs() + DISTINCT_MS : track.doubts.distinctUntilMs;
    }

    /** The two are then one object, and no doubt to each other. */
    private static boolean isMergedInto(Track track, Track survivor) {
        return track.removal != null && track.removal.survivorId == survivor.id;
    }

    private boolean wasDown(Track track) {
        return track.downtimeBy(clock) > DOWNTIME_MS;
    }

    private double strayM(Track track) {
        double seconds = isAtRest(track) ? 0 : (clock.nowMs() - track.timeMs) * 1e-3;
        return ERRORS * track.errM + (track.errMps + 2 * Tuning.OFF_COURSE_SHARE * track.speedMps()) * seconds;
    }

    private boolean isAtRest(Track track) {
        return tracks.filters.stillness(track) > Tuning.SURELY_STILL;
    }
}
