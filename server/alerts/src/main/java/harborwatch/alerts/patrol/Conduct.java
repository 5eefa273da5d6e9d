package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.model.Hull;
import org.jspecify.annotations.Nullable;

/** The rules about where one track is, and how it moves. */
final class Conduct {
    static final double RESTING_MPS = 0.5;

    private static final double SAILING_MPS = 2.5;
    /** A minute, less the reports that a new track needs to be live. */
    private static final long RESTED_MS = 55_000;

    private static final double USUAL_LENGTH_M = 50;
    private static final double CABLE_M = 50;
    private static final double LOITERING_M = 500;
    private static final double LOITERING_S = 1_800;

    private final Holds holds;

    Conduct(Holds holds) {
        this.holds = holds;
    }

    void enter(Contact contact, Rule rule, Bearing bearing) {
        if (rule.afterMs(0) == 0 && contact.hold(rule.key(), 0) == null && bearing.hasTouched()) {
            follow(contact, rule, Truth.YES, 0);
        }
        follow(contact, rule, presence(bearing), 0);
    }

    void dwell(Contact contact, Rule rule, Bearing bearing) {
        Truth place = presence(bearing);
        Truth pace = pace(rule, contact.pose);
        follow(contact, rule, place == Truth.NO || pace == Truth.YES ? place : pace, 0);
    }

    void loiter(Contact contact, Rule rule, Bearing bearing) {
        Hold hold = contact.hold(rule.key(), 0);
        if (hold != null && hold.isFurtherThan(rule.limit(Limit.WITHIN_M, LOITERING_M), contact.pose)) {
            holds.drop(contact, hold, false);
        }
        follow(contact, rule, presence(bearing), LOITERING_S);
    }

    void exit(Contact contact, Rule rule, Bearing bearing) {
        Hold hold = holdOnShape(contact, rule, bearing);
        if (hold == null && bearing.hasTouched()) {
            hold = beginOnShape(contact, rule, bearing);
        }
        if (hold != null && presence(bearing) != Truth.AT_THE_EDGE) {
            raiseIfLasting(contact, rule, hold, bearing.isClearlyOutside());
        }
    }

    /** A track has a hold while it is at the line, which counts its crossings until it is clear again. */
    void cross(Contact contact, Rule rule, Bearing bearing) {
        boolean isClear = bearing.metresFromLine() > contact.pose.marginM();
        double sureM = Math.min(contact.pose.marginM(), 10 + 3 * contact.pose.errM);
        int crossings = bearing.crossings();
        Hold hold = holdOnShape(contact, rule, bearing);
        if (hold == null) {
            if (isClear && crossings == 0) {
                return;
            }
            hold = beginOnShape(contact, rule, bearing);
            hold.isArmed = bearing.formerMetresFromLine() > sureM;
            // One long step can take it over both legs of a bent line.
            crossings = isClear ? 1 : crossings;
        }
        if (hold.isArmed ? crossings % 2 == 1 : bearing.metresFromLine() > sureM) {
            hold.isAcross ^= hold.isArmed;
            hold.isArmed = true;
            holds.touch(contact);
        }
        if (isClear && !hold.isAcross) {
            holds.drop(contact, hold, false);
        } else if (isClear || !hold.isAcross) {
            raiseIfLasting(contact, rule, hold, hold.isAcross);
        }
    }

    void drag(Contact contact, Rule rule, Bearing bearing, Rulebook book) {
        Pose pose = contact.pose;
        Hold hold = contact.hold(rule.key(), 0);
        if (hold == null) {
            if (bearing.isInside() && pose.speedMps() < RESTING_MPS) {
                holds.begin(contact, rule.key(), 0).quietMs = pose.timeMs;
            }
        } else if (!hold.isArmed) {
            awaitRest(contact, hold, bearing);
        } else if (pose.speedMps() > SAILING_MPS + pose.swingMps) {
            holds.drop(contact, hold, false);
        } else if (hold.isRaised) {
            awaitRestAgain(contact, hold, bearing);
        } else {
            boolean isAdrift = pose.speedMps() <= SAILING_MPS
                    && hold.isFurtherThan(swingM(rule, book.hullOf(pose.identity)) + pose.errM, pose);
            if (holds.hasLasted(contact, hold, isAdrift, pose.timeMs, rule.afterMs(0))) {
                hold.quietMs = 0;
                holds.raise(contact, rule, hold, null);
            }
        }
    }

    /** A ship can swing from one side of its anchor to the other. */
    private static double swingM(Rule rule, Hull hull) {
        return rule.limit(Limit.SWING_M, 2 * (CABLE_M + (hull.lengthM() == 0 ? USUAL_LENGTH_M : hull.lengthM())));
    }

    private void awaitRest(Contact contact, Hold hold, Bearing bearing) {
        Pose pose = contact.pose;
        // Rough plots give a ship at rest some speed.
        if (pose.speedMps() > RESTING_MPS + Math.max(pose.swingMps, pose.errM / 50) || bearing.isClearlyOutside()) {
            holds.drop(contact, hold, false);
        } else if (pose.timeMs - hold.quietMs >= RESTED_MS) {
            hold.isArmed = true;
            hold.anchorAt(pose);
            holds.touch(contact);
        }
    }

    private void awaitRestAgain(Contact contact, Hold hold, Bearing bearing) {
        boolean rests = contact.pose.speedMps() < RESTING_MPS;
        if (rests != (hold.quietMs != 0)) {
            hold.quietMs = rests ? contact.pose.timeMs : 0;
            holds.touch(contact);
        } else if (rests && contact.pose.timeMs - hold.quietMs >= RESTED_MS) {
            holds.drop(contact, hold, false);
            if (bearing.isInside()) {
                holds.begin(contact, hold.rule, 0).isArmed = true;
            }
        }
    }

    private void raiseIfLasting(Contact contact, Rule rule, Hold hold, boolean isSo) {
        if (holds.hasLasted(contact, hold, isSo, contact.pose.timeMs, rule.afterMs(0))) {
            holds.raise(contact, rule, hold, null);
            holds.drop(contact, hold, false);
        }
    }

    /** A zone that is moved from under a track has not been left or crossed. */
    private @Nullable Hold holdOnShape(Contact contact, Rule rule, Bearing bearing) {
        Hold hold = contact.hold(rule.key(), 0);
        if (hold != null && hold.shape != bearing.zone.shape().print()) {
            holds.drop(contact, hold, false);
            return null;
        }
        return hold;
    }

    private Hold beginOnShape(Contact contact, Rule rule, Bearing bearing) {
        Hold hold = holds.begin(contact, rule.key(), 0);
        hold.shape = bearing.zone.shape().print();
        return hold;
    }

    private void follow(Contact contact, Rule rule, Truth truth, double defaultS) {
        holds.follow(contact, rule, null, truth, contact.pose.timeMs, rule.afterMs(defaultS));
    }

    private static Truth presence(Bearing bearing) {
        return bearing.isInside() ? Truth.YES : bearing.isClearlyOutside() ? Truth.NO : Truth.AT_THE_EDGE;
    }

    private static Truth pace(Rule rule, Pose pose) {
        double speedMps = pose.speedMps();
        double excess = Math.min(
                speedMps - rule.limit(Limit.UNDER_MPS, Double.NEGATIVE_INFINITY),
                rule.limit(Limit.OVER_MPS, Double.POSITIVE_INFINITY) - speedMps);
        // A swing does not outlast a longer wait.
        if (excess < (rule.afterMs(0) < 10_000 ? -pose.swingMps : 0) || Double.isInfinite(excess)) {
            return Truth.YES;
        }
        return excess < Math.max(0.3 + Math.max(pose.swingMps, pose.errM / 10), speedMps / 10)
                ? Truth.DOUBTFUL
                : Truth.NO;
    }
}
