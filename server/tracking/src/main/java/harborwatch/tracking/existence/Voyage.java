package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.MadeGood;
import harborwatch.tracking.track.Track;

/**
 * How likely it is that a ship which has gone unseen is now where a new track is, and moves as that does. Each likelihood is a ratio to
 * that of her having gone, while a stranger has come. The constants are fitted to simulated coasts; see journal/ids-through-an-outage.md.
 */
final class Voyage {
    /** A density, for a square metre and a square of a metre a second. */
    private static final double STRANGER = 1e-11;

    // The shares of ships that hold their course, give way on it, turn, and change their speed too.
    private static final double HOLDING = 0.5;
    private static final double GIVING_WAY = 0.15;
    private static final double TURNING = 0.3;
    private static final double CHANGING_SPEED = 0.005;
    // How the velocity of the first two wanders, in m2/s3.
    private static final double HOLDING_NOISE = 0.0007;
    private static final double GIVING_WAY_NOISE = 0.016;

    // Of those that hold it, the shares whose filter knew better than the trail, before and after.
    private static final double FILTER_BEFORE = 0.15;
    private static final double FILTER_AFTER = 0.4;

    /** Of those that turn. */
    private static final double TURNING_ONCE = 0.95;
    /** A turn takes time, and so leaves a ship this share of its whole effect off the line that a sudden one would. */
    private static final double BEND_SHARE = 0.07;

    private static final double LEAST_BEND_M = 20;
    private static final double SAME_SPEED_MPS = 1.5;

    private static final double FAST_SHIP_MPS = 15;
    /** A ship at rest gets under way, and one under way speeds up. */
    private static final double GAINED_MPS = 2;

    private static final double ODDS_ON_COURSE = 100;
    private static final double ON_COURSE_M = 60;
    private static final double MOST_GAINED_M = 1_000;
    private static final double ERRORS = 3;
    /** Bounds the work. After a downtime that needs more, a ship's own doubt is as wide. */
    private static final double FURTHEST_M = 6_000;

    /** The last pair's, if she has kept to her course, and if she has not. */
    double steady;

    double turned;

    private final Offset miss = new Offset();
    private final Offset run = new Offset();
    private double partingEastMps;
    private double partingNorthMps;

    /** How far from where she was last seen a ship can be. */
    static double reachM(Track ship, long timeMs) {
        double seconds = Math.abs(timeMs - ship.timeMs) * 1e-3;
        double gainedM = Math.min(GAINED_MPS * seconds, MOST_GAINED_M);
        return Math.min(FURTHEST_M, ERRORS * ship.errM + ship.speedMps() * seconds + gainedM);
    }

    /** True if a new track began where a lost ship could be by then. */
    static boolean mayHaveBegun(Track ship, Track found) {
        return Course.of(found).distanceTo(found.birthMs, ship.latE7, ship.lonE7)
                < reachM(ship, found.birthMs) + ON_COURSE_M;
    }

    /** How far any ship can have gone. */
    static double furthestM(long unseenMs) {
        return Math.clamp(FAST_SHIP_MPS * unseenMs * 1e-3, 0, FURTHEST_M);
    }

    /** Returns false if she cannot have come there. */
    boolean weigh(Track ship, MadeGood before, Track found, MadeGood after) {
        double reachM = reachM(ship, found.timeMs);
        run.between(ship.latE7, ship.lonE7, found.latE7, found.lonE7);
        if (square(run.east) + square(run.north) > square(reachM)
                || found.birthMs <= ship.timeMs
                || ship.differsInNatureFrom(found)) {
            return false;
        }
        double seconds = (found.timeMs - ship.timeMs) * 1e-3;
        double placeVariance = square(ship.errM) + square(found.errM);
        steady = HOLDING
                * (FILTER_BEFORE * onCourse(seconds, placeVariance, MadeGood.ofFilter(ship), after, HOLDING_NOISE)
                        + FILTER_AFTER
                                * onCourse(seconds, placeVariance, before, MadeGood.ofFilter(found), HOLDING_NOISE)
                        + (1 - FILTER_BEFORE - FILTER_AFTER)
                                * onCourse(seconds, placeVariance, before, after, HOLDING_NOISE))
                / STRANGER;
        double gaveWay = GIVING_WAY * onCourse(seconds, placeVariance, before, after, GIVING_WAY_NOISE);

        double bothVariances = before.variance() + after.variance();
        double variance = square(SAME_SPEED_MPS) + bothVariances;
        double atHerSpeed = Math.exp(-square(after.speedMps() - before.speedMps()) / (2 * variance))
                / (Math.sqrt(2 * Math.PI * variance) * 2 * Math.PI * Math.max(after.speedMps(), 1));
        double anywhere = 1 / (Math.PI * square(reachM));
        double there = TURNING_ONCE * afterOneTurn(seconds, bothVariances) + (1 - TURNING_ONCE) * anywhere;
        turned =
                (gaveWay + TURNING * atHerSpeed * there + CHANGING_SPEED * anywhere / (Math.PI * square(FAST_SHIP_MPS)))
                        / STRANGER;
        return true;
    }

    /** As {@link #weigh}, but true only if she lies and moves much as her course says. */
    boolean hasHeldCourse(Track ship, MadeGood before, Track found, MadeGood after) {
        double runM = before.speedMps() * (found.timeMs - ship.timeMs) * 1e-3;
        return weigh(ship, before, found, after)
                && steady > ODDS_ON_COURSE
                && missM() < ON_COURSE_M + Tuning.OFF_COURSE_SHARE * runM;
    }

    /** How far the last pair's track is from where her course has led. */
    double missM() {
        return miss.length();
    }

    /** One turn leaves a ship on the line from where her old velocity leads to where her new one would. */
    private double afterOneTurn(double seconds, double velocityVariances) {
        double lineEastM = partingEastMps * seconds;
        double lineNorthM = partingNorthMps * seconds;
        double lengthM2 = square(lineEastM) + square(lineNorthM) + 1;
        double along = Math.clamp((miss.east * lineEastM + miss.north * lineNorthM) / lengthM2, 0, 1);
        double offM2 = square(miss.east - along * lineEastM) + square(miss.north - along * lineNorthM);
        double variance =
                square(BEND_SHARE) * lengthM2 + square(LEAST_BEND_M) + velocityVariances / 2 * square(seconds);
        return Math.exp(-offM2 / (2 * variance))
                / (2 * Math.PI * variance + Math.sqrt(2 * Math.PI * variance * lengthM2));
    }

    /** A model of nearly constant velocity, alike on both axes. It leaves the miss and the parting for {@link #afterOneTurn}. */
    private double onCourse(double seconds, double placeVariance, MadeGood before, MadeGood after, double noise) {
        miss.east = run.east - before.eastMps() * seconds;
        miss.north = run.north - before.northMps() * seconds;
        partingEastMps = after.eastMps() - before.eastMps();
        partingNorthMps = after.northMps() - before.northMps();
        double xx = placeVariance + (before.variance() + noise * seconds / 3) * square(seconds);
        double xv = (before.variance() + noise * seconds / 2) * seconds;
        double vv = before.variance() + after.variance() + noise * seconds;
        double determinant = xx * vv - xv * xv;
        double misfit = vv * (square(miss.east) + square(miss.north))
                - 2 * xv * (miss.east * partingEastMps + miss.north * partingNorthMps)
                + xx * (square(partingEastMps) + square(partingNorthMps));
        return Math.exp(-misfit / (2 * determinant)) / (square(2 * Math.PI) * determinant);
    }
}
