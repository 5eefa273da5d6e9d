package harborwatch.tracking.pairs;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.sensor.Sensors;
import harborwatch.tracking.track.Looks;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The last plots of a few tracks, put back into the scans that they came in. */
public final class Pool {
    private static final int LONGEST_MS = 90_000;

    /** A scan's other plots of one hull come within this time. */
    public static final int ONE_HULL_MS = 50;

    // How far a third track explains its plots itself: a shown one, and one that has only had a few.
    private static final double SHOWN_THIRD = 0.5;
    private static final double UNPROVEN_THIRD = 0.01;

    private static final int MOST_SCANS = 20;

    /** For what a sensor's bias and clock still add to its errors. */
    static final double MARGIN_M2 = 16;

    /** Plots of objects that have no track yet are as good as clutter. */
    private static final double LEAST_CLUTTER_PER_M2 = 3e-7;

    record Plot(Track taker, int ageMs, int sensorKey, Measurement place, double clutterPerM2) {
        Plot givenTo(Track other) {
            return new Plot(other, ageMs, sensorKey, place, clutterPerM2);
        }
    }

    public record Scan(long timeMs, int sensorKey, List<Plot> plots) {
        Scan only(Track taker) {
            var own = new ArrayList<>(plots);
            own.removeIf(plot -> plot.taker != taker);
            return new Scan(timeMs, sensorKey, own);
        }
    }

    private final List<Plot> plots = new ArrayList<>();
    private final Offset offset = new Offset();
    private final Track origin;
    private final long nowMs;
    private final long sinceMs;

    /** Places are measured from the first track's. */
    public Pool(Track one, Track other, long nowMs) {
        origin = one;
        this.nowMs = nowMs;
        sinceMs = Math.max(nowMs - LONGEST_MS, Math.max(partialUntilMs(one), partialUntilMs(other)));
        add(one, 0);
        add(other, 0);
    }

    private static long partialUntilMs(Track track) {
        return track.looks == null ? track.sight.timeMs : track.looks.partialUntilMs();
    }

    public static boolean isUnproven(Track track) {
        return !track.wasEverShown && !track.hasIdentity();
    }

    public void addThird(Track third) {
        add(third, isUnproven(third) || third.isUnconfirmed ? UNPROVEN_THIRD : SHOWN_THIRD);
    }

    private void add(Track track, double real) {
        Looks looks = track.looks;
        for (int plot = 0; looks != null && plot < looks.size(); plot++) {
            int ageMs = looks.ageMs(plot, nowMs);
            if (nowMs - ageMs > sinceMs + ONE_HULL_MS) {
                Measurement place = looks.place(plot, origin.latE7, origin.lonE7, offset, new Measurement());
                place.spread(place.ee + MARGIN_M2, place.en, place.nn + MARGIN_M2);
                plots.add(new Plot(
                        track,
                        ageMs,
                        looks.sensorKey(plot),
                        place,
                        LEAST_CLUTTER_PER_M2 + looks.clutterPerM2(plot) + real * Numbers.roughExp(-place.cost(2))));
            }
        }
    }

    /** The newest, oldest first. */
    public List<Scan> scans(Sensors sensors) {
        plots.sort(Comparator.comparingInt(plot -> -plot.ageMs));
        var scans = new ArrayList<Scan>();
        for (Plot plot : plots) {
            Sensor sensor = sensors.withKey(plot.sensorKey);
            scanOf(plot, sensor == null ? 0 : sensor.rhythm.sameScanMs(), scans)
                    .plots
                    .add(plot);
        }
        return scans.subList(Math.max(0, scans.size() - MOST_SCANS), scans.size());
    }

    private Scan scanOf(Plot plot, int sameScanMs, List<Scan> scans) {
        long timeMs = nowMs - plot.ageMs;
        for (int i = scans.size() - 1; i >= 0 && timeMs - scans.get(i).timeMs <= sameScanMs; i--) {
            if (scans.get(i).sensorKey == plot.sensorKey) {
                return scans.get(i);
            }
        }
        scans.add(new Scan(timeMs, plot.sensorKey, new ArrayList<>(2)));
        return scans.getLast();
    }
}
