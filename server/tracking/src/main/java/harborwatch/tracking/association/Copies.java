package harborwatch.tracking.association;

import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.sensor.Report;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Remembers which track each recent plot went to, so that a copy of it is known. A sensor's plots can come by two paths,
 * under different numbers, and two plots in one scan would pass for two objects.
 */
final class Copies {
    static final long NO_COPY = -1;
    /** The first reception is of the scan in hand. */
    static final long UNDECIDED = 0;

    /** As late as a report can be. Under load the count ends a generation sooner. */
    private static final long GENERATION_MS = 30_000;

    private static final int GENERATION_PLOTS = 190_000;

    private final AwakeClock clock;
    private Receptions newer = new Receptions();
    private Receptions older = new Receptions();
    private long turnedAwakeMs;
    private long olderUntilMs = Long.MIN_VALUE;
    private long newerUntilMs = Long.MIN_VALUE;

    /** The entry of the next plot to be settled, since they come in the order in which they were heard. */
    private int unsettled;

    /** Only keeps the compiler from dropping the early reads. */
    int checksum;

    Copies(AwakeClock clock) {
        this.clock = clock;
    }

    /** Call it before the plots of a scan are heard. */
    void open(List<Report> plots) {
        age();
        unsettled = newer.size();
        int sum = 0;
        for (int i = 0; i < plots.size(); i++) {
            sum += newer.fetch(keyOf(plots.get(i)));
        }
        checksum += sum;
    }

    private void age() {
        if (newer.size() >= GENERATION_PLOTS || clock.awakeMs() - turnedAwakeMs > GENERATION_MS) {
            Receptions spare = older;
            older = newer;
            newer = spare;
            newer.clear();
            olderUntilMs = newerUntilMs;
            newerUntilMs = Long.MIN_VALUE;
            turnedAwakeMs = clock.awakeMs();
        }
    }

    /** Notes a plot. Returns the id of the track that took its first reception, if it is a copy. */
    long hear(Report plot) {
        long key = keyOf(plot);
        newerUntilMs = Math.max(newerUntilMs, plot.sensorTimeMs);
        int entry = plot.sensorTimeMs <= olderUntilMs ? older.find(key) : Receptions.ABSENT;
        if (entry != Receptions.ABSENT) {
            return older.id(entry);
        }
        entry = newer.find(key);
        if (entry != Receptions.ABSENT) {
            return newer.id(entry);
        }
        newer.add(key, UNDECIDED);
        return NO_COPY;
    }

    /** Call it once a first reception has gone to its track. */
    void settle(Report plot) {
        long key = keyOf(plot);
        int entry = unsettled < newer.size() && newer.hash(unsettled) == key ? unsettled++ : newer.find(key);
        if (entry == Receptions.ABSENT) {
            newer.add(key, plot.takerId);
        } else {
            newer.setId(entry, plot.takerId);
        }
    }

    private static long keyOf(Report plot) {
        return HashCommon.mix(
                HashCommon.mix(plot.sensorTimeMs) ^ ((long) plot.sensor.key << Integer.SIZE) + plot.fingerprint);
    }
}
