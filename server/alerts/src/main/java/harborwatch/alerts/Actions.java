package harborwatch.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.model.alert.Alert.Mark;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Priority;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What officers do to an alert. The first acknowledgement stands, and so does the first close. */
final class Actions {
    private Actions() {}

    static Result apply(Act act, Case on, long nowMs) {
        long seen = act.via() == 0 || on.alert.on != Cause.DISTRESS ? act.version() : on.versionThatAbsorbed(act.via());
        if (act.action() != Action.NOTE && seen < on.alert.escalatedIn) {
            return Result.ESCALATED;
        }
        if (act.action() == Action.CLOSE && act.via() != 0 && on.callByLabel != null && on.isOpen()) {
            // Its officer has not seen the other caller, whom only a supervisor takes for the same.
            return Result.ESCALATED;
        }
        if (act.action() == Action.CLOSE && on.isActive() && on.alert.on != Cause.DISTRESS) {
            return Result.STILL_ACTIVE;
        }
        if (act.action() == Action.SHELVE && on.alert.priority == Priority.EMERGENCY) {
            return Result.TOO_GRAVE;
        }
        // A request that waited in a paused node must not undo a later one, nor a repeat prolong itself.
        boolean isOvertaken = act.action() == Action.SHELVE && seen < on.shelvedIn;
        if (isOvertaken && !isShelvedAs(act, on.alert.shelved, nowMs)) {
            return Result.ESCALATED;
        }
        // The gateway takes what is meant for a merged alert on to its survivor.
        if (act.note() != null && on.alert.into == 0) {
            if (!changesState(act, on) && !on.notes.hasRoomFor(act, act.note(), nowMs)) {
                return Result.FULL;
            }
            on.notes.sign(act.by(), act.note(), act.version(), act.via(), nowMs);
        }
        if (!on.isOpen() || isOvertaken) {
            return Result.DONE;
        }
        if (act.action() == Action.SHELVE) {
            Mark shelved = act.untilMs() > nowMs ? new Mark(act.by(), act.untilMs()) : null;
            on.shelvedIn = Objects.equals(shelved, on.alert.shelved) ? on.shelvedIn : on.alert.version + 1;
            on.alert.shelved = shelved;
        } else if (act.action() != Action.NOTE && on.alert.acknowledged == null) {
            on.alert.acknowledged = new Mark(act.by(), nowMs);
        }
        if (act.action() == Action.CLOSE) {
            on.alert.closed = new Mark(act.by(), nowMs);
            on.alert.isActive = false;
        }
        closeIfDone(on, nowMs);
        return Result.DONE;
    }

    /** No limit on notes may stand in the way of these. */
    private static boolean changesState(Act act, Case on) {
        return on.isOpen()
                && (act.action() == Action.CLOSE
                        || (act.action() == Action.ACKNOWLEDGE && on.alert.acknowledged == null));
    }

    private static boolean isShelvedAs(Act act, @Nullable Mark shelved, long nowMs) {
        return shelved == null
                ? act.untilMs() <= nowMs
                : (Math.abs(act.untilMs() - shelved.timeMs()) < Notes.RESENT_WITHIN_MS
                        && shelved.by().equals(act.by()));
    }

    /** Any alert but one of distress closes once it is acknowledged and inactive. */
    static void closeIfDone(Case one, long nowMs) {
        if (one.isOpen() && one.alert.on != Cause.DISTRESS && one.alert.acknowledged != null && !one.alert.isActive) {
            one.alert.closed = new Mark(Alert.SYSTEM, nowMs);
        }
    }

    /** Also one that a fast clock has dated, which would last for longer than any may. */
    static boolean endShelvingIfDue(Case one, long nowMs) {
        Mark shelved = one.alert.shelved;
        boolean isDue = shelved != null
                && (shelved.timeMs() <= nowMs
                        || Case.isAhead(shelved.timeMs() - 1000L * AlertCommand.LONGEST_SHELVING_S, nowMs));
        one.alert.shelved = isDue ? null : shelved;
        return isDue;
    }
}
