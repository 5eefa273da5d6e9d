package harborwatch.feeds.live;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/** How one of a feed's sources fares, over all its connections. Thread-safe. */
final class SourceHealth {
    private static final long LEAST_SILENCE_MS = 30_000;
    private static final int USUAL_GAPS = 3;
    /** A long gap counts for half as much after this much more time. */
    private static final double HALF_LIFE_MS = 6 * 3_600_000;

    private static final int DAMAGED_IN_A_ROW = 5;
    private static final int MOST_SENSORS = 50;

    private final String name;
    private final boolean needsConnection;
    private final LongSupplier elapsedMs;
    private final Set<String> sensors = new TreeSet<>();

    private int connections;
    private long reports;
    private long undecodable;
    private long damagedInARow;
    private long heardMs;
    private long soundMs;
    private double usualGapMs;

    /** @param needsConnection the feed connects to it, and so can tell that it is gone without waiting for a silence */
    SourceHealth(String name, boolean needsConnection, LongSupplier elapsedMs) {
        this.name = name;
        this.needsConnection = needsConnection;
        this.elapsedMs = elapsedMs;
        heardMs = soundMs = elapsedMs.getAsLong();
    }

    synchronized void onConnections(int change) {
        connections += change;
    }

    synchronized void onBytes() {
        long gapMs = elapsedMs.getAsLong() - heardMs;
        heardMs += gapMs;
        if (gapMs > 0) {
            // An outage is no habit, so one gap teaches no more than was already allowed.
            usualGapMs = Math.max(
                    usualGapMs * Math.pow(0.5, gapMs / HALF_LIFE_MS), Math.min((double) gapMs, allowedSilenceMs()));
        }
    }

    synchronized void onReports(int count, String sensor) {
        reports += count;
        if (sensors.size() < MOST_SENSORS) {
            sensors.add(sensor);
        }
        onSoundMessage();
    }

    synchronized void onSoundMessage() {
        damagedInARow = 0;
        soundMs = heardMs;
    }

    synchronized void onUndecodable() {
        undecodable++;
        damagedInARow++;
    }

    /** An entry of {@code sources} in {@code POST /v1/feeds}. */
    synchronized Map<String, Object> state() {
        long nowMs = elapsedMs.getAsLong();
        var state = new HashMap<String, Object>(Map.of(
                "source", name,
                "reports", reports,
                "undecodable", undecodable,
                "silent_ms", nowMs - heardMs,
                "sensors", List.copyOf(sensors)));
        boolean isSilent = nowMs - heardMs > allowedSilenceMs();
        if (damagedInARow >= DAMAGED_IN_A_ROW && !isSilent) {
            state.putAll(Map.of("fault", "undecodable", "fault_ms", nowMs - soundMs));
        } else if (isSilent || isDisconnected()) {
            state.putAll(Map.of("fault", isDisconnected() ? "disconnected" : "silent", "fault_ms", nowMs - heardMs));
        }
        return state;
    }

    private boolean isDisconnected() {
        return needsConnection && connections == 0;
    }

    private double allowedSilenceMs() {
        return Math.max(LEAST_SILENCE_MS, USUAL_GAPS * usualGapMs);
    }
}
