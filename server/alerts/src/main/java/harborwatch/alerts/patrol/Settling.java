package harborwatch.alerts.patrol;

import harborwatch.alerts.patrol.Whereabouts.Bearing;
import harborwatch.alerts.rules.Rule;
import harborwatch.alerts.rules.Shape;
import harborwatch.model.Kind;
import harborwatch.model.alert.Cause;

/** Says when a zone's rules are done with a track for as long as it keeps its identity, its kind and its side of the edge. */
final class Settling {
    private Settling() {}

    /** Call it just after they have judged the track. */
    static boolean isSettled(Contact contact, Bearing bearing) {
        for (Rule rule : bearing.zone.rules()) {
            if (!rule.isAboutPairs() && !isSettled(rule, contact, bearing)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isSettled(Rule rule, Contact contact, Bearing bearing) {
        Hold hold = contact.hold(rule.key(), 0);
        if (hold == null) {
            return rule.on() == Cause.CROSS ? bearing.metresFromLine() > Pose.WIDEST_MARGIN_M : bearing.isBeside();
        }
        boolean awaitsLeaving = switch (rule.on()) {
            case ENTER -> hold.isRaised;
            case EXIT -> hold.sinceMs == 0;
            default -> false;
        };
        return awaitsLeaving && bearing.isInside() && staysSubject(contact.pose.kind, rule, bearing.zone.shape());
    }

    /** A schedule that ends drops the hold, which unsettles the track. */
    private static boolean staysSubject(Kind kind, Rule rule, Shape shape) {
        return (kind != Kind.UNKNOWN || rule.kinds().size() == Rule.ALL_KINDS.size())
                && (kind == Kind.VESSEL || (Double.isInfinite(shape.minAltM()) && Double.isInfinite(shape.maxAltM())));
    }
}
