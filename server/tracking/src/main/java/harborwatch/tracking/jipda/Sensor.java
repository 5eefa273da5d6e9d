package harborwatch.tracking.jipda;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** What is learnt about one sensor as a whole. */
final class Sensor {
    /** A faster one is taken for a camera, whose cover moves and whose misses say nothing. */
    private static final float SLOWEST_CAMERA_MS = 1_500;

    final String name;
    final int number;
    final Long2ObjectOpenHashMap<Patch> patches = new Long2ObjectOpenHashMap<>();
    int rank = Store.NONE;

    /** The median time between two plots on a track. */
    float periodMs = 2_000;

    int intervals;
    int progressMs = Integer.MIN_VALUE / 2;
    int reviewedMs;
    /** How many looks it made in the last second, and in all. */
    float newLooks;

    float looks;
    float clockS;
    float clockInformation = 6;

    Sensor(String name, int number) {
        this.name = name;
        this.number = number;
    }

    boolean isRadar() {
        return intervals > 5 && periodMs > SLOWEST_CAMERA_MS;
    }

    void learnInterval(int intervalMs) {
        if (intervals > 30 && intervalMs > 1.5f * periodMs) {
            // After a silence every track has one long interval.
            return;
        }
        float step = Math.max(0.002f, 0.5f / (++intervals + 1));
        periodMs *= intervalMs > periodMs ? 1 + step : 1 - step;
    }

    /** Only the looks that came in time count, so a silence and its backlog charge no misses. */
    void review(int nowMs) {
        boolean flowing = nowMs - progressMs < 2_500 + periodMs && progressMs - reviewedMs < 2 * periodMs;
        newLooks = flowing && isRadar() ? (progressMs - reviewedMs) / periodMs : 0;
        looks += newLooks;
        reviewedMs = progressMs;
        clockInformation = Math.min(clockInformation, 3_000);
    }
}
