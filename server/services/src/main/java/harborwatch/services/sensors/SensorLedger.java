package harborwatch.services.sensors;

import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationRules;
import harborwatch.model.Observations;
import harborwatch.model.UntrackedReport;
import harborwatch.model.Verdict;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The sensors that have sent to this node in the last hour. Past its limit it forgets those that had the fewest reports
 * saved, so no flood of names can lock a sensor out or hide one that works. Thread-safe.
 */
public final class SensorLedger {
    private static final long FORGET_AFTER_MS = Duration.ofHours(1).toMillis();
    private static final long SWEEP_INTERVAL_MS = 10_000;

    private final int limit;
    private final InstantSource clock;
    private final Map<String, SensorTally> tallies = new ConcurrentHashMap<>();
    private volatile long sweptAt;
    private volatile long lacksSomeUntil;
    private volatile Set<String> muted = Set.of();

    public SensorLedger(int limit, InstantSource clock) {
        this.limit = limit;
        this.clock = clock;
    }

    /** Counts the rows {@code [from, to)}, all of one sensor. */
    public void hear(Observations batch, int from, int to) {
        boolean areBearings = UntrackedReport.isBearing(batch, from);
        long now = clock.millis();
        double latenessMs = 0;
        for (int row = from; row < to; row++) {
            // One report with a wild time would otherwise swamp the mean for minutes.
            latenessMs += Math.clamp(now - batch.time[row], -Verdict.REPEAT_WINDOW_MS, Verdict.REPEAT_WINDOW_MS);
        }
        tally(batch.sensor[from], now).onReports(to - from, latenessMs, areBearings, now);
    }

    public void onRefused(String sensor, int reports, Verdict reason, String detail) {
        if (sensor.isEmpty() || sensor.length() > ObservationRules.MAX_TEXT_LENGTH) {
            return;
        }
        long now = clock.millis();
        tally(sensor, now).onRefused(reports, reason, detail, now);
    }

    /** Keeps another node's news, which would else be lost with that node. */
    public void onHeardElsewhere(String sensor, long time) {
        long now = clock.millis();
        if (now - time < FORGET_AFTER_MS) {
            tally(sensor, now).onHeardBefore(Math.min(time, now));
        }
    }

    /** Whether it has had no room for some sensors of the last hour. */
    public boolean lacksSome() {
        return clock.millis() < lacksSomeUntil;
    }

    public boolean isMuted(String sensor) {
        return muted.contains(sensor);
    }

    public void mute(Set<String> sensors) {
        muted = sensors;
    }

    public long now() {
        return clock.millis();
    }

    public void write(ByteWriter out) {
        sweep(clock.millis());
        Map<String, SensorTally> current = new HashMap<>(tallies);
        out.putVarint(current.size());
        current.forEach((sensor, tally) -> tally.write(out.putString(sensor)));
    }

    private SensorTally tally(String sensor, long now) {
        SensorTally known = tallies.get(sensor);
        if (known != null) {
            return known;
        }
        sweep(now);
        makeRoom();
        return tallies.computeIfAbsent(sensor, name -> new SensorTally());
    }

    /** Forgets a quarter at once, so that the sorting is rare. */
    private synchronized void makeRoom() {
        if (tallies.size() >= limit) {
            lacksSomeUntil = clock.millis() + FORGET_AFTER_MS;
            tallies.entrySet().stream()
                    .map(entry -> Map.entry(entry.getKey(), entry.getValue().notRefused()))
                    .sorted(Map.Entry.comparingByValue())
                    .limit(Math.ceilDiv(limit, 4))
                    .forEach(least -> tallies.remove(least.getKey()));
        }
    }

    private void sweep(long now) {
        if (Math.abs(now - sweptAt) > SWEEP_INTERVAL_MS) {
            sweptAt = now;
            tallies.values().removeIf(tally -> now - tally.lastActive() > FORGET_AFTER_MS);
        }
    }
}
