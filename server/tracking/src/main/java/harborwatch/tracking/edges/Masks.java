package harborwatch.tracking.edges;

import harborwatch.model.Kind;
import harborwatch.tracking.Territory;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Masking;
import harborwatch.tracking.track.Masking.Standing;
import harborwatch.tracking.track.Track;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>a mask decides only whether a new track is shown.</b> A masked track is proven, live, merged and ended as any
 * other, so every rule that keeps two objects apart knows of it. Only its row differs. It is shown for good once plots that no mask
 * covers have proven it, or once it may be a boat that was shown before. See journal/radar-masks.md.
 */
public final class Masks {
    private static final int PLOTS_TO_CLEAR = 3;
    /** A sensor that sees an object may miss it twice in a row. */
    private static final double RUN_SCANS = 3.5;

    /** For a sensor that keeps no rhythm. */
    private static final long RUN_MS = 30_000;

    private final Territory territory;
    private final Tracks tracks;
    private final Changes changes;
    private final Ghosts ghosts;

    Masks(Territory territory, Tracks tracks, Changes changes, Ghosts ghosts) {
        this.territory = territory;
        this.tracks = tracks;
        this.changes = changes;
        this.ghosts = ghosts;
    }

    /** Call it for each report that has begun one of our tracks or moved it on, before that is credited. */
    public void note(Track track, Report report) {
        Masking masking = track.masking;
        if (masking == null) {
            hideIfCovered(track, report.sensor);
        } else if (track.maskStanding() != Standing.CLEAR) {
            if (!covers(track, report.sensor)) {
                countClearPlot(track, masking, report);
            } else if (report.sensor.key == masking.clearSensorKey) {
                masking.clearPlots = 0;
            }
        }
    }

    /** Call it before a track is first shown. A mask may have been drawn since its last plot. */
    public void hideIfCovered(Track track) {
        if (track.masking == null) {
            hideIfCovered(track, tracks.sensors.withKey(track.lastSensorKey));
        }
    }

    private void hideIfCovered(Track track, @Nullable Sensor sensor) {
        if (track.mayBeMasked() && !track.isOnScreen() && covers(track, sensor)) {
            track.masking = new Masking(Standing.HIDDEN);
        }
    }

    /** What it has earned in the mask does not count, or a car would be shown at the first plot of clutter that it took. */
    private void countClearPlot(Track track, Masking masking, Report plot) {
        boolean goesOn = masking.clearPlots > 0 && plot.timeMs <= masking.clearUntilMs;
        masking.clearPlots = goesOn ? masking.clearPlots + 1 : 1;
        masking.clearEvidence = goesOn ? masking.clearEvidence + track.lastGain : 0;
        masking.clearSensorKey = plot.sensor.key;
        masking.clearUntilMs = plot.timeMs
                + (plot.sensor.rhythm.isRegular() ? (long) (RUN_SCANS * plot.sensor.rhythm.periodMs()) : RUN_MS);
        if (masking.clearPlots >= PLOTS_TO_CLEAR && masking.clearEvidence >= Score.TO_SHOW) {
            raise(track, Standing.CLEAR, 0);
        }
    }

    /** Lets one of our tracks further onto the screen. */
    public void raise(Track track, Standing standing, int guesses) {
        if (track.masking != null && standing.compareTo(track.maskStanding()) > 0) {
            track.masking.standing = standing;
            track.masking.guesses = Math.min(guesses, Masking.MOST_GUESSES);
            track.isUnconfirmed |= standing == Standing.UNSURE && track.isLive();
            changes.touch(track);
            ghosts.announce(track);
        }
    }

    /** For a shown track that may have left its boat for something in a mask. Plots outside the mask lift the doubt. */
    public void doubt(Track shown) {
        if (!shown.isGhost() && shown.maskStanding() == Standing.CLEAR) {
            shown.masking = new Masking(Standing.UNSURE);
            shown.masking.sureUntilMs = shown.timeMs;
            tracks.timers.alert(shown);
            changes.touch(shown);
        }
    }

    /** True if a mask may lie within a distance of where a track was last seen. */
    public boolean hasAnyWithin(Track track, double distanceM) {
        return territory.hasMaskWithin(track.latE7, track.lonE7, distanceM);
    }

    private boolean covers(Track track, @Nullable Sensor sensor) {
        float altM = track.kind == Kind.VESSEL ? 0 : track.altM();
        return territory.isMasked(sensor == null ? null : sensor.name, track.latE7, track.lonE7, altM, track.timeMs);
    }

    /** A false track from before its mask was drawn needs ending only once. Call it as a supervisor's End runs out. */
    public void hideAgainIfCovered(Track track) {
        track.masking = null;
        hideIfCovered(track);
    }
}
