package harborwatch.model.alert;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's answer to a {@link Query}.
 *
 * @param outcome null unless the command was carried out
 * @param craft the tracks that answer to its identity
 */
public record Finding(@Nullable AlertOutcome outcome, Holding holding, List<Craft> craft) {
    /** What a shard has of the alert or the identity, the least first. The ordinals are sent. */
    public enum Holding {
        NOTHING,
        PAST_ALERT,
        ACTIVE_ALERT,
        /** An alert or a track is on its way to another shard. */
        LEAVING
    }

    public static Finding of(AlertOutcome outcome) {
        return new Finding(outcome, Holding.NOTHING, List.of());
    }
}
