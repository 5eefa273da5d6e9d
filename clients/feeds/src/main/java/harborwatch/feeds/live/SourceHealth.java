package harborwatch.feeds.live;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How one of a feed's sources fares, over all its connections. Thread-safe. */
final class SourceHealth {
    private static final long LEAST_SILENCE_MS = 30_000;
    /** A ship at anchor reports every three minutes. */
    private static final long LEAST_WITHOUT_SHIPS_MS = 240_000;

    /** A radio that names a ship now and then is not missed for it. */
    private static final int STEADY_SHIPS = 20;

    private static final int DAMAGED_IN_A_ROW = 5;
    private static final int MOST_SENSORS = 50;

    private final String name;
    private final boolean needsConnection;
    private final LongSupplier elapsedMs;
    private final Set<String> sensors = new TreeSet<>();
    private final Rhythm bytes;

    private int connections;
    private long reports;
    private long shipsInARow;
    private long undecodable;
    private long damagedInARow;
    private long soundMs;
    private @Nullable Rhythm ships;

    /** @param needsConnection the feed connects to it, and so can tell that it is gone without waiting for a silence */
    SourceHealth(String name, boolean needsConnection, LongSupplier elapsedMs) {
        this.name = name;
        this.needsConnection = needsConnection;
        this.elapsedMs = elapsedMs;
        soundMs = elapsedMs.getAsLong();
        bytes = new Rhythm(LEAST_SILENCE_MS, soundMs);
    }

    synchronized void onConnections(int change) {
        connections += change;
    }

    synchronized void onBytes() {
        bytes.hear(elapsedMs.getAsLong());
    }

    /** A receiver whose aerial is broken may go on with its own position. */
    synchronized void onShips() {
        long nowMs = elapsedMs.getAsLong();
        if (ships == null || (shipsInARow < STEADY_SHIPS && ships.isSilent(nowMs))) {
            ships = new Rhythm(LEAST_WITHOUT_SHIPS_MS, nowMs);
            shipsInARow = 0;
        }
        ships.hear(nowMs);
        shipsInARow++;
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
        soundMs = bytes.heardMs();
    }

    synchronized void onUndecodable() {
        undecodable++;
        damagedInARow++;
    }

    /** An entry of {@code sources} in {@code POST /v1/feeds}. */
    synchronized Map<String, Object> state() {
        long nowMs = elapsedMs.getAsLong();
        boolean isSilent = bytes.isSilent(nowMs);
        Rhythm lacking = ships != null && shipsInARow >= STEADY_SHIPS && ships.isSilent(nowMs) ? ships : null;
        long heardMs = bytes.heardMs();
        var state = new HashMap<String, Object>(Map.of(
                "source", name,
                "reports", reports,
                "undecodable", undecodable,
                "silent_ms", nowMs - heardMs,
                "sensors", List.copyOf(sensors)));
        if (damagedInARow >= DAMAGED_IN_A_ROW && !isSilent) {
            state.putAll(Map.of("fault", "undecodable", "fault_ms", nowMs - soundMs));
        } else if (isSilent || isDisconnected()) {
            state.putAll(Map.of("fault", isDisconnected() ? "disconnected" : "silent", "fault_ms", nowMs - heardMs));
        } else if (lacking != null) {
            long silentMs = nowMs - lacking.heardMs();
            state.putAll(Map.of("fault", "silent", "fault_ms", silentMs, "silent_ms", silentMs));
        }
        return state;
    }

    private boolean isDisconnected() {
        return needsConnection && connections == 0;
    }
}
