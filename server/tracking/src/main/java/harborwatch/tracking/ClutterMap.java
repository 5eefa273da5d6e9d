package harborwatch.tracking;

/**
 * Heavy clutter, such as rain, in one {@link Patch}. A patch's usual estimate counts tracks that came to nothing, but in
 * rain any track finds plots, so few do. Here the sign is that scan after scan, most plots go to no live track. A new
 * crowd of ships looks like that only for the three or four scans that it takes to confirm them.
 */
final class ClutterMap {
    private static final Tiling CELLS = new Tiling(16);
    private static final double CELL_M2 = Numbers.square(CELLS.sideM());
    /** A patch touches at most five by five cells, so their low bits tell them apart. */
    private static final int SIDE = 8;

    private static final int CELLS_IN_PATCH = 16;
    private static final double SHORTEST_SCAN_MS = 2_000;
    private static final int LEAST_PLOTS = 10;
    private static final int SCANS_TO_BELIEVE = 5;
    /** Where ships were being tracked, a crowd does not appear at once, so two scans are enough. */
    private static final double LEAST_USUAL = 2;

    private static final double SURGE = 4;
    private static final double GAIN = 0.4;
    private static final double LEAST_PLOTS_IN_CELL = 0.5;
    private static final double DENSE_PER_M2 = 2e-5;
    private static final long REVOKING_MS = 3_000;
    private static final float[] NO_CELLS = {};

    private long scanStartMs;
    private int plots;
    private int unexplained;
    private int scansInARow;
    /** The plots of live tracks in a scan, before the onset. */
    private float usualOfLive;

    private boolean hasSurged;
    private long onsetMs;
    private long believedMs;
    /** For each cell, the running mean of its unexplained plots in a look. */
    private float[] cells = NO_CELLS;

    /** What the means would be if each look had one plot, since they start from nothing. */
    private double weight;

    private double densestPerM2;

    /** Call it for each plot, before it is associated. */
    void advance(Report plot) {
        if (plot.timeMs - scanStartMs > 0.95 * scanMs(plot)) {
            closeScan(plot.timeMs);
        }
    }

    void count(Report plot, boolean isOfLiveTrack) {
        if (plot.timeMs < scanStartMs) {
            return;
        }
        plots++;
        if (!isOfLiveTrack) {
            unexplained++;
            hasSurged |= usualOfLive >= LEAST_USUAL && unexplained > LEAST_PLOTS + SURGE * usualOfLive;
            if (cells.length > 0) {
                cells[cellOf(plot.position)] += (float) (GAIN * plot.sensor.rhythm.periodMs() / scanMs(plot));
            }
        }
    }

    /** False plots in one look, or zero where there is no heavy clutter. A cell may be only partly in the rain. */
    double perM2(Position at) {
        return scansInARow >= SCANS_TO_BELIEVE && cells[cellOf(at)] > LEAST_PLOTS_IN_CELL * weight ? densestPerM2 : 0;
    }

    /** As {@link #perM2}, but from the first plots on. It protects the tracks that were there before. */
    double suspectedPerM2(Position at) {
        return scansInARow < SCANS_TO_BELIEVE && hasSurged
                ? Math.max(densestPerM2, unexplained / (CELLS_IN_PATCH * CELL_M2))
                : perM2(at);
    }

    /** True where a false plot is likely to lie in a ship's gate. */
    boolean isDenseAt(Position at) {
        return suspectedPerM2(at) > DENSE_PER_M2;
    }

    /** True, just after the clutter was recognised, for a track that may have been confirmed by it. */
    boolean discredits(Track track, long nowMs) {
        return scansInARow >= SCANS_TO_BELIEVE && nowMs - believedMs < REVOKING_MS && isSuspect(track);
    }

    boolean isSuspected() {
        return hasSurged || scansInARow >= SCANS_TO_BELIEVE;
    }

    /** True for a track that began no earlier than the clutter. */
    boolean isSuspect(Track track) {
        return track.birthMs >= (scansInARow > 0 ? onsetMs : scanStartMs) && !track.hasIdentity();
    }

    private void closeScan(long timeMs) {
        if (unexplained >= LEAST_PLOTS && 2 * unexplained > plots) {
            if (scansInARow == 0) {
                onsetMs = scanStartMs;
                cells = new float[SIDE * SIDE];
            }
            weight = scansInARow == 0 ? 0 : GAIN + (1 - GAIN) * weight;
            scansInARow = hasSurged && scansInARow > 0 ? Math.max(scansInARow + 1, SCANS_TO_BELIEVE) : scansInARow + 1;
            believedMs = scansInARow == SCANS_TO_BELIEVE ? timeMs : believedMs;
            densestPerM2 = 0;
            for (int cell = 0; cell < cells.length && weight > 0; cell++) {
                densestPerM2 = Math.max(densestPerM2, cells[cell] / (CELL_M2 * weight));
                cells[cell] *= (float) (1 - GAIN);
            }
        } else {
            scansInARow = 0;
            cells = NO_CELLS;
            hasSurged = false;
            densestPerM2 = 0;
            usualOfLive += (float) (GAIN * (plots - unexplained - usualOfLive));
        }
        scanStartMs = timeMs;
        plots = 0;
        unexplained = 0;
    }

    private static double scanMs(Report plot) {
        return Math.max(plot.sensor.rhythm.periodMs(), SHORTEST_SCAN_MS);
    }

    private static int cellOf(Position at) {
        long cell = CELLS.tileAt(at.latE7, at.lonE7);
        return Math.floorMod(cell >> 32, SIDE) * SIDE + Math.floorMod((int) cell, SIDE);
    }
}
