package harborwatch.alerts;

import harborwatch.model.Identity;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Finding.Holding;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Query;
import harborwatch.model.alert.Query.Mode;
import harborwatch.model.alert.Signal;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Carries out what gateways ask. */
final class Queries {
    private final Cases cases;
    private final RuleAlerts rules;
    private final Calls calls;
    private final Canceller canceller;
    private final SensorAlerts sensors;
    private final LongPredicate pledges;

    /** {@code pledges} promises an edition of the rules, unless this node has yet to get it. */
    Queries(
            Cases cases,
            RuleAlerts rules,
            Calls calls,
            Canceller canceller,
            SensorAlerts sensors,
            LongPredicate pledges) {
        this.pledges = pledges;
        this.sensors = sensors;
        this.cases = cases;
        this.rules = rules;
        this.calls = calls;
        this.canceller = canceller;
    }

    /** The finding is to be taken once the cases are saved. */
    Supplier<Finding> answer(Query query, Fleet fleet, long nowMs) {
        return switch (query.command()) {
            case Hear hear -> hear(hear, query.mode(), fleet, nowMs);
            case Act act -> act(act, query.mode(), nowMs);
            case Restore(Alert alert) -> restore(alert, query.mode());
            case AlertCommand.Heed(long edition) ->
                pledges.test(edition) ? ruled(new Ruling(Result.DONE, null)) : found(List.of(), List.of());
            case AlertCommand.ArchiveTrouble(var problem) -> {
                sensors.followArchive(problem, nowMs);
                yield ruled(new Ruling(Result.DONE, null));
            }
            case DeadSensors(var dead) -> {
                sensors.follow(dead, nowMs);
                yield ruled(new Ruling(Result.DONE, null));
            }
        };
    }

    private Supplier<Finding> hear(Hear hear, Mode mode, Fleet fleet, long nowMs) {
        Signal signal = hear.signal();
        List<Craft> namesakes = signal.identity() == null ? List.of() : fleet.answeringTo(signal.identityKey());
        List<Case> known = cases.answeringTo(signal.identityKey());
        if (mode == Mode.LOOK || (mode == Mode.IF_HERE && namesakes.isEmpty() && known.isEmpty())) {
            return found(known, namesakes);
        }
        List<Craft> callers = Craft.distinct(namesakes);
        if (signal.type() == Signal.Type.CANCELLATION) {
            long track = callers.size() == 1 && signal.place() == null
                    ? callers.getFirst().track()
                    : 0;
            canceller.hear(new Heard(signal, track, true, Float.NaN), fleet, nowMs);
            return ruled(new Ruling(Result.OVER, null));
        }
        // Each craft with a shared identity may be the one.
        List<Long> tracks = callers.isEmpty()
                ? List.of(0L)
                : callers.stream().map(Craft::track).toList();
        List<Ruling> rulings = tracks.stream()
                .map(track -> calls.hear(signal, track, hear.sender(), fleet, nowMs))
                .toList();
        return ruled(rulings.getFirst());
    }

    private Supplier<Finding> act(Act act, Mode mode, long nowMs) {
        Cases holder = holderOf(act.alert());
        Case on = holder.withId(act.alert());
        if (on == null || on.published == null || mode == Mode.LOOK) {
            return found(Stream.ofNullable(on).toList(), List.of());
        }
        holder.touch(on);
        return ruled(new Ruling(Actions.apply(act, on, nowMs), on));
    }

    /** A restored cluster has no tracks, so an active alert seeks its craft anew. */
    private Supplier<Finding> restore(Alert alert, Mode mode) {
        Case known = holderOf(alert.id()).withId(alert.id());
        if (known != null) {
            return ruled(new Ruling(Result.DONE, known));
        }
        if (mode != Mode.ANYWAY) {
            return found(List.of(), List.of());
        }
        var restored = new Case(alert.draft());
        if (alert.on().isRule()) {
            rules.restore(restored);
            return ruled(new Ruling(Result.DONE, restored));
        }
        if (restored.isActive() && alert.track() != 0) {
            restored.alert.track = 0;
            restored.alert.version++;
        }
        restored.calledAs = alert.identity() == null ? Identity.NONE : Identity.keyOf(alert.identity());
        restored.saidMs = alert.raisedMs();
        restored.heardMs = alert.origin().timeMs();
        cases.add(restored);
        return ruled(new Ruling(Result.DONE, restored));
    }

    private Cases holderOf(long alert) {
        return cases.withId(alert) == null ? rules.cases : cases;
    }

    private static Supplier<Finding> found(List<Case> known, List<Craft> namesakes) {
        Holding holding = known.stream().anyMatch(Case::isActive)
                ? Holding.ACTIVE_ALERT
                : known.isEmpty() ? Holding.NOTHING : Holding.PAST_ALERT;
        return () -> new Finding(null, holding, namesakes);
    }

    private static Supplier<Finding> ruled(Ruling ruling) {
        return () -> Finding.of(ruling.outcome());
    }
}
