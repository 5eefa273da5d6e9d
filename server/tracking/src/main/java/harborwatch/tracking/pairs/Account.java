package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.pairs.Pool.Plot;
import harborwatch.tracking.pairs.Pool.Scan;
import harborwatch.tracking.track.Ends;
import harborwatch.tracking.track.Keel;
import harborwatch.tracking.track.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One supposed ship, followed afresh through some scans. It takes the likeliest reading of each. */
public final class Account {
    static final double SPEED_MPS = 6;

    // What is presumed of a ship's scans, as so many that saw it and so many that did not.
    private static final double PRESUMED_HITS = 10;
    private static final double PRESUMED_MISSES = 1.5;

    /** A ship that scans have not seen yet may not have been there. */
    private static final int MISSES_BEFORE_BIRTH = 1;

    private static final int HITS_TO_PLACE = 5;

    /** One plot, two ends or a miss; where that puts the middle; and how many times likelier it is than clutter. */
    record Reading(
            double odds,
            @Nullable Plot plot,
            @Nullable Plot otherEnd,
            @Nullable Measurement middle) {
        boolean has(Plot other) {
            return (plot != null && plot.place() == other.place())
                    || (otherEnd != null && otherEnd.place() == other.place());
        }
    }

    /** How thick ships lie around, and the room that leaves for a long one, from 1 down to 0. */
    public record Water(double shipsPerM2, double room) {}

    final Gaussian belief = new Gaussian();
    long timeMs;
    public Ends ends = Ends.UNSEEN;

    // The scans that placed it, those of them that split it, and those that showed just one end.
    public int hits;
    public int splits;
    public int lopsided;

    public int misses;

    /** How often scans went from its middle to its ends, or back. */
    public int turns;

    /** The log odds by which all those favour two boats. */
    public double doubt;

    /** The belief at about the time of the ship's last fix. */
    Gaussian atFix = belief;

    long atFixMs;

    private final Track ship;
    private final double noise;
    private final Water water;
    private final boolean isTakenForLong;
    private final Gaussian expected = new Gaussian();
    private final Measurement residual = new Measurement();
    private final Measurement span = new Measurement();

    private boolean wasSplit;

    /** The track gives only what its ship has stated, and a first guess at the velocity. */
    Account(Track ship, double noise, Water water, boolean isTakenForLong) {
        this.ship = ship;
        this.noise = noise;
        this.water = water;
        this.isTakenForLong = isTakenForLong;
        belief.start(residual, ship.eastMps, ship.northMps, square(SPEED_MPS));
    }

    public Keel keel() {
        return Keel.of(ship, belief.u, belief.v, Math.sqrt((belief.uu + belief.vv) / 2));
    }

    public Gaussian at(long atMs) {
        return belief.copy().predict((atMs - timeMs) * 1e-3, noise);
    }

    double longShare() {
        return ends.longShare(keel(), water.room);
    }

    /** It may have any plot but those of a rival, and those that another reading has. */
    Reading read(Scan scan, @Nullable Track rival, @Nullable Reading taken) {
        expected.mix(belief, belief, 0).predict((scan.timeMs() - timeMs) * 1e-3, noise);
        Keel keel = keel();
        double longShare = isTakenForLong && keel.longShare() > 0 ? 1 : ends.longShare(keel, water.room);
        double seen = detection();
        var best = new Reading(hits == 0 && misses >= MISSES_BEFORE_BIRTH ? 1 : 1 - seen, null, null, null);
        List<Plot> plots = scan.plots();
        for (int i = 0; i < plots.size(); i++) {
            Plot plot = plots.get(i);
            if (!isFree(plot, rival, taken)) {
                continue;
            }
            double scale = seen / plot.clutterPerM2();
            double whole = scale * Ends.ofMiddle(longShare) * density(plot.place());
            double end = hits == 0 ? 0 : scale * longShare * ends.ofOne(keel, residual, scan.timeMs());
            if (Math.max(whole, end) > best.odds) {
                best = new Reading(whole + end, plot, null, whole > end ? plot.place() : null);
            }
            for (int j = 0; j < i && longShare > 0; j++) {
                Plot other = plots.get(j);
                if (isFree(other, rival, taken)) {
                    Measurement middle = new Measurement().between(plot.place(), other.place());
                    double both = scale
                            / other.clutterPerM2()
                            * longShare
                            * density(middle)
                            * ends.ofBoth(keel, span.from(plot.place(), other.place()), scan.timeMs());
                    best = both > best.odds ? new Reading(both, plot, other, middle) : best;
                }
            }
        }
        return best;
    }

    /** The odds of a scan's one plot as the blur of two ships. Both must just have read that scan. */
    double blurredWith(Account other, Plot plot) {
        if (hits == 0 || other.hits == 0) {
            return 0;
        }
        Measurement place = plot.place();
        Gaussian theirs = other.expected;
        double blur = Ends.blur(residual.at(theirs.x - expected.x, theirs.y - expected.y)
                .spread(
                        place.ee + expected.xx + theirs.xx,
                        place.en + expected.xy + theirs.xy,
                        place.nn + expected.yy + theirs.yy));
        residual.at(place.east - (expected.x + theirs.x) / 2, place.north - (expected.y + theirs.y) / 2)
                .spread(
                        place.ee + (expected.xx + theirs.xx) / 4,
                        place.en + (expected.xy + theirs.xy) / 4,
                        place.nn + (expected.yy + theirs.yy) / 4);
        return detection() * other.detection() * blur * residual.density() / plot.clutterPerM2();
    }

    /** After a scan whose one plot was of this ship and another, which moves them alike. */
    void takeBlur(Scan scan, Account other) {
        Measurement place = scan.plots().getFirst().place();
        follow(
                scan.timeMs(),
                new Measurement()
                        .at(
                                place.east + (expected.x - other.expected.x) / 2,
                                place.north + (expected.y - other.expected.y) / 2)
                        .spread(place.ee, place.en, place.nn));
    }

    void take(Scan scan, Reading reading) {
        Measurement middle = reading.middle;
        if (reading.plot == null) {
            misses += hits == 0 && misses >= MISSES_BEFORE_BIRTH ? 0 : 1;
            return;
        }
        if (middle == null) {
            ends = ends.lopsided();
            lopsided++;
        } else if (reading.otherEnd == null) {
            ends = ends.whole(middle.east - expected.x, middle.north - expected.y);
        } else {
            ends = ends.split(
                    keel(), span.from(reading.plot.place(), reading.otherEnd.place()), scan.timeMs(), reading.odds);
            splits++;
        }
        turns += hits > 0 && wasSplit != (reading.otherEnd != null) ? 1 : 0;
        wasSplit = reading.otherEnd != null;
        doubt += ends.doubt();
        ends = ends.withDoubt(0);
        if (middle != null) {
            follow(scan.timeMs(), middle);
        }
    }

    private void follow(long atMs, Measurement middle) {
        if (hits++ == 0) {
            belief.start(middle, belief.u, belief.v, square(SPEED_MPS));
            belief.x = middle.east;
            belief.y = middle.north;
        } else {
            var _ = belief.take((atMs - timeMs) * 1e-3, noise, middle);
        }
        timeMs = atMs;
        if (atFix == belief) {
            atFixMs = atMs;
            boolean isUnderWay = ship.transponder.fix != null && ship.transponder.fix.speedMps() > 1;
            atFix = isUnderWay && hits >= HITS_TO_PLACE && atMs >= ship.transponder.heardMs ? belief.copy() : belief;
        }
    }

    private double detection() {
        return (PRESUMED_HITS + hits) / (PRESUMED_HITS + PRESUMED_MISSES + hits + misses);
    }

    private double density(Measurement place) {
        return hits == 0
                ? water.shipsPerM2
                : residual.at(place.east - expected.x, place.north - expected.y)
                        .spread(place.ee + expected.xx, place.en + expected.xy, place.nn + expected.yy)
                        .density();
    }

    private static boolean isFree(Plot plot, @Nullable Track rival, @Nullable Reading taken) {
        return plot.taker() != rival && (taken == null || !taken.has(plot));
    }
}
