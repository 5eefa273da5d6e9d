package harborwatch.stream.admission;

import harborwatch.model.OverloadedAreas;
import harborwatch.stream.shard.ShardReport.Load;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Measures a worker's load in windows of about a second, with a sample of where it falls. */
public final class LoadMeter {
    private static final long WINDOW_MS = 1_000;
    private static final int MAX_SAMPLES = 512;

    private final LongArrayList samples = new LongArrayList();
    private long windowStartMs;
    private long steppedAtMs;
    private long offered;
    private long sampleEvery = 1;
    private double busyMs;
    private long lagMs;
    private Load last = new Load(0, 0, 0, false, new long[0], OverloadedAreas.NONE);

    public LoadMeter(long nowMs) {
        windowStartMs = nowMs;
    }

    void noteOffered(long leaf) {
        if ((offered++ & (sampleEvery - 1)) == 0) {
            samples.add(leaf);
            if (samples.size() == MAX_SAMPLES) {
                dropEveryOtherSample();
            }
        }
    }

    public void noteLag(long waitedMs) {
        lagMs = Math.max(lagMs, waitedMs);
    }

    /** A worker that is {@code refusing} has no time to offer, though it may idle while it seeks its limit. */
    public void noteStep(double tookMs, boolean refusing, long nowMs) {
        busyMs += refusing ? Math.max(tookMs, (double) (nowMs - steppedAtMs)) : tookMs;
        steppedAtMs = nowMs;
        long elapsedMs = nowMs - windowStartMs;
        if (elapsedMs >= WINDOW_MS) {
            float rate = offered * 1000f / elapsedMs;
            last = new Load(
                    rate,
                    (float) (busyMs / elapsedMs),
                    (int) lagMs,
                    false,
                    samples.toLongArray(),
                    OverloadedAreas.NONE);
            samples.clear();
            windowStartMs = nowMs;
            offered = 0;
            sampleEvery = 1;
            busyMs = 0;
            lagMs = 0;
        }
    }

    public double busyFraction() {
        return last.busyFraction();
    }

    public Load load(boolean movingCell, OverloadedAreas overloaded) {
        return new Load(
                last.observationsPerSecond(),
                last.busyFraction(),
                last.lagMs(),
                movingCell,
                last.sampledLeaves(),
                overloaded);
    }

    private void dropEveryOtherSample() {
        for (int i = 0; i < MAX_SAMPLES / 2; i++) {
            samples.set(i, samples.getLong(2 * i));
        }
        samples.size(MAX_SAMPLES / 2);
        sampleEvery *= 2;
    }
}
