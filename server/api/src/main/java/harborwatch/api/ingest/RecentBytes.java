package harborwatch.api.ingest;

import java.util.stream.IntStream;

/** A count of bytes for each of some slots, which fades with time. */
final class RecentBytes {
    private final double[] bytes;
    private final long[] countedAt;
    private final double memoryMs;

    RecentBytes(int slots, double memoryMs) {
        bytes = new double[slots];
        countedAt = new long[slots];
        this.memoryMs = memoryMs;
    }

    void add(int slot, long more, long now) {
        bytes[slot] = of(slot, now) + (double) more;
        countedAt[slot] = now;
    }

    double of(int slot, long now) {
        return bytes[slot] == 0 ? 0 : bytes[slot] * Math.exp((countedAt[slot] - now) / memoryMs);
    }

    double[] all(long now) {
        return IntStream.range(0, bytes.length)
                .mapToDouble(slot -> of(slot, now))
                .toArray();
    }
}
