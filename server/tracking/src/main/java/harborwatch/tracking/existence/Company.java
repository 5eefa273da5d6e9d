package harborwatch.tracking.existence;

import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Detections;
import harborwatch.tracking.pairs.Room;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
    private static final int WINDOW_MS = 12_000;
    private static final int WINDOW_SCANS = 8;
    private static final int SCANS_TOGETHER = 3;
    /** A casualty that is heard for this long after its companion was last seen is alone. */
    private static final long ALONE_MS = 30_000;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Room room;

    Company(Tracks tracks, Sensors sensors, Changes changes) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.changes = changes;
        room = new Room(tracks);
    }

    /** True if no track stands for a casualty's companion, so that a plot which it wins alone may be that one's. */
    public static boolean isMissing(Track casualty, Report plot, Tracks tracks) {
        if (!casualty.hasCompany || casualty.isGhost() || plot.signals()) {
            return false;
        }
        Track companion = tracks.withId(casualty.companionId);
        return companion == null || plot.timeMs - companion.timeMs > companion.overdueMs();
    }

    /** Call it at each review of a casualty, and when it signals. */
    void review(Track casualty) {
        if (casualty.isFlying() || casualty.isBeacon() || Casualties.isLost(casualty, tracks.clock.nowMs())) {
            return;
        }
        Track nearest = nearestCompanion(casualty);
        if (nearest != null) {
            casualty.companionId = nearest.id;
            casualty.companyMs = Math.max(casualty.companyMs, nearest.timeMs);
        }
        boolean hasCompany = nearest != null || (casualty.hasCompany && !isAloneAgain(casualty));
        if (hasCompany != casualty.hasCompany) {
            casualty.hasCompany = hasCompany;
            changes.touch(casualty);
        }
    }

    private @Nullable Track nearestCompanion(Track casualty) {
        Track nearest = null;
        double nearestM = reachM(casualty);
        IntArrayList around = room.around(casualty, nearestM);
        for (int i = 0; i < around.size(); i++) {
            Track other = tracks.at(around.getInt(i));
            if (other != null && gapM(casualty, other) < nearestM && isSecondObject(casualty, other)) {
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
        if (casualty.hasCompany && (other.id == casualty.companionId || other.isOnScreen())) {
            return true;
        }
        Detections.Overlap overlap = tracks.detections.overlap(casualty, other, sensors, WINDOW_MS, WINDOW_SCANS);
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
        Track companion = tracks.withId(casualty.companionId);
        boolean hasDrawnOff = companion != null && gapM(casualty, companion) > PARTED * reachM(casualty);
        return hasDrawnOff
                || Math.max(casualty.transponder.heardMs, casualty.distressMs) > casualty.companyMs + ALONE_MS;
    }

    private static double gapM(Track casualty, Track other) {
        return Course.of(casualty).distanceTo(other);
    }

    private static double reachM(Track casualty) {
        return REACH_M + ERRORS * Math.min(casualty.lastErrorM, REACH_M);
    }
}
