package harborwatch.tracking.existence;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.pairs.SteadyCourse;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that scans have seen a second object close to a casualty. When they then give one plot for the two, the
 * casualty may have sunk, so that plot is the companion's. That holds even if the companion's track is hidden or ends,
 * as a close neighbour's often does. The row keeps whether a casualty has company; who that is, is found again.
 */
public final class Company {
    /** A casualty that coasts can take plots from this far off, and from a few of their errors further. */
    private static final double REACH_M = 80;

    private static final double ERRORS = 3;
    private static final double PARTED = 1.5;
    // As log odds.
    private static final double TO_BE_ALONE = 6;
    private static final double MOST_PER_PLOT = 5;

    private static final int WINDOW_MS = 12_000;
    private static final int WINDOW_SCANS = 8;
    private static final int SCANS_TOGETHER = 3;
    private static final long SAME_SCAN_MS = 500;
    private static final double KEEPS_STATION_S = 30;
    private static final double UNDER_WAY_MPS = 0.5;
    /** A casualty that is heard for this long after its companion was last seen is alone. */
    private static final long ALONE_MS = 30_000;

    private final Tracks tracks;
    private final Changes changes;

    Company(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    /** True if no track stands for a casualty's companion, so that a plot which it wins alone may be that one's. */
    public static boolean isMissing(Track casualty, Report plot, Tracks tracks) {
        if (!casualty.hasCompany || casualty.isGhost() || plot.signals()) {
            return false;
        }
        Track companion = tracks.withId(casualty.companion().id);
        return companion == null || plot.timeMs - companion.timeMs > companion.overdueMs();
    }

    /** For a casualty whose second plot has proved to be a boat's, which may have a track. */
    public static void begin(Track casualty, @Nullable Track boat, Measurement way) {
        casualty.hasCompany = true;
        casualty.companion().id = boat == null ? 0 : boat.id;
        casualty.companion().togetherMs = casualty.timeMs;
        casualty.companion().way = way;
        casualty.ends = casualty.ends.ofTwoBoats();
    }

    /** Call it for the only plot that a scan has for a casualty and its companion. True once such plots show that the companion has gone. */
    public static boolean isSeenAlone(Track casualty, Report plot, Tracks tracks) {
        Measurement way = casualty.companion().way;
        if (way == null) {
            return false;
        }
        Gaussian led = SteadyCourse.of(casualty, tracks)
                .predict((plot.timeMs - casualty.timeMs) * 1e-3, SteadyCourse.noise(0));
        Offset at = new Offset().between(casualty.latE7, casualty.lonE7, plot.position.latE7, plot.position.lonE7);
        var miss = new Measurement().spread(led.xx + plot.error.ee, led.xy + plot.error.en, led.yy + plot.error.nn);
        double lead = miss.at(at.east - led.x - way.east, at.north - led.y - way.north)
                        .distanceSquared()
                - miss.at(at.east - led.x - casualty.echoEastM, at.north - led.y - casualty.echoNorthM)
                        .distanceSquared();
        casualty.companion().aloneOdds = (float) Math.clamp(
                casualty.companion().aloneOdds + Math.min(lead / 2, MOST_PER_PLOT), -MOST_PER_PLOT, 2 * TO_BE_ALONE);
        boolean isAlone = casualty.companion().aloneOdds > TO_BE_ALONE;
        casualty.companion().seenAloneMs = isAlone ? plot.timeMs : casualty.companion().seenAloneMs;
        return isAlone;
    }

    /** Call it at each review of a casualty, and when it signals. */
    void review(Track casualty) {
        if (casualty.isFlying() || casualty.isBeacon() || Casualties.isLost(casualty, tracks.clock.nowMs())) {
            return;
        }
        Track nearest = nearestCompanion(casualty);
        if (nearest != null) {
            casualty.companion().id = nearest.id;
            if (nearest.timeMs > casualty.companion().togetherMs
                    && Math.abs(nearest.sight.timeMs - casualty.sight.timeMs) < SAME_SCAN_MS) {
                casualty.companion().way = stationOf(nearest, casualty);
                casualty.companion().aloneOdds = 0;
            }
            casualty.companion().togetherMs = Math.max(casualty.companion().togetherMs, nearest.timeMs);
        }
        boolean hasCompany = nearest != null || (casualty.hasCompany && !isAloneAgain(casualty));
        if (hasCompany != casualty.hasCompany) {
            casualty.hasCompany = hasCompany;
            changes.touch(casualty);
        }
    }

    /** Null for a boat that can soon be at the casualty's own place. One that stands by a casualty at rest goes there as she sinks. */
    private @Nullable Measurement stationOf(Track boat, Track casualty) {
        Measurement way = new Pair(tracks).of(casualty, boat).gap;
        Gaussian hers = SteadyCourse.of(casualty, tracks);
        Gaussian its = SteadyCourse.of(boat, tracks);
        return Math.hypot(hers.u, hers.v) > UNDER_WAY_MPS
                        && tracks.filters.stillness(casualty) < 0.5
                        && Math.hypot(hers.u - its.u, hers.v - its.v) * KEEPS_STATION_S < way.length()
                ? way
                : null;
    }

    private @Nullable Track nearestCompanion(Track casualty) {
        Track nearest = null;
        double nearestM = reachM(casualty);
        for (Track other : tracks.vicinity.of(casualty, nearestM)) {
            if (gapM(casualty, other) < nearestM && isSecondObject(casualty, other)) {
                nearestM = gapM(casualty, other);
                nearest = other;
            }
        }
        return nearest;
    }

    private boolean isSecondObject(Track casualty, Track other) {
        if (other.isInDistress()
                || other.isCandidate()
                || other.part != null
                || Casualties.mayBeItsEnd(other, casualty)
                || other.isFlying()
                || (other.hasIdentity() && other.identity == casualty.identity)) {
            return false;
        }
        if (casualty.hasCompany && (other.id == casualty.companion().id || other.isOnScreen())) {
            return true;
        }
        Detections.Overlap overlap = tracks.detections.overlap(casualty, other, WINDOW_MS, WINDOW_SCANS);
        return (overlap.resolved() >= SCANS_TOGETHER && (other.wasEverLive || 2 * overlap.both() > overlap.either()))
                || (wereShownBeforeATakeover(casualty, other) && (other.isPublishedLive() || overlap.resolved() > 0));
    }

    /** The scans that told the two apart are then forgotten. */
    private boolean wereShownBeforeATakeover(Track casualty, Track other) {
        int watchedMs = other.watchedFor((int) tracks.clock.nowMs());
        return other.isOnScreen()
                && watchedMs < ALONE_MS
                && Math.max(casualty.birthMs, other.birthMs) < tracks.clock.nowMs() - watchedMs - WINDOW_MS;
    }

    private boolean isAloneAgain(Track casualty) {
        Track companion = tracks.withId(casualty.companion().id);
        boolean hasDrawnOff = companion != null && gapM(casualty, companion) > PARTED * reachM(casualty);
        return hasDrawnOff
                || Math.max(
                                Math.max(casualty.transponder.heardMs, casualty.distressMs),
                                casualty.companion().seenAloneMs)
                        > casualty.companion().togetherMs + ALONE_MS;
    }

    private static double gapM(Track casualty, Track other) {
        return Course.of(casualty).distanceTo(other);
    }

    private static double reachM(Track casualty) {
        return REACH_M + ERRORS * Math.min(casualty.lastErrorM, REACH_M);
    }
}
