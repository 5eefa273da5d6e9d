package harborwatch.alerts;

import harborwatch.model.ByteReader;
import harborwatch.model.Identity;
import harborwatch.model.TableRow;
import harborwatch.model.Tables;
import harborwatch.model.TypedIdentity;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand.Recall;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.Cause;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Recalled;
import harborwatch.model.alert.Signal;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Gives a backup what decides the alerts and no reader sees, and takes that back, so that a restore changes no later decision. */
record Memory(Tables tables, Canceller canceller) {
    List<Recalled> recall(Recall recall) {
        return (recall.ofEndings() ? List.of(Table.CANCELLATIONS, Table.ENDINGS) : List.of(Table.CASES))
                .stream()
                        .flatMap(table -> tables.rows(table).stream()
                                .dropWhile(row -> row.key().id() < recall.fromId())
                                .limit(Recall.PAGE))
                        .sorted(Comparator.comparingLong(
                                (TableRow row) -> row.key().id()))
                        .map(row -> new Recalled(row.key().id(), row.payload()))
                        .toList();
    }

    /** They were read a moment after the alerts, so one may have yet to end its own. */
    void remember(byte[] recalled, Fleet fleet, long nowMs) {
        Ending.readAll(new ByteReader(recalled)).stream()
                .filter(ending -> !Case.isAhead(ending.madeMs(), nowMs))
                .forEach(ending -> canceller.take(ending, fleet, nowMs));
    }

    /** A restored cluster has no tracks, so an active alert seeks its craft anew. The outage is no silence of that. */
    static Case caseOf(Restore restore, long nowMs) {
        Alert alert = restore.alert();
        Case restored = restore.itsCase().length == 0 ? guess(alert, nowMs) : Case.decode(restore.itsCase(), alert);
        restored.published = null;
        restored.sought = null;
        restored.heardMs = alert.isStale() ? nowMs - Casualties.HOLD_MS : nowMs;
        if (restored.stands()) {
            // The case was read a moment after its alert.
            restored.cancelledMs = 0;
        }
        if (restored.isActive() && alert.track() != 0) {
            restored.alert.track = 0;
            restored.alert.version++;
            restored.alert.isLost = false;
            restored.trace.loseTrack(nowMs);
        }
        return restored;
    }

    /** An earlier release's backup does not say when the last call was made, so no cancellation from before now may end it. */
    private static Case guess(Alert alert, long nowMs) {
        var guessed = new Case(alert.draft());
        guessed.calledAs =
                alert.identity() == null ? Identity.NONE : Identity.keyOf(TypedIdentity.inOneForm(alert.identity()));
        guessed.saidMs = guessed.stands() ? nowMs : alert.raisedMs();
        if (alert.sensor() != null && Signal.isOfficer(alert.sensor())) {
            guessed.guessCall(alert.sensor(), alert.calledMs());
        }
        guessed.guessCalls();
        if (alert.on() == Cause.DISTRESS) {
            guessed.source = Objects.requireNonNullElse(alert.sensor(), "");
            if (guessed.isOpen() && !guessed.stands()) {
                guessed.cancelledMs = alert.raisedMs() + 1;
                guessed.cancellationSaidMs = guessed.cancelledMs;
                guessed.cancelledBy = guessed.source;
            }
        }
        return guessed;
    }
}
