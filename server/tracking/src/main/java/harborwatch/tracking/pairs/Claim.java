package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Keel;
import harborwatch.tracking.track.Track;

/** What a named ship's last fix says of whether a hull that scans see is its own. Places are measured from its track. */
public record Claim(Track ship, Course fix, Account.Water water) {
    private static final double UNDER_WAY_MPS = 1;
    private static final double AT_REST_SHARE = 0.4;
    private static final double FALSE_VELOCITY = 0.02;

    // The chance that radars do not see a ship: where they see nearly all, elsewhere, and for one scan.
    private static final double UNSEEN_IN_COVER = 0.02;
    private static final double UNSEEN = 0.2;
    private static final double UNSEEN_ONCE = 0.4;

    /** A fix can be false. */
    private static final double LEAST_ODDS = 1e-3;

    public static double chanceUnseen(boolean isInCover, int scans) {
        return (isInCover ? UNSEEN_IN_COVER : UNSEEN) + Math.pow(UNSEEN_ONCE, scans - 2);
    }

    /** The log odds for one hull against another, which is none at all if it has had no plots. */
    public double favours(Account hull, Account other) {
        return other.hits == 0 ? Float.MAX_VALUE : Math.log((oddsOn(hull) + LEAST_ODDS) / (oddsOn(other) + LEAST_ODDS));
    }

    /** How many times likelier the fix makes a hull's place and velocity than they are for any ship. */
    public double oddsOn(Account hull) {
        return oddsOn(hull.atFix, hull.atFixMs, hull.longShare());
    }

    public double oddsOn(Track other, Gaussian belief) {
        Offset offset = new Offset().between(ship.latE7, ship.lonE7, other.latE7, other.lonE7);
        belief.x += offset.east;
        belief.y += offset.north;
        return oddsOn(belief, other.timeMs, other.ends.longShare(Keel.of(other), water.room()));
    }

    /** From the antenna to the middle. */
    public Measurement wayTo(Account hull) {
        return wayTo(hull.atFix, hull.atFixMs);
    }

    private double oddsOn(Gaussian hull, long timeMs, double longShare) {
        double moves = fix.speedMps() < UNDER_WAY_MPS ? 0 : 1;
        double slack = 0.1 + moves * (0.3 + square(0.1 * fix.speedMps()) + Math.abs(timeMs - fix.timeMs()) * 1e-4);
        Measurement velocity = new Measurement()
                .at(hull.u - moves * fix.eastMps(), hull.v - moves * fix.northMps())
                .spread(hull.uu + slack, hull.uv, hull.vv + slack);
        double asStated = velocity.density();
        double asAny = AT_REST_SHARE * velocity.at(hull.u, hull.v).density()
                + (1 - AT_REST_SHARE) / (3 * Math.PI * square(Account.SPEED_MPS));
        Keel keel = Keel.of(ship, fix.eastMps(), fix.northMps(), 0.3);
        return keel.ofMiddle(wayTo(hull, timeMs), longShare)
                / water.shipsPerM2()
                * (asStated / asAny + moves * FALSE_VELOCITY);
    }

    private Measurement wayTo(Gaussian hull, long timeMs) {
        double seconds = fix.speedMps() < UNDER_WAY_MPS ? 0 : (timeMs - fix.timeMs()) * 1e-3;
        Offset antenna = new Offset().between(ship.latE7, ship.lonE7, fix.latE7(), fix.lonE7());
        double slack = square(fix.errM()) + Pool.MARGIN_M2 + square(seconds) * (0.2 + (hull.uu + hull.vv) / 8);
        return new Measurement()
                .at(
                        hull.x - antenna.east - seconds * (fix.eastMps() + hull.u) / 2,
                        hull.y - antenna.north - seconds * (fix.northMps() + hull.v) / 2)
                .spread(hull.xx + slack, hull.xy, hull.yy + slack)
                .widenAlong(fix.eastMps(), fix.northMps(), square(Pair.MARGIN_S));
    }
}
