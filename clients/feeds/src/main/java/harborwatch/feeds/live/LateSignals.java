package harborwatch.feeds.live;

import harborwatch.feeds.decode.Calls;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.DistressLane;
import harborwatch.model.Observations;
import java.util.LinkedHashMap;
import java.util.Map;

/** The cluster refuses an old report, but a call for help that was held up is still news. */
final class LateSignals {
    private LateSignals() {}

    /** For each craft whose last signal or cancellation is too old to save, one of this moment with an error to match. */
    static Observations renew(Observations rows, long nowMs) {
        Map<Long, Integer> lastSignals = new LinkedHashMap<>();
        for (int row = 0; row < rows.size(); row++) {
            if (DistressLane.isDistress(rows, row) || Condition.cancels(rows.condition[row])) {
                lastSignals.put(rows.identity[row], row);
            }
        }
        var renewed = new Observations(0);
        for (int row : lastSignals.values()) {
            long ageMs = nowMs - rows.time[row];
            if (ageMs > Units.MAX_DELAY_MS && ageMs < Calls.LIFE_MS) {
                int copy = renewed.add(rows.sensor[row], 0, nowMs, rows.latE7[row], rows.lonE7[row]);
                renewed.kind[copy] = rows.kind[row];
                renewed.identity[copy] = rows.identity[row];
                renewed.identityText[copy] = rows.identityText[row];
                renewed.condition[copy] = rows.condition[row];
                renewed.errM[copy] = Sighting.of(rows, row).errorAt(nowMs);
            }
        }
        return renewed;
    }
}
