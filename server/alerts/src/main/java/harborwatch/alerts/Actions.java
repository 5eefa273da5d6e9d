package harborwatch.alerts;

import harborwatch.model.alert.Alert.Mark;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertOutcome.Result;

/** What officers do to an alert. The first acknowledgement stands, and so does the first close. */
final class Actions {
    private Actions() {}

    static Result apply(Act act, Case on, long nowMs) {
        if (act.action() != Action.NOTE && act.version() < on.alert.escalatedIn) {
            return Result.ESCALATED;
        }
        // The gateway takes what is meant for a merged alert on to its survivor.
        if (act.note() != null && on.alert.into == 0) {
            on.note(act.by(), act.note(), nowMs);
        }
        if (!on.isOpen()) {
            return Result.DONE;
        }
        if (act.action() != Action.NOTE && on.alert.acknowledged == null) {
            on.alert.acknowledged = new Mark(act.by(), nowMs);
        }
        if (act.action() == Action.CLOSE) {
            on.alert.closed = new Mark(act.by(), nowMs);
            on.alert.isActive = false;
        }
        return Result.DONE;
    }
}
