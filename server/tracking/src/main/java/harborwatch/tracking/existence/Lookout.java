package harborwatch.tracking.existence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import java.util.HashMap;
import java.util.Map;

/**
 * Time in which no sensor looked is no silence of a casualty, unless a boat can have come to her place. That holds for the cluster's
 * downtime, and for a gap in her radar's reports.
 */
final class Lookout {
    /** In a longer downtime, a boat that was not known at all can have reached a casualty. */
    private static final long STRANGERS_COME_MS = 180_000;

    /** In a gap, a rival's track can end so long before a casualty's excuse does. */
    private static final long FORGOTTEN_MS = Tuning.QUIET_TO_END_MS - Tracing.UNSEEN_MS;

    private static final long RIVALS_HOLD_MS = 2_000;

    private final Tracks tracks;
    private final Changes changes;
    private final AwakeClock clock;
    private final Map<Long, Rivals> rivalsByTimeAhead = new HashMap<>();
    private long rivalsMs;

    Lookout(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
        clock = tracks.clock;
    }

    /** Call it after a downtime, before any report. */
    void afterDowntime() {
        rivalsMs = 0;
        tracks.forEach(track -> {
            if (track.isInDistress() && !track.isGhost()) {
                track.doubts.wasAloneInOutage = track.downtimeMs < STRANGERS_COME_MS
                        && !Casualties.isLost(track, clock.nowMs() - track.downtimeMs)
                        && isAlone(track);
            }
        });
    }

    /** Call it at each review of one of our casualties. */
    void review(Track casualty) {
        boolean wasAlone = casualty.doubts.wasAloneInOutage;
        boolean isAlone = clock.nowMs() - casualty.timeMs > casualty.overdueMs()
                && !Casualties.isLost(casualty, clock.nowMs())
                && (wasAlone || isRadarSilent(casualty))
                && isAlone(casualty);
        if (isAlone != wasAlone) {
            casualty.doubts.wasAloneInOutage = isAlone;
            casualty.trackerStateIsDue();
            changes.touch(casualty);
        }
    }

    private boolean isRadarSilent(Track casualty) {
        Sensor sensor = tracks.sensors.withKey(casualty.lastSensorKey);
        return sensor != null
                && sensor.rhythm.isRegular()
                && clock.awakeMs() - sensor.heardAwakeMs > casualty.overdueMs();
    }

    private boolean isAlone(Track casualty) {
        if (casualty.isFlying() || casualty.hasCompany || !casualty.isSeenAt(casualty.timeMs)) {
            return false;
        }
        long aheadMs = casualty.downtimeBy(clock) > Tuning.OUTAGE_MS ? 0 : FORGOTTEN_MS;
        if (Math.abs(clock.nowMs() - rivalsMs) > RIVALS_HOLD_MS) {
            rivalsMs = clock.nowMs();
            rivalsByTimeAhead.clear();
        }
        boolean isRivalled = rivalsByTimeAhead
                .computeIfAbsent(aheadMs, _ -> new Rivals(tracks, rivalsMs + aheadMs))
                .reach(casualty);
        if (isRivalled) {
            casualty.companion().rivalledMs = clock.nowMs();
        }
        return !isRivalled;
    }
}
