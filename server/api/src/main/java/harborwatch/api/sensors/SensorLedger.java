package harborwatch.api.sensors;

import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The sensors that have sent to this node in the last hour, up to a limit. Thread-safe. */
public final class SensorLedger {
    private static final long FORGET_AFTER_MS = Duration.ofHours(1).toMillis();
    private static final long SWEEP_INTERVAL_MS = 10_000;

    private final int limit;
    private final InstantSource clock;
    private final Map<String, SensorTally> tallies = new ConcurrentHashMap<>();
    private volatile long sweptAt;

    public SensorLedger(int limit, InstantSource clock) {
        this.limit = limit;
        this.clock = clock;
    }

    public int limit() {
        return limit;
    }

    /** Counts the rows {@code [from, to)}, all of one sensor. False if it is new and there is no room for it. */
    public boolean hear(Observations batch, int from, int to) {
        long now = clock.millis();
        SensorTally tally = tally(batch.sensor[from], limit, now);
        if (tally == null) {
            return false;
        }
        double latenessMs = 0;
        for (int row = from; row < to; row++) {
            // One report with a wild time would otherwise swamp the mean for minutes.
            latenessMs += Math.clamp(now - batch.time[row], -Verdict.REPEAT_WINDOW_MS, Verdict.REPEAT_WINDOW_MS);
        }
        tally.onReports(to - from, latenessMs, now);
        return true;
    }

    public void onRefused(String sensor, int reports, Verdict reason, String detail) {
        if (sensor.isEmpty() || sensor.length() > ObservationRules.MAX_TEXT_LENGTH) {
            return;
        }
        long now = clock.millis();
        // Any token can put any name on a refused line, so those names must not crowd real sensors out.
        SensorTally tally = tally(sensor, limit / 10, now);
        if (tally != null) {
            tally.onRefused(reports, reason, detail, now);
        }
    }

    long now() {
        return clock.millis();
    }

    void write(ByteWriter out) {
        sweep(clock.millis());
        Map<String, SensorTally> current = Map.copyOf(tallies);
        out.putVarint(current.size());
        current.forEach((sensor, tally) -> tally.write(out.putString(sensor)));
    }

    private @Nullable SensorTally tally(String sensor, int room, long now) {
        SensorTally known = tallies.get(sensor);
        if (known != null) {
            return known;
        }
        sweep(now);
        return tallies.size() < room ? tallies.computeIfAbsent(sensor, name -> new SensorTally()) : null;
    }

    private void sweep(long now) {
        if (Math.abs(now - sweptAt) > SWEEP_INTERVAL_MS) {
            sweptAt = now;
            tallies.values().removeIf(tally -> now - tally.lastActive() > FORGET_AFTER_MS);
        }
    }
}
