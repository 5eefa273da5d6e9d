package harborwatch.model;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets one sender's distress pass whatever refuses other reports for overload. The lane is bounded for each sensor, so false
 * distress from one cannot fill it. What does not fit is treated as any other fix. For one thread at a time.
 */
public final class DistressLane {
    /** A beacon sends eight reports a minute, and an aircraft two a second. */
    public static final int MOST_A_SECOND_FROM_A_SENSOR = 500;

    public static final int MOST_A_SECOND = 4 * MOST_A_SECOND_FROM_A_SENSOR;

    private final Map<String, Integer> passedBySensor = new HashMap<>();
    private int passed;
    private long second;

    public static boolean isDistress(Observations rows, int row) {
        return Condition.emergency(Condition.withBeacon(rows.condition[row], rows.identity[row])) != Emergency.NONE;
    }

    /** True if the row is distress and has been given room. */
    public boolean passes(Observations rows, int row, long nowMs) {
        if (!isDistress(rows, row) || !hasRoom(nowMs)) {
            return false;
        }
        boolean fits = passedBySensor.merge(rows.sensor[row], 1, Integer::sum) <= MOST_A_SECOND_FROM_A_SENSOR;
        passed += fits ? 1 : 0;
        return fits;
    }

    public boolean hasRoom(long nowMs) {
        if (nowMs / 1_000 != second) {
            second = nowMs / 1_000;
            passed = 0;
            passedBySensor.clear();
        }
        return passed < MOST_A_SECOND;
    }
}
