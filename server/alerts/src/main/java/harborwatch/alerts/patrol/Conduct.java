package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Holds.Truth;
import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Schedule;
import harborwatch.alerts.rules.Shape;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules about where one track is, and how it moves. */
final class Conduct {
    static final double RESTING_MPS = 0.5;

    private static final double LOITERING_M = 500;
    private static final long LOITERING_S = 1_800;

    private final Holds holds;

    Conduct(Holds holds) {
        this.holds = holds;
    }

    void enter(Contact contact, Rule rule, Bearing bearing) {
        if (rule.afterMs(0) == 0 && contact.hold(rule.key(), 0) == null && bearing.hasTouched(rule.schedule())) {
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
        Pose pose = contact.pose;
        Truth truth = presence(bearing);
        double withinM = rule.limit(Limit.WITHIN_M, LOITERING_M);
        long afterMs = rule.afterMs(LOITERING_S);
        holds.follow(contact, rule, null, truth, pose.timeMs, Long.MAX_VALUE);
        Hold hold = contact.hold(rule.key(), 0);
        if (hold == null) {
            return;
        }
        Haunt haunt = Objects.requireNonNullElseGet(hold.haunt, Haunt::new);
        hold.haunt = haunt;
        if (haunt.visit(pose, withinM)) {
            hold.anchorAt(pose);
            holds.touch(contact);
            long leftMs = haunt.fitInto(withinM + (hold.isRaised ? pose.marginM() : pose.sureM()), pose);
            if (hold.isRaised && pose.timeMs - leftMs < Math.max(afterMs, 1_000 * LOITERING_S)) {
                holds.drop(contact, hold, false);
            }
            hold.sinceMs = Math.max(hold.sinceMs, leftMs);
        }
        if (!hold.isRaised
                && truth == Truth.YES
                && pose.timeMs - hold.sinceMs >= afterMs
                && !haunt.isPassage(pose.timeMs - afterMs, withinM, pose)) {
            holds.raise(contact, rule, hold, null);
        }
    }

    void exit(Contact contact, Rule rule, Bearing bearing) {
        Hold hold = holdOnShape(contact, rule, bearing);
        if (hold == null && bearing.hasTouched(rule.schedule())) {
            hold = beginOnShape(contact, rule, bearing);
        }
        if (hold != null && presence(bearing) != Truth.AT_THE_EDGE) {
            raiseIfLasting(contact, rule, hold, bearing.isClearlyOutside());
        }
    }

    /** A track has a hold while it is at the line, which counts its crossings until it is clear again. */
    void cross(Contact contact, Rule rule, Bearing bearing) {
        boolean isClear = bearing.metresFromLine() > contact.pose.marginM();
        double sureM = contact.pose.sureM();
        int crossings = bearing.crossings(rule.schedule());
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

    /** Ends the hold. What a track did in a zone's last minutes may be reported only now. */
    void judgeAfterHours(Contact contact, Rule rule, Bearing bearing) {
        Schedule hours = rule.schedule();
        Hold hold =
                rule.isAboutAMoment() && bearing.wasJudgedWithin(hours) ? holdOnShape(contact, rule, bearing) : null;
        holds.drop(contact, contact.hold(rule.key(), 0), false);
        if (hasOccurred(contact, rule, bearing, hours, hold) && rule.afterMs(0) == 0) {
            raiseIfLasting(contact, rule, holds.begin(contact, rule.key(), 0), true);
        }
    }

    /** Whether a rule calls mere passages, and finds none in the way by its zone's present shape. */
    boolean mayMissAPassage(Rule rule, Bearing bearing) {
        return rule.afterMs(0) == 0
                && switch (rule.on()) {
                    case ENTER, EXIT -> !bearing.hasTouched(rule.schedule());
                    case CROSS -> bearing.crossings(rule.schedule()) == 0;
                    default -> false;
                };
    }

    /** Calls what a track did before a zone was redrawn, and returns whether that was anything. The present shape judges it next. */
    boolean judgeByFormerShape(Contact contact, Rule rule, Bearing bearing, long untilMs) {
        Schedule hours = rule.schedule().before(untilMs);
        Hold hold = contact.hold(rule.key(), 0);
        boolean isOnShape = hold != null
                && bearing.wasJudgedWithin(hours)
                && hold.shape == bearing.zone.shape().print();
        if (!hasOccurred(contact, rule, bearing, hours, isOnShape ? hold : null)) {
            return false;
        }
        if (rule.isAboutAMoment()) {
            holds.drop(contact, hold, false);
            raiseIfLasting(contact, rule, holds.begin(contact, rule.key(), 0), true);
        } else {
            follow(contact, rule, Truth.YES, 0);
        }
        return true;
    }

    /** In the part of its way that lies within some hours, which are over. */
    private static boolean hasOccurred(
            Contact contact, Rule rule, Bearing bearing, Schedule hours, @Nullable Hold hold) {
        Shape shape = bearing.zone.shape();
        Optional<Leg> leg = bearing.legIn(hours);
        boolean hasTouched = leg.filter(part -> part.touches(shape)).isPresent();
        return switch (rule.on()) {
            case ENTER -> hasTouched && !bearing.wasInside(hours);
            case EXIT ->
                (hasTouched || hold != null)
                        && bearing.isClearlyOutside()
                        && leg.filter(part -> part.endsInside(shape)).isEmpty();
            case CROSS ->
                bearing.metresFromLine() > contact.pose.sureM()
                        && (hold == null
                                ? bearing.crossings(hours) > 0
                                : hold.isArmed && hold.isAcross == (bearing.crossings(hours) % 2 == 0));
            default -> false;
        };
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
            if (bearing.wasClearlyBeside()) {
                holds.drop(contact, hold, false);
                return null;
            }
            hold.shape = bearing.zone.shape().print();
            holds.touch(contact);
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
