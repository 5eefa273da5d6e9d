package harborwatch.tracking.sensor;

import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Survey.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Decides for how long, and where, what was learnt about a radar holds. A site holds only within the reach that the radar
 * has shown from it, and only while its beam bears it out. It follows a radar that creeps, as on a boat. A radar that has
 * jumped is a new sensor under an old name.
 */
final class Siting {
    /** A site that is found further than this from the last is another installation. */
    private static final double SAME_ANTENNA_M = 3_000;

    private static final int PLOTS_TO_HAVE_LEFT = 12;
    /** One turn can be spoilt, as by a stall of the antenna. */
    private static final int TURNS_TO_REFUTE = 2;

    private final Sensor sensor;
    private final Survey survey = new Survey();
    private final Position lastPlot = new Position();
    private int plotsOutOfReach;
    private int turnsRefuted;

    Siting(Sensor sensor) {
        this.sensor = sensor;
    }

    /** Takes in a plot as it was sent, and returns true if the radar's site holds where it fell. */
    boolean place(Report plot) {
        lastPlot.set(plot.position.latE7, plot.position.lonE7);
        Radar radar = sensor.radar;
        // Scans that are skipped on the way lengthen the period, but not the antenna's turn.
        double turnMs = radar == null ? sensor.rhythm.periodMs() : radar.turnMs;
        if ((radar != null || sensor.rhythm.isRegular())
                && survey.offer(lastPlot.latE7, lastPlot.lonE7, plot.sensorTimeMs, turnMs)) {
            conclude(radar);
            survey.rest(plot.sensorTimeMs);
            radar = sensor.radar;
        }
        if (radar != null && radar.reaches(plot)) {
            plotsOutOfReach = 0;
            return true;
        }
        if (radar != null && ++plotsOutOfReach == PLOTS_TO_HAVE_LEFT) {
            sensor.forget();
            restart();
        }
        return false;
    }

    /** Has the site tested at once. */
    void restart() {
        survey.restart();
        plotsOutOfReach = turnsRefuted = 0;
    }

    /** False if another tracker's account of the radar cannot be true of the plots that we are getting. */
    boolean allows(Radar theirs) {
        Radar ours = sensor.radar;
        return ours == null
                ? sensor.progressMs() == 0 || theirs.distanceM(lastPlot) < theirs.reachM
                : ours.distanceM(theirs.site) < SAME_ANTENNA_M;
    }

    private void conclude(@Nullable Radar known) {
        double turnMs = sensor.rhythm.periodMs();
        Position site = sensor.rhythm.isRegular() ? survey.site(turnMs) : null;
        if (site == null && known != null) {
            turnMs = known.turnMs;
            site = survey.site(turnMs);
        }
        if (site != null) {
            boolean isSame = known != null && known.distanceM(site) < SAME_ANTENNA_M;
            if (known != null && !isSame) {
                sensor.dropBiases();
            }
            Radar radar = known != null && isSame ? known : new Radar();
            radar.site.set(site.latE7, site.lonE7);
            radar.turnMs = turnMs;
            sensor.radar = radar;
            confirm(radar);
        } else if (known != null) {
            Verdict verdict = survey.judge(known.site, known.turnMs);
            if (verdict == Verdict.CONFIRMED) {
                confirm(known);
            } else if (verdict == Verdict.REFUTED && ++turnsRefuted == TURNS_TO_REFUTE) {
                sensor.dropBiases();
                restart();
            }
        }
    }

    private void confirm(Radar radar) {
        turnsRefuted = 0;
        radar.noteReach(survey.furthestM(radar.site));
    }
}
