package harborwatch.node.gossip;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/** What time the newest reports say it is. It remembers them through any silence. */
final class ReportTimes {
    /** Reports that came this long before the newest no longer count. */
    static final long WINDOW_MS = 3_000;

    private static final int SAMPLES = 64;

    /**
     * The reports' time less the monotonic clock.
     *
     * @param atMs when the newest came, by that clock
     */
    record Reading(long offsetMs, long atMs) {}

    private final long[] offsetsMs = new long[SAMPLES];
    private final long[] atMs = new long[SAMPLES];
    private long count;

    void add(long reportTimeMs, long nowMs) {
        int slot = (int) (count++ % SAMPLES);
        offsetsMs[slot] = reportTimeMs - nowMs;
        atMs[slot] = nowMs;
    }

    /** The upper quartile, since reports are often late and seldom early. */
    Optional<Reading> reading() {
        if (count == 0) {
            return Optional.empty();
        }
        long newestMs = atMs[(int) ((count - 1) % SAMPLES)];
        long[] recent = IntStream.range(0, (int) Math.min(count, SAMPLES))
                .filter(slot -> newestMs - atMs[slot] <= WINDOW_MS)
                .mapToLong(slot -> offsetsMs[slot])
                .toArray();
        Arrays.sort(recent);
        return Optional.of(new Reading(recent[recent.length * 3 / 4], newestMs));
    }
}
