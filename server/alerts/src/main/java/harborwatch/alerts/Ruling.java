package harborwatch.alerts;

import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import org.jspecify.annotations.Nullable;

/** What has become of a command, while the step may still change its case. */
record Ruling(Result result, @Nullable Case on) {
    static Ruling standing(Case called) {
        return new Ruling(!called.stands() ? Result.OVER : called.track == 0 ? Result.LISTED : Result.PLACED, called);
    }

    /** Once the cases are saved. */
    AlertOutcome outcome() {
        return new AlertOutcome(result, on == null ? null : on.published);
    }
}
