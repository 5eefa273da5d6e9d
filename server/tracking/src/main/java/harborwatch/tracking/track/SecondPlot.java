package harborwatch.tracking.track;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;

/**
 * The first scans that give a lone casualty two plots. The ends of a hull lie evenly about its course, whereas beside a lifeboat one plot
 * stays on it. The track soon slides to the middle either way, so two stiffer filters carry its course on, one for each reading.
 */
public final class SecondPlot {
    /** As log odds. */
    private static final double TO_BE_A_BOAT = 5;

    private static final int LEAST_SCANS = 5;
    /** By then the two filters agree. */
    private static final int MOST_SCANS = 12;

    public final double stillness;
    private final Course origin;
    private final double noise;
    private final Gaussian asEnds;
    private final Gaussian asBoat;
    private final Measurement spans = new Measurement();
    private long timeMs;
    private int scans;
    private double logOdds;

    /** The course is measured from the casualty, and the noise is what may bend it. */
    public SecondPlot(Track casualty, Gaussian course, double noise, double stillness) {
        origin = Course.of(casualty);
        this.stillness = stillness;
        this.noise = noise;
        timeMs = casualty.timeMs;
        asEnds = course;
        asBoat = asEnds.copy();
    }

    /** Takes in one scan: the middle of its plots, and the way to the second. True once that one is surely another object's. */
    public boolean provesABoat(Track casualty, Report middle, Measurement span) {
        if (scans == MOST_SCANS) {
            return false;
        }
        scans++;
        spans.at(spans.east + span.east, spans.north + span.north)
                .spread(spans.ee + span.ee, spans.en + span.en, spans.nn + span.nn);
        Offset at = new Offset().between(origin.latE7(), origin.lonE7(), middle.position.latE7, middle.position.lonE7);
        at.east -= casualty.echoEastM;
        at.north -= casualty.echoNorthM;
        var place = new Measurement().spread(span.ee / 4, span.en / 4, span.nn / 4);
        logOdds += take(asEnds, middle.timeMs, place.at(at.east, at.north))
                - take(
                        asBoat,
                        middle.timeMs,
                        place.at(at.east - spans.east / scans / 2, at.north - spans.north / scans / 2));
        timeMs = middle.timeMs;
        return scans >= LEAST_SCANS && logOdds > TO_BE_A_BOAT;
    }

    private double take(Gaussian filter, long atMs, Measurement place) {
        return filter.take((atMs - timeMs) * 1e-3, noise, place);
    }

    /** From the casualty to the boat. */
    public Measurement way() {
        double share = 1 / square(scans);
        return new Measurement()
                .at(spans.east / scans, spans.north / scans)
                .spread(share * spans.ee, share * spans.en, share * spans.nn);
    }

    /** Puts the casualty back on its own plots, and returns the belief to go on from. */
    public Gaussian putBack(Track casualty) {
        Gaussian own = asBoat.copy().predict((casualty.timeMs - timeMs) * 1e-3, noise);
        Position at = new Position().set(origin.latE7(), origin.lonE7()).move(own.x, own.y);
        casualty.latE7 = at.latE7;
        casualty.lonE7 = at.lonE7;
        own.x = own.y = 0;
        return own;
    }
}
