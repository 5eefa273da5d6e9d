package harborwatch.tracking.track;

import harborwatch.model.Condition;
import harborwatch.model.NavStatus;
import harborwatch.model.Outline;
import harborwatch.tracking.estimation.Motion;
import java.util.Set;

/** Keeps a track's status and heading: the newest that its object stated. {@link Distress} keeps its emergency. */
public final class Conditions {
    private static final long SILENT_MS = 20_000;
    /** How far a ship swings at anchor, besides its own length. */
    private static final double SWING_M = 150;
    /** Of about 25 degrees. */
    private static final double TURNED_COSINE = 0.9;

    private static final double OFF_COURSE_M = 60;
    private static final Set<NavStatus> AT_REST = Set.of(NavStatus.AT_ANCHOR, NavStatus.MOORED, NavStatus.AGROUND);

    private Conditions() {}

    public static void hear(Track track, char condition, long timeMs) {
        if (timeMs >= track.conditionTimeMs && Condition.navStatus(condition) != NavStatus.DISTRESS_CANCELLED) {
            track.condition = Condition.with(condition, Condition.emergency(track.condition));
            track.conditionTimeMs = timeMs;
        }
    }

    /** Call it when a plot has moved a track on. Drops what its ship said before it fell silent, once its motion disproves that. */
    public static void check(Track track) {
        Course said = statesAny(track.condition) ? track.transponder.fix : null;
        if (said == null
                || track.timeMs - Math.max(track.conditionTimeMs, track.transponder.spokeMs) < SILENT_MS
                || track.speedMps() < Motion.ANCHORED_MPS / 2 + 2 * track.errMps) {
            return;
        }
        boolean hasSetOff = said.speedMps() < Motion.ANCHORED_MPS
                && said.distanceTo(said.timeMs(), track.latE7, track.lonE7) > SWING_M + Outline.lengthM(track.outline);
        double ahead = said.eastMps() * track.eastMps + said.northMps() * track.northMps;
        boolean hasTurned = said.speedMps() >= Motion.ANCHORED_MPS
                && ahead < TURNED_COSINE * said.speedMps() * track.speedMps()
                && said.distanceTo(track) > OFF_COURSE_M;
        if (hasSetOff || hasTurned) {
            NavStatus status = Condition.navStatus(track.condition);
            char kept = Condition.with(Condition.NONE, AT_REST.contains(status) ? NavStatus.UNKNOWN : status);
            track.condition = Condition.with(kept, Condition.emergency(track.condition));
        }
    }

    public static boolean statesAny(char condition) {
        return Condition.navStatus(condition) != NavStatus.UNKNOWN || Condition.headingDeg(condition) >= 0;
    }
}
