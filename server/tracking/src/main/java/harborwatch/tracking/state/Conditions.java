package harborwatch.tracking.state;

import harborwatch.model.Condition;
import harborwatch.model.Emergency;

/** Keeps a track's {@link Condition}: the newest that its object stated. */
final class Conditions {
    /** Not every sensor that names an object passes on its distress, so one report without it ends nothing. */
    private static final long EMERGENCY_HOLD_MS = 15_000;

    private Conditions() {}

    static void hear(Track track, char condition, long identity, long timeMs) {
        char stated = Condition.withBeacon(condition, identity);
        boolean signals = Condition.emergency(stated) != Emergency.NONE;
        if (timeMs >= track.conditionTimeMs) {
            boolean holds = !signals && track.isInDistress() && timeMs - track.conditionTimeMs < EMERGENCY_HOLD_MS;
            if (!holds) {
                track.condition = stated;
                track.conditionTimeMs = timeMs;
            }
        } else if (signals && track.conditionTimeMs - timeMs < EMERGENCY_HOLD_MS) {
            track.condition = Condition.with(track.condition, Condition.emergency(stated));
        }
    }
}
