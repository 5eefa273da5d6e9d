package harborwatch.alerts.patrol;

import harborwatch.alerts.rules.Limit;
import harborwatch.alerts.rules.Rule;
import harborwatch.model.alert.Cause;
import java.util.List;

/** Which pairs can matter to some rules: those that come so near in so long, with velocities that differ by at least so much. */
record Reach(double withinM, double aheadS, double leastMps) {
    static Reach of(List<Rule> rules) {
        double withinM = Encounter.DEFAULT_WITHIN_M;
        double aheadS = 0;
        // No two that close more slowly are about to collide. The rest allows for rounding.
        double leastMps = 0.99 * Conduct.RESTING_MPS;
        for (Rule rule : rules) {
            withinM = Math.max(withinM, Math.max(rule.limit(Limit.CPA_M, 0), rule.limit(Limit.WITHIN_M, 0)));
            if (rule.on() == Cause.COLLISION) {
                aheadS = Math.max(aheadS, Math.max(Encounter.DEFAULT_TCPA_S, rule.limit(Limit.TCPA_S, 0)));
            } else {
                leastMps = 0;
            }
        }
        return new Reach(withinM, aheadS, leastMps);
    }
}
