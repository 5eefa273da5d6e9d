package harborwatch.tracking.sensor;

import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Tiling;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Where one sensor has heavy clutter, and how thick it is, in cells of about 730 m. Usually it is empty. */
public final class ClutterMap {
    private static final Tiling CELLS = new Tiling(16);
    private static final double CELL_M2 = Numbers.square(CELLS.sideM());
    /** A cell at the rim is only partly in the rain, so a place is judged by the densest cell this near. */
    private static final double MARGIN_M = 400;

    private static final double SHORTEST_SCAN_MS = 2_000;
    private static final double GAIN = 0.3;
    private static final long MEMORY_MS = 30_000;
    private static final long ALARM_SPREADS_MS = 8_000;
    private static final int MOST_CELLS = 4_096;

    private final Long2ObjectOpenHashMap<Cell> cells = new Long2ObjectOpenHashMap<>(0);
    private final LongArrayList near = new LongArrayList(0);
    private long suspectedMs = Long.MIN_VALUE;
    private long believedMs = Long.MIN_VALUE;
    private long revokesUntilMs;
    private long sweptMs;
    private boolean isInherited;

    /** The unexplained plots in one cell. */
    public static final class Cell {
        public final ClutterAlarm alarm;
        private long scanStartMs;
        private double inThisScan;
        private double mean;

        Cell(ClutterAlarm alarm) {
            this.alarm = alarm;
        }

        /** False plots in one scan. */
        double perM2() {
            return Math.max(mean, inThisScan) / CELL_M2;
        }
    }

    /** Call it for each timely plot, once it has been assigned. */
    public void count(Report plot, boolean isOfLiveTrack) {
        double periodMs = plot.sensor.rhythm.periodMs();
        double scanMs = 0.95 * Math.max(periodMs, SHORTEST_SCAN_MS);
        ClutterAlarm alarm = plot.patch.clutterAlarm;
        if (isInherited) {
            isInherited = false;
            suspectedMs = believedMs = plot.timeMs;
        }
        alarm.count(plot.timeMs, scanMs, isOfLiveTrack, levelAt(plot.timeMs));
        suspectedMs = alarm.isSuspected() ? plot.timeMs : suspectedMs;
        believedMs = alarm.isBelieved() ? plot.timeMs : believedMs;
        revokesUntilMs = Math.max(revokesUntilMs, alarm.revokesUntilMs());
        if (isOfLiveTrack || !alarm.isAlert() || cells.size() >= MOST_CELLS) {
            return;
        }
        Cell cell = cells.computeIfAbsent(CELLS.tileAt(plot.position.latE7, plot.position.lonE7), _ -> new Cell(alarm));
        if (plot.timeMs - cell.scanStartMs > scanMs) {
            // The scans in which it had none count too.
            double scans = cell.mean == 0 ? 1 : Math.max(1, Math.rint((plot.timeMs - cell.scanStartMs) / scanMs));
            cell.mean += (cell.mean == 0 ? 1 : GAIN) * (cell.inThisScan / scans - cell.mean);
            cell.inThisScan = 0;
            cell.scanStartMs = plot.timeMs;
        }
        cell.inThisScan += Math.min(1, periodMs / SHORTEST_SCAN_MS);
    }

    boolean isRevoking(long nowMs) {
        return nowMs < revokesUntilMs;
    }

    boolean isBelievedAt(long timeMs) {
        return isInherited || levelAt(timeMs) == ClutterAlarm.Level.BELIEVED;
    }

    /** Another tracker has had heavy clutter from this sensor, so the first surge here is believed. */
    void inherit() {
        isInherited = true;
    }

    private ClutterAlarm.Level levelAt(long timeMs) {
        if (timeMs < believedMs + ALARM_SPREADS_MS) {
            return ClutterAlarm.Level.BELIEVED;
        }
        return timeMs < suspectedMs + ALARM_SPREADS_MS ? ClutterAlarm.Level.SUSPECTED : ClutterAlarm.Level.NONE;
    }

    /** The densest cell near a place in which heavy clutter is suspected. */
    @Nullable
    Cell at(int latE7, int lonE7, long timeMs) {
        if (timeMs > suspectedMs + MEMORY_MS) {
            return null;
        }
        Cell densest = null;
        CELLS.cover(latE7, lonE7, MARGIN_M, MARGIN_M, near);
        for (int i = 0; i < near.size(); i++) {
            Cell cell = cells.get(near.getLong(i));
            if (cell != null && cell.alarm.isSuspected() && (densest == null || cell.perM2() > densest.perM2())) {
                densest = cell;
            }
        }
        return densest;
    }

    /** Takes the time of the sensor's newest report. */
    void upkeep(long timeMs) {
        if (!cells.isEmpty() && Math.abs(timeMs - sweptMs) > MEMORY_MS / 10) {
            sweptMs = timeMs;
            cells.values().removeIf(cell -> timeMs - cell.scanStartMs > MEMORY_MS);
        }
    }
}
