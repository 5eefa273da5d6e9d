package harborwatch.tracking.sensor;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Tiling;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * How thickly one sensor's strays lie, over areas as wide as a flight's gate. A {@link Patch} is too small to tell a few
 * strays from none, and the gate of a flight under a slow radar would hold one by chance at a patch's least density.
 * With few scans counted, it errs on the thick side.
 */
public final class StrayField {
    private static final Tiling TILING = new Tiling(20);
    private static final double AREA_M2 = Numbers.square(TILING.sideM());
    private static final double MEMORY_MS = 90_000;
    private static final int MOST_TILES = 1_024;
    private static final double FADED = 0.3;
    /** An object gives this many strays before they are seen to be its run. */
    private static final double OWN_STRAYS = 4;

    private static final double OWN_SHARE = 0.25;
    /** Where none has been seen, this many are allowed for. */
    private static final double UNSEEN_STRAYS = 0.2;

    private static final double THICK_PER_M2 = 2.5e-7;
    private static final double SLOWEST_SCAN_MS = 12_000;
    private static final double SHORTEST_SILENCE_MS = 2_500;

    private final Sensor sensor;
    private final Long2ObjectOpenHashMap<Count> byTile = new Long2ObjectOpenHashMap<>(2);
    /** For how long the sensor's scans have been counted. */
    private long scannedMs;

    private static final class Count {
        double strays;
        long asOfMs;
    }

    StrayField(Sensor sensor) {
        this.sensor = sensor;
    }

    /** Call it for a plot that fits no track. */
    public void count(Report plot) {
        if (byTile.size() >= MOST_TILES) {
            forget();
        }
        Count count = byTile.computeIfAbsent(tileOf(plot), (long _) -> new Count());
        count.strays = recent(count) + 1;
        count.asOfMs = scannedMs;
    }

    /** In one scan, around a plot, less those that the plot's own object may have given. */
    double perM2(Report plot) {
        Count count = byTile.get(tileOf(plot));
        double strays = count == null ? 0 : recent(count);
        double countedMs = MEMORY_MS * (1 - fading(0));

        double perM2 = (Math.max(strays - OWN_STRAYS, OWN_SHARE * strays) + UNSEEN_STRAYS)
                / (Math.max(1, countedMs / periodMs()) * AREA_M2);
        // This long remembers ships' first plots. A patch counts only the strays that came to nothing, if they are
        // thick.
        return plot.isCoarse() ? perM2 : Math.min(perM2, Math.max(THICK_PER_M2, Numbers.roughExp(-plot.clutterCost())));
    }

    void advance(long elapsedMs) {
        scannedMs += (long) Math.min((double) elapsedMs, Math.max(SHORTEST_SILENCE_MS, periodMs()));
    }

    void forget() {
        byTile.clear();
        scannedMs = 0;
    }

    void write(ByteWriter out) {
        byTile.values().removeIf(count -> recent(count) < FADED);
        out.putVarint(scannedMs).putVarint(byTile.size());
        byTile.long2ObjectEntrySet()
                .forEach(entry -> out.putLong(entry.getLongKey()).putFloat((float) recent(entry.getValue())));
    }

    void read(ByteReader in) {
        scannedMs = in.getVarint();
        for (int left = in.getCount(); left > 0; left--) {
            Count count = byTile.computeIfAbsent(in.getLong(), (long _) -> new Count());
            count.strays = in.getFloat();
            count.asOfMs = scannedMs;
        }
    }

    /** Its sensor's, or the longest that it may be. */
    public double periodMs() {
        return sensor.rhythm.isCurrent() ? sensor.rhythm.periodMs() : SLOWEST_SCAN_MS;
    }

    private double recent(Count count) {
        return count.strays * fading(count.asOfMs);
    }

    private double fading(long thenMs) {
        return Math.exp((thenMs - scannedMs) / MEMORY_MS);
    }

    private static long tileOf(Report plot) {
        return TILING.tileAt(plot.position.latE7, plot.position.lonE7);
    }
}
