package harborwatch.api.ingest;

import java.util.LinkedHashMap;

/**
 * The sensors that have only just come to this node. A sensor that gets no answer turns to another node, so what it brings first
 * has probably been sent before. A refusal would leave that in doubt, and it would be saved long after its first attempt. Thread-safe.
 */
final class Newcomers {
    private static final long NEW_FOR_MS = 300;
    /** Longer than a sensor is ever asked to wait. */
    private static final long FORGET_AFTER_MS = 35_000;

    private static final int MOST_SENSORS = 16_384;

    private static final class Stay {
        long firstMs;
        long lastMs = Long.MIN_VALUE / 2;
    }

    /** The one that was heard longest ago comes first. */
    private final LinkedHashMap<String, Stay> stays = new LinkedHashMap<>(16, 0.75f, true);

    /** Notes that a body begins with this sensor, and says whether that is new here. */
    synchronized boolean hear(String sensor, long nowMs) {
        Stay stay = stays.computeIfAbsent(sensor, _ -> new Stay());
        stay.firstMs = nowMs - stay.lastMs > FORGET_AFTER_MS ? nowMs : stay.firstMs;
        stay.lastMs = nowMs;
        if (stays.size() > MOST_SENSORS) {
            stays.pollFirstEntry();
        }
        return nowMs - stay.firstMs < NEW_FOR_MS;
    }
}
