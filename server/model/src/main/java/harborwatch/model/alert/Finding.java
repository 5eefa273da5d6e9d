package harborwatch.model.alert;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's answer to a {@link Query}.
 *
 * @param outcome null unless the command was carried out
 * @param craft the tracks that answer to its identity
 * @param casualties where the standing alerts that fit the signal put their craft
 * @param hasAlarm an alert of that identity stands, whether or not it fits
 */
public record Finding(
        @Nullable AlertOutcome outcome,
        Holding holding,
        List<Craft> craft,
        List<Sighting> casualties,
        boolean hasAlarm) {
    /** What a shard has of the alert or the caller, the least first. The ordinals are sent. */
    public enum Holding {
        NOTHING,
        PAST_ALERT,
        ACTIVE_ALERT,
        /** An alert or a track is on its way to another shard. */
        LEAVING
    }

    public static Finding of(AlertOutcome outcome) {
        return new Finding(outcome, Holding.NOTHING, List.of(), List.of(), false);
    }

    public static Finding of(Holding holding) {
        return new Finding(null, holding, List.of(), List.of(), false);
    }

    public Finding leaving() {
        return new Finding(null, Holding.LEAVING, craft, casualties, hasAlarm);
    }
}
