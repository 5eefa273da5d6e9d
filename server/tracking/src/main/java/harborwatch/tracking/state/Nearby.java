package harborwatch.tracking.state;

import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tracks that the {@link Snapshots} have near each of a batch of plots, and how each plot lies from them. Reused. */
public final class Nearby {
    static final int SLOT = 0;
    static final int EAST = 1;
    static final int NORTH = 2;
    static final int VARIANCE = 3;
    static final int PLOT = 4;
    static final int WORDS = 5;

    /** For one plot. */
    static final int MOST_RUNS = 12;

    static final int MOST_FOUND = 16;

    static final float MOST_SQUARED = 20;

    /** See {@code Prefetch}. */
    int checksum;

    final int[] found = new int[WORDS * (MOST_FOUND * TrackIndex.SEARCHES_AT_ONCE + Snapshot.MOST_READ + 1)];
    final int[] inBox = new int[Snapshot.MOST_READ + 1];
    int end;

    private final Tracks tracks;
    private final int[] runs = new int[2 * MOST_RUNS * TrackIndex.SEARCHES_AT_ONCE];
    private final int[] firstRun = new int[TrackIndex.SEARCHES_AT_ONCE + 1];
    private final int[] firstFound = new int[TrackIndex.SEARCHES_AT_ONCE + 1];
    private final int[] numbers = new int[TrackIndex.SEARCHES_AT_ONCE];
    private final boolean[] isRunBack = new boolean[TrackIndex.SEARCHES_AT_ONCE];
    private final IntArrayList slots = new IntArrayList();
    private int runsEnd;

    public Nearby(Tracks tracks) {
        this.tracks = tracks;
    }

    /** For up to {@link TrackIndex#SEARCHES_AT_ONCE} plots in order of time. It finds nothing for one that is not plain. */
    public void find(List<Report> plots, int from, int to) {
        end = runsEnd = 0;
        for (int first = 0, next; first < to - from; first = next) {
            Snapshot snapshot = tracks.snapshots.around(plots.get(from + first).timeMs);
            for (next = first; next < to - from; next++) {
                Report plot = plots.get(from + next);
                if (next > first && plot.timeMs - plots.get(from + first).timeMs > Snapshots.SERVES_MS) {
                    break;
                }
                if (snapshot != null && plot.isPlain()) {
                    snapshot.aim(plot, this);
                    numbers[next] = snapshot.number;
                    isRunBack[next] = snapshot.isRunBackTo(plot);
                }
                firstRun[next + 1] = runsEnd;
            }
            checksum += snapshot == null ? 0 : snapshot.fetch(runs, firstRun[first], runsEnd);
            for (int i = first; i < next; i++) {
                if (snapshot != null && !snapshot.isFlownOver(plots.get(from + i))) {
                    snapshot.select(plots.get(from + i), i, runs, firstRun[i], firstRun[i + 1], this);
                }
                firstFound[i + 1] = end / WORDS;
            }
        }
        slots.size(end / WORDS);
        for (int entry = 0; entry < slots.size(); entry++) {
            slots.elements()[entry] = found[WORDS * entry + SLOT] & ~Snapshot.ORDINARY;
        }
    }

    /** Of all entries. */
    public IntArrayList slots() {
        return slots;
    }

    /** A plot's entries end where the next one's begin. */
    public int firstEntry(int plot) {
        return firstFound[plot];
    }

    /** Counted from the batch's first. */
    public int plot(int entry) {
        return found[WORDS * entry + PLOT];
    }

    /** Null if it has ended since. */
    public @Nullable Track track(int plot, int entry) {
        Track track = tracks.at(found[WORDS * entry + SLOT] & ~Snapshot.ORDINARY);
        return track != null && track.snapshotsBefore < numbers[plot] ? track : null;
    }

    /** True if a plot is older than all snapshots, so that its entries are where their courses came from. */
    public boolean wereRunBack(int plot) {
        return isRunBack[plot];
    }

    /** True if it was then a live ship or boat in no trouble, and well placed. */
    public boolean wasOrdinary(int entry) {
        return (found[WORDS * entry + SLOT] & Snapshot.ORDINARY) != 0;
    }

    /** The plot, less where the track was expected. */
    public float eastM(int entry) {
        return Float.intBitsToFloat(found[WORDS * entry + EAST]);
    }

    public float northM(int entry) {
        return Float.intBitsToFloat(found[WORDS * entry + NORTH]);
    }

    /** Of that expectation, along each axis. */
    public float variance(int entry) {
        return Float.intBitsToFloat(found[WORDS * entry + VARIANCE]);
    }

    void addRun(int firstBucket, int endBucket) {
        runs[runsEnd++] = firstBucket;
        runs[runsEnd++] = endBucket;
    }
}
