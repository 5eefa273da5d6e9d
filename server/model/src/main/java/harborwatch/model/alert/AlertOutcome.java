package harborwatch.model.alert;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of an {@link AlertCommand}, once that is committed.
 *
 * @param alert the one concerned, if any, as it was after the command
 * @param recalled what a backup has asked for, by id
 */
public record AlertOutcome(Result result, @Nullable Alert alert, List<Recalled> recalled) {
    public AlertOutcome(Result result, @Nullable Alert alert) {
        this(result, alert, List.of());
    }

    /** The ordinals are sent. */
    public enum Result {
        /** The action is saved, now or before. */
        DONE,
        /** The priority has risen, or the emergency, the words or the shelving have changed, since the version that the action names. */
        ESCALATED,
        /** It cannot be closed while it is active. */
        STILL_ACTIVE,
        /** No shard has the alert. */
        UNKNOWN,
        /** The call or mention has an alert, at its craft's track. */
        PLACED,
        /** It has an alert, and its craft has no track yet. */
        LISTED,
        /** The cancellation is saved; or the call has been cancelled, or its alert closed. */
        OVER,
        /** It is not sure whose the cancellation is, so it ended nothing. */
        AMBIGUOUS,
        /** Its sender has too many open alerts. It is counted in the alert of that storm, and must be sent again. For an action: the alert has no room for its note. */
        FULL,
        /** An emergency cannot be shelved. */
        TOO_GRAVE,
        /** Unused. It keeps the codes of those after it. */
        NOT_YET,
        /** The alert has been merged into another, which the officer has yet to see. Only a gateway says so. */
        MERGED
    }

    public static AlertOutcome of(Result result) {
        return new AlertOutcome(result, null);
    }

    /** Of one signal's outcomes at several craft, the one that its sender most needs to know. */
    public static AlertOutcome worstOf(List<AlertOutcome> outcomes) {
        return Collections.min(
                outcomes,
                Comparator.comparing((AlertOutcome one) -> one.result != Result.FULL)
                        .thenComparing(one -> !one.isUnpublished())
                        .thenComparing(one -> one.result == Result.OVER));
    }

    /** The call's alert is held back, since another for the same craft is on its way. */
    public boolean isUnpublished() {
        return alert == null && (result == Result.PLACED || result == Result.LISTED);
    }
}
