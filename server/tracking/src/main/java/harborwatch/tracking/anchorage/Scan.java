package harborwatch.tracking.anchorage;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.Sensor;
import java.util.Arrays;

/** The plots of one radar's pass over a {@link CrowdedArea}, kept so that they can be weighed again and again. */
final class Scan {
    private static final int X = 0;
    private static final int Y = 1;
    private static final int XX = 2;
    private static final int XY = 3;
    private static final int YY = 4;
    private static final int PASSING = 5;
    private static final int STRIDE = 6;

    final Sensor radar;
    final long openedAwakeMs;
    long firstMs;
    long lastMs;
    int size;
    long grownAwakeMs;
    boolean wasWeighed;

    private float[] plots = new float[32 * STRIDE];

    Scan(Sensor radar, long timeMs, long awakeMs) {
        this.radar = radar;
        openedAwakeMs = awakeMs;
        firstMs = lastMs = timeMs;
    }

    /** Goes by time alone, since many radars number no scans. */
    boolean takes(Report plot) {
        if (plot.sensor != radar) {
            return false;
        }
        double periodMs = radar.rhythm.periodMs();
        long spanMs = Math.max(lastMs, plot.timeMs) - Math.min(firstMs, plot.timeMs);
        return spanMs - (lastMs - firstMs) < periodMs / 8 && spanMs < 0.8 * periodMs;
    }

    /** A passing plot is one that a ship under way, or a neighbour's track, has taken. */
    void add(Report plot, Offset place, boolean passing) {
        int at = size++ * STRIDE;
        if (at == plots.length) {
            plots = Arrays.copyOf(plots, 2 * at);
        }
        plots[at + X] = (float) place.east;
        plots[at + Y] = (float) place.north;
        plots[at + XX] = (float) plot.error.ee;
        plots[at + XY] = (float) plot.error.en;
        plots[at + YY] = (float) plot.error.nn;
        plots[at + PASSING] = passing ? 1 : 0;
        firstMs = Math.min(firstMs, plot.timeMs);
        lastMs = Math.max(lastMs, plot.timeMs);
    }

    Measurement plot(int index, Measurement into) {
        int at = index * STRIDE;
        return into.at(plots[at + X], plots[at + Y]).spread(plots[at + XX], plots[at + XY], plots[at + YY]);
    }

    boolean isPassing(int index) {
        return plots[index * STRIDE + PASSING] > 0;
    }
}
