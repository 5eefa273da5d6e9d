package harborwatch.alerts.rules;

import harborwatch.model.Kind;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One rule of a zone, or one entry of a watch list.
 *
 * @param key is stored with its alerts. It stays the same for as long as the rule does.
 * @param owner the id of its zone or list
 * @param except the keys of identities
 * @param limits those that were given
 * @param text for its alerts
 */
public record Rule(
        long key,
        String owner,
        Cause on,
        Priority priority,
        Schedule schedule,
        Set<Kind> kinds,
        LongSet except,
        Map<Limit, Double> limits,
        @Nullable String text) {
    public static final Set<Kind> ALL_KINDS = Set.of(Kind.VESSEL, Kind.AIRCRAFT, Kind.DRONE);

    public double limit(Limit which, double byDefault) {
        Double given = limits.get(which);
        return given == null ? byDefault : given;
    }

    public long afterMs(double defaultS) {
        return Math.round(1000 * limit(Limit.AFTER_S, defaultS));
    }

    /** Its alerts are raised inactive. */
    public boolean isAboutAMoment() {
        return on == Cause.EXIT || on == Cause.CROSS;
    }

    public boolean isAboutPairs() {
        return on == Cause.COLLISION || on == Cause.MEET;
    }
}
