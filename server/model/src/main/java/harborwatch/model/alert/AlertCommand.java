package harborwatch.model.alert;

import org.jspecify.annotations.Nullable;

/** What a gateway asks of the alerts. Each may be repeated, on any node and at any time, and then does nothing more. */
public sealed interface AlertCommand {
    /** The most characters of a note or of a call's words. */
    int LONGEST_TEXT = 1_000;

    /**
     * A call, a cancellation or a mention that is not an observation.
     *
     * @param sender the id of the token that sent it. One sender cannot use up the room for alerts.
     */
    record Hear(Signal signal, String sender) implements AlertCommand {}

    /**
     * What a person does to an alert.
     *
     * @param version the one that the person saw. A note needs none.
     */
    record Act(
            Action action,
            long alert,
            long version,
            String by,
            @Nullable String note) implements AlertCommand {}

    /** Puts back an alert of a backup, unless the cluster has it. */
    record Restore(Alert alert) implements AlertCommand {}

    /** The ordinals are sent. */
    enum Action {
        ACKNOWLEDGE,
        CLOSE,
        NOTE
    }
}
