package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.Hull;

/**
 * The rule about dragging anchors. An alarm ends by little distance over time, since a ship can drag more slowly than its speed is known.
 * A raised hold measures that from its place and {@code quietMs}.
 */
final class Anchors {
    private static final double SAILING_MPS = 2.5;
    /** A minute, less the reports that a new track needs to be live. */
    private static final long RESTED_MS = 55_000;

    /** On average. */
    private static final double HOLDING_MPS = 0.1;

    private static final double USUAL_LENGTH_M = 50;
    private static final double CABLE_M = 50;

    private enum Motion {
        RESTS,
        UNSURE,
        MOVES
    }

    private final Holds holds;

    Anchors(Holds holds) {
        this.holds = holds;
    }

    void drag(Contact contact, Rule rule, Bearing bearing, Rulebook book) {
        Pose pose = contact.pose;
        Hold hold = contact.hold(rule.key(), 0);
        if (hold == null) {
            if (bearing.isInside() && pose.speedMps() < Conduct.RESTING_MPS) {
                holds.begin(contact, rule.key(), 0).quietMs = pose.timeMs;
            }
        } else if (!hold.isArmed) {
            awaitRest(contact, hold, bearing);
        } else if (pose.speedMps() > SAILING_MPS + pose.swingMps) {
            holds.drop(contact, hold, false);
        } else if (hold.isRaised) {
            awaitRestAgain(contact, hold, bearing, swingM(rule, book.hullOf(pose.identity)));
        } else {
            boolean isAdrift = pose.speedMps() <= SAILING_MPS
                    && hold.isFurtherThan(swingM(rule, book.hullOf(pose.identity)) + pose.errM, pose);
            if (holds.hasLasted(contact, hold, isAdrift, pose.timeMs, rule.afterMs(0))) {
                holds.measureFromHere(contact, hold);
                holds.raise(contact, rule, hold, null);
            }
        }
    }

    /** A ship can swing from one side of its anchor to the other. */
    private static double swingM(Rule rule, Hull hull) {
        return rule.limit(Limit.SWING_M, 2 * (CABLE_M + (hull.lengthM() == 0 ? USUAL_LENGTH_M : hull.lengthM())));
    }

    /** In doubt the anchor is down: for minutes on end, a ship that swings to it moves just as one that drifts. */
    private void awaitRest(Contact contact, Hold hold, Bearing bearing) {
        Pose pose = contact.pose;
        if (leastMps(pose) > Conduct.RESTING_MPS || bearing.isClearlyOutside()) {
            holds.drop(contact, hold, false);
        } else if (pose.timeMs - hold.quietMs >= RESTED_MS) {
            hold.isArmed = true;
            hold.anchorAt(pose);
            holds.touch(contact);
        }
    }

    /** In doubt it drags on. */
    private void awaitRestAgain(Contact contact, Hold hold, Bearing bearing, double swingM) {
        Pose pose = contact.pose;
        Haunt haunt = follow(contact, hold, swingM / 2);
        Motion motion = hold.quietMs == 0 ? Motion.MOVES : motionSince(hold, pose);
        // A ship that sheers is always on the move, but gets nowhere.
        if (motion == Motion.MOVES && !haunt.hasStayed(HOLDING_MPS, hold.sinceMs, swingM / 2, pose)) {
            holds.measureFromHere(contact, hold);
        } else if (motion != Motion.UNSURE) {
            holds.drop(contact, hold, false);
            if (bearing.isInside()) {
                holds.begin(contact, hold.rule, 0).isArmed = true;
            }
        }
    }

    /** Keeps the latest places of a raised hold that fit in a swinging circle, and in {@code sinceMs} when it came to those. */
    private Haunt follow(Contact contact, Hold hold, double radiusM) {
        Pose pose = contact.pose;
        Haunt haunt = hold.haunt;
        if (haunt == null) {
            haunt = new Haunt();
            hold.haunt = haunt;
            hold.sinceMs = pose.timeMs;
        }
        if (haunt.visit(pose, radiusM)) {
            hold.sinceMs = Math.max(hold.sinceMs, haunt.fitInto(radiusM + pose.sureM(), pose));
            holds.touch(contact);
        }
        return haunt;
    }

    private static Motion motionSince(Hold hold, Pose pose) {
        long passedMs = pose.timeMs - hold.quietMs;
        double allowedM = HOLDING_MPS * Math.max(passedMs, RESTED_MS) / 1e3;
        if (leastMps(pose) > Conduct.RESTING_MPS || hold.isFurtherThan(allowedM + 5 * pose.errM, pose)) {
            return Motion.MOVES;
        }
        return passedMs < RESTED_MS || hold.isFurtherThan(allowedM - pose.errM, pose) ? Motion.UNSURE : Motion.RESTS;
    }

    /** Rough plots give a ship at rest some speed. */
    private static double leastMps(Pose pose) {
        return pose.speedMps() - Math.max(pose.swingMps, pose.errM / 50);
    }
}
