package harborwatch.tracking.association;

import harborwatch.tracking.geometry.Earth;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Track;
import java.util.Arrays;

/** The recent plots in one tile that no shown track explained, in the order that they came. */
final class Strays {
    static final int MOST = 100;

    /** How far plots may be out of order. */
    private static final int DISORDER_MS = 2_000;
    /** For the plots' errors. */
    static final double REACH_MARGIN = 1.15;

    static final float REACH_ERRORS = 4;

    private static final int SAME_MOMENT_MS = 50;
    private static final double SAME_PLACE_ERRORS = 2;

    private static final int LAT = 0;
    private static final int LON = 1;
    private static final int TIME = 2;
    private static final int STRIDE = 3;

    private final Offset gap = new Offset();
    private int[] words = {};
    private Stray[] strays = {};
    private int size;
    /** The time of the last that came. */
    long lastMs;

    // These bound all that have come.
    private long firstMs = Long.MAX_VALUE;
    private int southE7 = Integer.MAX_VALUE;
    private int northE7 = Integer.MIN_VALUE;
    private int westE7 = Integer.MAX_VALUE;
    private int eastE7 = Integer.MIN_VALUE;

    /** Plots of one place and moment say no more of a course than one does, so only the first is kept. */
    void add(Report plot, Stray stray) {
        for (int other = size - 1; other >= 0 && Math.abs(ageMs(other, plot)) < SAME_MOMENT_MS; other--) {
            if (gap.between(latE7(other), lonE7(other), plot.position.latE7, plot.position.lonE7)
                            .length()
                    < SAME_PLACE_ERRORS * plot.errorM) {
                return;
            }
        }
        if (size == MOST) {
            remove(0, MOST / 4);
        } else if (size == strays.length) {
            strays = Arrays.copyOf(strays, Math.min(2 * size + 4, MOST));

            words = Arrays.copyOf(words, strays.length * STRIDE);
        }
        lastMs = plot.timeMs;
        firstMs = Math.min(firstMs, plot.timeMs);
        southE7 = Math.min(southE7, plot.position.latE7);
        northE7 = Math.max(northE7, plot.position.latE7);
        westE7 = Math.min(westE7, plot.position.lonE7);
        eastE7 = Math.max(eastE7, plot.position.lonE7);
        words[size * STRIDE + LAT] = plot.position.latE7;
        words[size * STRIDE + LON] = plot.position.lonE7;
        words[size * STRIDE + TIME] = (int) plot.timeMs;
        strays[size++] = stray;
    }

    /** Lists, newest first, those from which an aircraft may have reached a plot in time. Returns how many. */
    int select(Report plot, int horizonMs, double fastestMps, int[] chosen) {
        float reachPerMs = (float) (1e-3 * REACH_MARGIN * fastestMps);
        int latE7 = plot.position.latE7;
        int lonE7 = plot.position.lonE7;
        float eastScale = Earth.isFlatAround(latE7, lonE7) ? 0.9f * (float) Earth.metresPerLonE7(latE7) : 0;
        float northScale = (float) Earth.metresPerLatE7(latE7);
        float eastM = (Math.clamp(lonE7, westE7, eastE7) - lonE7) * eastScale;
        float northM = (Math.clamp(latE7, southE7, northE7) - latE7) * northScale;
        float furthestM = reachPerMs * Math.min(horizonMs, plot.timeMs - firstMs) + REACH_ERRORS * plot.errorM;
        // Such a long silence could also wrap the times, which are kept in 32 bits.
        if (eastM * eastM + northM * northM > furthestM * furthestM || plot.timeMs - lastMs > horizonMs + DISORDER_MS) {
            return 0;
        }
        int count = 0;
        for (int stray = size - 1; stray >= 0 && ageMs(stray, plot) <= horizonMs + DISORDER_MS; stray--) {
            int ageMs = ageMs(stray, plot);
            float east = (lonE7(stray) - lonE7) * eastScale;
            float north = (latE7(stray) - latE7) * northScale;
            float reach = reachPerMs * ageMs + REACH_ERRORS * plot.errorM;
            // No branch: each test leaves its answer in a sign bit.
            int isWithin = Float.floatToRawIntBits(east * east + north * north - reach * reach);
            chosen[count] = stray;
            count += (isWithin & -ageMs & (ageMs - horizonMs)) >>> 31;
        }
        return count;
    }

    /** Reads the tracks of some; see {@code Prefetch}. */
    int fetch(int[] chosen, int count) {
        int sum = 0;
        for (int i = 0; i < Math.min(count, Runs.MOST_COMPARED); i++) {
            Track track = strays[chosen[i]].track;
            sum += track == null ? 0 : track.fetchEstimate();
        }
        return sum;
    }

    int latE7(int stray) {
        return words[stray * STRIDE + LAT];
    }

    int lonE7(int stray) {
        return words[stray * STRIDE + LON];
    }

    int ageMs(int stray, Report plot) {
        return (int) plot.timeMs - words[stray * STRIDE + TIME];
    }

    Stray get(int stray) {
        return strays[stray];
    }

    void remove(int from, int to) {
        System.arraycopy(words, to * STRIDE, words, from * STRIDE, (size - to) * STRIDE);
        System.arraycopy(strays, to, strays, from, size - to);

        size -= to - from;
    }
}
