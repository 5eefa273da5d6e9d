package harborwatch.tracking.pairs;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Numbers;
import harborwatch.tracking.pairs.Account.Reading;
import harborwatch.tracking.pairs.Pool.Plot;
import harborwatch.tracking.pairs.Pool.Scan;
import harborwatch.tracking.track.Ends;
import harborwatch.tracking.track.Track;
import java.util.List;

/** How likely two tracks' scans are as those of one ship, and of two. Each is tried as agile, and as holding its course. */
public final class Trial {
    // In m2/s3.
    private static final double AGILE_NOISE = 1.5;
    private static final double STEADY_NOISE = 0.03;

    /** Where an agile ship accounts for fewer of the plots than this, a steady one will not do either. */
    private static final double HOPELESS = 0.45;

    /**
     * What a trial has found.
     *
     * @param account of the one ship, or of the first of two
     * @param logOdds against all the plots being clutter
     * @param explained the lesser share of either track's plots that is accounted for
     */
    public record Finding(Account account, double logOdds, double explained) {
        Finding or(Finding other) {
            return other.logOdds > logOdds ? other : this;
        }
    }

    private final List<Scan> scans;
    private final Track ship;
    private final Track other;
    private final Account.Water water;
    private final double gapEastM;
    private final double gapNorthM;

    public Trial(List<Scan> scans, Track ship, Track other, Account.Water water, Measurement gap) {
        this.scans = scans;
        this.ship = ship;
        this.other = other;
        this.water = water;
        gapEastM = gap.east - ship.echoEastM;
        gapNorthM = gap.north - ship.echoNorthM;
    }

    public Finding asOne() {
        Finding first = asOne(false);
        // Its first plot may have been an end, whose mate went to a track that is gone.
        return ship.hasIdentity() && first.account.splits == 0 && first.account.misses > 1
                ? first.or(asOne(true))
                : first;
    }

    private Finding asOne(boolean beginsSplit) {
        Finding agile = asOne(AGILE_NOISE, beginsSplit);
        return agile.explained < HOPELESS ? agile : agile.or(asOne(STEADY_NOISE, beginsSplit));
    }

    /** The likeliest account of two ships, or the first whose log odds are enough. */
    public Finding asTwo(double enough) {
        Finding best = asTwo(scans, STEADY_NOISE, false);
        if (best.logOdds < enough) {
            best = best.or(asTwo(scans, STEADY_NOISE, true));
        }
        if (best.logOdds < enough) {
            best = best.or(asTwo(scans, AGILE_NOISE, false)).or(asTwo(scans, AGILE_NOISE, true));
        }
        if (best.logOdds < enough && (ship.ends.wereSeen() || other.ends.wereSeen())) {
            List<Scan> shared = scans.stream().map(this::shared).toList();
            best = best.or(asTwo(shared, AGILE_NOISE, true)).or(asTwo(shared, STEADY_NOISE, true));
        }
        return best;
    }

    /** The hull is taken to be long throughout, and pays for that once. Else the first scan that split it would lead it off. */
    private Finding asOne(double noise, boolean beginsSplit) {
        var hull = new Account(ship, noise, water, true);
        double logOdds = 0;
        int[] had = new int[2];
        int[] kept = new int[2];
        for (Scan scan : scans) {
            Reading reading = hull.read(scan, null, null);
            Plot taken = reading.plot();
            if (hull.hits == 0 && taken != null && (beginsSplit || !isOfThePair(taken)) && reading.otherEnd() == null) {
                if (!beginsSplit) {
                    continue;
                }
                reading = new Reading(1, null, null, null);
            } else {
                hull.take(scan, reading);
            }
            logOdds += Numbers.roughLog(reading.odds());
            for (Plot plot : scan.plots()) {
                if (isOfThePair(plot)) {
                    int side = plot.taker() == ship ? 0 : 1;
                    had[side]++;
                    kept[side] += reading.has(plot) ? 1 : 0;
                }
            }
        }
        double longShare = Ends.UNSEEN.longShare(hull.keel(), water.room());
        if (longShare > 0) {
            logOdds += hull.splits > 0 ? Math.log(longShare) : -hull.hits * Math.log(Ends.ofMiddle(1));
        }
        // A named ship needs no plots of its own.
        double ofTheShip = ship.hasIdentity() ? (kept[0] + 2.0) / (had[0] + 2) : (double) kept[0] / Math.max(1, had[0]);
        return new Finding(hull, logOdds, Math.min(ofTheShip, (double) kept[1] / Math.max(1, had[1])));
    }

    /** Ships that may mix can swap plots, or give one between them. One such reading that is wrong can lose both. */
    private Finding asTwo(List<Scan> given, double noise, boolean mayMix) {
        var first = new Account(ship, noise, water, false);
        var second = new Account(other, noise, water, false);
        double logOdds = 0;
        for (Scan scan : given) {
            Reading ours = first.read(first.hits == 0 ? scan.only(ship) : scan, other, null);
            Reading theirs = second.read(second.hits == 0 ? scan.only(other) : scan, ship, ours);
            if (mayMix && first.hits > 0 && second.hits > 0) {
                // The tracks may have had each other's plots.
                Reading swapped = first.read(scan, ship, null);
                Reading left = second.read(scan, other, swapped);
                if (swapped.odds() * left.odds() > ours.odds() * theirs.odds()) {
                    ours = swapped;
                    theirs = left;
                }
            }
            double apart = ours.odds() * theirs.odds();
            double blurred = mayMix && scan.plots().size() == 1
                    ? first.blurredWith(second, scan.plots().getFirst())
                    : 0;
            if (apart > blurred) {
                first.take(scan, ours);
                second.take(scan, theirs);
            } else {
                first.takeBlur(scan, second);
                second.takeBlur(scan, first);
            }
            logOdds += Numbers.roughLog(apart + blurred);
        }
        return new Finding(first, logOdds, 1);
    }

    private boolean isOfThePair(Plot plot) {
        return plot.taker() == ship || plot.taker() == other;
    }

    /** Two plots that one track took for its hull's ends may have been one of each ship. */
    private Scan shared(Scan scan) {
        Plot one = scan.plots().getFirst();
        Plot two = scan.plots().getLast();
        if (scan.plots().size() != 2 || one.taker() != two.taker()) {
            return scan;
        }
        boolean isInOrder =
                (two.place().east - one.place().east) * gapEastM + (two.place().north - one.place().north) * gapNorthM
                        > 0;
        return new Scan(
                scan.timeMs(),
                scan.sensorKey(),
                List.of(one.givenTo(isInOrder ? ship : other), two.givenTo(isInOrder ? other : ship)));
    }
}
