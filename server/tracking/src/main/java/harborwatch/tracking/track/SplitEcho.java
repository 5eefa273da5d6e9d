package harborwatch.tracking.track;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * A spell in which scans give a lone casualty two plots. The ends of a hull lie evenly about its course, whereas beside a lifeboat one
 * plot stays on it. Her track soon slides to the middle either way, so three stiffer filters carry her course on: as the middle, and as
 * either plot. They may prove a boat. If not, they say later how likely it is that her track has gone on with one.
 */
public final class SplitEcho {
    /** By then each filter has settled on its own reading, and further scans would only add noise. */
    private static final int TELLING_SCANS = 12;

    private static final int LEAST_SCANS = 5;
    /** As log odds. */
    private static final double TO_BE_A_BOAT = 5;
    /** No hull grows by this much. */
    private static final double DRAWN_OFF_M = 60;

    private static final double LEAST_GAIN = 0.1;
    /** A hull's ends are as likely as all readings with a boat together. */
    private static final double HULL_PRIOR = 4;

    public final double stillness;
    private final Course origin;
    private final Offset echo = new Offset();
    private final double noise;
    private final List<Reading> readings = new ArrayList<>();
    /** From one plot to the other. */
    private final Offset way = new Offset();

    private final List<Plot> singles = new ArrayList<>();
    private long timeMs;
    private int scans;
    private double firstApartM;
    private int scansDrawnOff;
    private final Measurement lastSpan = new Measurement();
    private int singlesBetween;

    /** {@code side} is her share of the way, from the middle. */
    private static final class Reading {
        final double side;
        final Gaussian filter;
        double cost;

        Reading(double side, Gaussian filter) {
            this.side = side;
            this.filter = filter;
        }
    }

    private record Plot(long timeMs, Offset at, double variance) {}

    /** The course is measured from the casualty, and the noise is what may bend it. */
    public SplitEcho(Track casualty, Gaussian course, double noise, double stillness) {
        origin = Course.of(casualty);
        echo.east = casualty.echoEastM;
        echo.north = casualty.echoNorthM;
        this.noise = noise;
        this.stillness = stillness;
        timeMs = casualty.timeMs;
        for (double side : new double[] {0, -0.5, 0.5}) {
            readings.add(new Reading(side, course.copy()));
        }
    }

    /** Takes in a scan with two plots. */
    public void noteBoth(long atMs, Position middle, Measurement span) {
        scans++;
        singlesBetween += singles.size();
        singles.clear();
        double sign = span.east * way.east + span.north * way.north < 0 ? -1 : 1;
        double gain = Math.max(1.0 / scans, LEAST_GAIN);
        way.east += gain * (sign * span.east - way.east);
        way.north += gain * (sign * span.north - way.north);
        Offset at = offsetOf(middle.latE7, middle.lonE7);
        for (Reading reading : readings) {
            Measurement place = placeOf(at, reading.side).spread(span.ee / 4, span.en / 4, span.nn / 4);
            double cost = reading.filter.take((atMs - timeMs) * 1e-3, noise, place);
            reading.cost += scans <= TELLING_SCANS ? cost : 0;
        }
        timeMs = atMs;
        lastSpan.at(sign * span.east, sign * span.north).spread(span.ee, span.en, span.nn);
        firstApartM = scans <= LEAST_SCANS ? way.length() : firstApartM;
        scansDrawnOff = span.length() > firstApartM + DRAWN_OFF_M ? scansDrawnOff + 1 : 0;
    }

    /** True if the first scans show that she has kept to one of the plots. */
    public boolean provesABoat() {
        return wasSteady() && scans <= TELLING_SCANS && readings.getFirst().cost - likelierEnd().cost > TO_BE_A_BOAT;
    }

    public boolean hasDrawnOff() {
        return scansDrawnOff > 1;
    }

    private Reading likelierEnd() {
        return readings.get(readings.get(1).cost < readings.get(2).cost ? 1 : 2);
    }

    /** From the plot that is more likely hers to the other, in the last scan. */
    public Measurement lastWayToBoat() {
        double share = -2 * likelierEnd().side;
        return new Measurement()
                .at(share * lastSpan.east, share * lastSpan.north)
                .spread(lastSpan.ee, lastSpan.en, lastSpan.nn);
    }

    /** The same on the whole. */
    public Measurement wayToBoat() {
        double share = -2 * likelierEnd().side;
        return new Measurement()
                .at(share * way.east, share * way.north)
                .spread(lastSpan.ee / scans, lastSpan.en / scans, lastSpan.nn / scans);
    }

    /** Puts the casualty back on her own plots, and returns the belief to go on from. */
    public Gaussian putBack(Track casualty) {
        Gaussian own = likelierEnd().filter.copy().predict((casualty.timeMs - timeMs) * 1e-3, noise);
        Position at = new Position().set(origin.latE7(), origin.lonE7()).move(own.x, own.y);
        casualty.latE7 = at.latE7;
        casualty.lonE7 = at.lonE7;
        own.x = own.y = 0;
        return own;
    }

    /** Takes in the casualty's newest plot, if that came alone. Returns how many have done so in a row. */
    public int noteNewest(Sight sight) {
        if (sight.timeMs > (singles.isEmpty() ? timeMs : singles.getLast().timeMs)) {
            singles.add(new Plot(sight.timeMs, offsetOf(sight.latE7, sight.lonE7), sight.errorM * sight.errorM));
        }
        return singles.size();
    }

    /** False for a hull that splits now and then. A boat gives her own plot in most scans. */
    public boolean wasSteady() {
        return scans >= LEAST_SCANS && scans > singlesBetween;
    }

    public long beganMs() {
        return origin.timeMs();
    }

    /** Where and when the two were last seen. */
    public Course lastMiddle() {
        Gaussian middle = readings.getFirst().filter;
        Position at = new Position().set(origin.latE7(), origin.lonE7()).move(middle.x, middle.y);
        return new Course(timeMs, at.latE7, at.lonE7, 0, 0, (float) (way.length() / 2));
    }

    /** The chance that the plots since then are a boat's, while the casualty has gone. */
    public double chanceOfSinking() {
        double hull = readings.getFirst().cost + costOfSingles(readings.getFirst(), 0);
        double sunk = 0;
        double afloat = HULL_PRIOR;
        for (Reading end : readings.subList(1, readings.size())) {
            afloat += Math.exp(hull - end.cost - costOfSingles(end, 0));
            sunk += Math.exp(hull - end.cost - costOfSingles(end, 2 * end.side));
        }
        return 1 / (1 + afloat / sunk);
    }

    /** If the two are two craft, the chance that the casualty is the one which lies in a direction from the other. */
    public double chanceOfBeing(Offset direction) {
        double lead = readings.get(1).cost - readings.get(2).cost;
        return 1 / (1 + Math.exp(direction.east * way.east + direction.north * way.north > 0 ? -lead : lead));
    }

    private double costOfSingles(Reading reading, double shift) {
        Gaussian filter = reading.filter.copy();
        double cost = 0;
        long lastMs = timeMs;
        for (Plot plot : singles) {
            Measurement place = placeOf(plot.at, shift).spread(plot.variance, 0, plot.variance);
            cost += filter.take((plot.timeMs - lastMs) * 1e-3, noise, place);
            lastMs = plot.timeMs;
        }
        return cost;
    }

    private Measurement placeOf(Offset at, double share) {
        return new Measurement().at(at.east + share * way.east, at.north + share * way.north);
    }

    private Offset offsetOf(int latE7, int lonE7) {
        Offset at = new Offset().between(origin.latE7(), origin.lonE7(), latE7, lonE7);
        at.east -= echo.east;
        at.north -= echo.north;
        return at;
    }
}
