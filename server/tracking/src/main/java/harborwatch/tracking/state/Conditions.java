package harborwatch.tracking.state;

import harborwatch.model.Condition;
import harborwatch.model.NavStatus;

/** Keeps a track's status and heading: the newest that its object stated. {@link Distress} keeps its emergency. */
final class Conditions {
    private Conditions() {}

    static void hear(Track track, char condition, long timeMs) {
        if (timeMs >= track.conditionTimeMs && Condition.navStatus(condition) != NavStatus.DISTRESS_CANCELLED) {
            track.condition = Condition.with(condition, Condition.emergency(track.condition));
            track.conditionTimeMs = timeMs;
        }
    }

    static boolean statesAny(char condition) {
        return Condition.navStatus(condition) != NavStatus.UNKNOWN || Condition.headingDeg(condition) >= 0;
    }
}
