package harborwatch.alerts;

import harborwatch.alerts.Mail.MissedCall;
import harborwatch.model.Identity;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertCommand.Act;
import harborwatch.model.alert.AlertCommand.Action;
import harborwatch.model.alert.AlertCommand.DeadSensors;
import harborwatch.model.alert.AlertCommand.Hear;
import harborwatch.model.alert.AlertCommand.Restore;
import harborwatch.model.alert.AlertOutcome;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Finding;
import harborwatch.model.alert.Finding.Holding;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Query;
import harborwatch.model.alert.Query.Mode;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Sighting.Match;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Carries out what gateways ask. */
final class Queries {
    private final Cases cases;
    private final RuleAlerts rules;
    private final Mail mail;
    private final Callers callers;
    private final Memory memory;
    private final Calls calls;
    private final Canceller canceller;
    private final SensorAlerts sensors;
    private final LongPredicate appliesVersion;

    /** {@code appliesVersion} promises an edition of the rules, unless this node has yet to get it. */
    Queries(
            Cases cases,
            RuleAlerts rules,
            Mail mail,
            Callers callers,
            Memory memory,
            Calls calls,
            Canceller canceller,
            SensorAlerts sensors,
            LongPredicate appliesVersion) {
        this.appliesVersion = appliesVersion;
        this.sensors = sensors;
        this.cases = cases;
        this.rules = rules;
        this.mail = mail;
        this.callers = callers;
        this.memory = memory;
        this.calls = calls;
        this.canceller = canceller;
    }

    /** The finding is to be taken once the cases are saved. */
    Supplier<Finding> answer(Query query, Fleet fleet, long nowMs) {
        return switch (query.command()) {
            case Hear hear -> hear(hear, query.mode(), fleet, nowMs);
            case Act act -> act(act, query.mode(), fleet, nowMs);
            case Restore restore -> restore(restore, query.mode(), nowMs);
            case AlertCommand.Recall recall ->
                () -> Finding.of(new AlertOutcome(Result.DONE, null, memory.recall(recall)));
            case AlertCommand.Remember(byte[] endings) -> {
                memory.remember(endings, fleet, nowMs);
                yield ruled(new Ruling(Result.DONE, null));
            }
            case AlertCommand.Heed(long edition) ->
                appliesVersion.test(edition) ? ruled(new Ruling(Result.DONE, null)) : found(List.of());
            case AlertCommand.ArchiveTrouble(var problem) -> {
                sensors.followArchive(problem, nowMs);
                yield ruled(new Ruling(Result.DONE, null));
            }
            case DeadSensors dead -> {
                sensors.follow(dead, nowMs);
                yield ruled(new Ruling(Result.DONE, null));
            }
        };
    }

    private Supplier<Finding> hear(Hear hear, Mode mode, Fleet fleet, long nowMs) {
        Signal signal = hear.signal();
        Sighting stated = hear.sighting();
        List<Craft> namesakes = Stream.concat(
                        Stream.ofNullable(fleet.craft(signal.track())),
                        Callers.namesakes(stated.identity(), fleet).stream())
                .distinct()
                .toList();
        boolean isNamelessOfficers = signal.isOfficers() && stated.identity() == Identity.NONE;
        List<Case> known = isNamelessOfficers ? List.of() : cases.answeringTo(stated.identity());
        List<Case> own = signal.isOfficers() ? callers.boundTo(signal) : List.of();
        List<Sighting> casualties = isNamelessOfficers ? List.of() : callers.casualties(stated, fleet);
        if (mode == Mode.LOOK || (mode == Mode.IF_HERE && namesakes.isEmpty() && known.isEmpty() && own.isEmpty())) {
            Holding holding =
                    holdingOf(Stream.concat(own.stream(), known.stream().filter(one -> one.trace.fits(stated, fleet)))
                            .toList());
            var finding = new Finding(
                    null, holding, namesakes, casualties, known.stream().anyMatch(Case::stands));
            return () -> finding;
        }
        if (signal.type() == Signal.Type.CANCELLATION) {
            return ruled(new Ruling(canceller.hear(signal, fleet, nowMs), null));
        }
        // Each craft that fits may be the one.
        List<Sighting> candidates = hear.callersAmong(namesakes, casualties);
        if (candidates.isEmpty() && (isNamelessOfficers || hear.mayNameASilentTrack())) {
            return ruled(hearUntracked(hear, fleet, nowMs));
        }
        List<Sighting> takenFor = candidates.isEmpty() ? List.of(signal.sighting()) : candidates;
        var rulings = new ArrayList<Ruling>();
        for (Sighting candidate : takenFor) {
            rulings.add(hearFrom(candidate, signal, hear.sender(), fleet, nowMs));
        }
        // A named call that has found no craft goes on seeking by itself.
        if (candidates.isEmpty() ? signal.identity() == null : stated.match(candidates.getFirst()) != Match.SAME) {
            var missed = new MissedCall(signal, hear.sender(), takenFor.getFirst());
            hear.silentShards().forEach(shard -> mail.to(shard).add(missed));
        }
        return () -> Finding.of(
                AlertOutcome.worstOf(rulings.stream().map(Ruling::outcome).toList()));
    }

    /** For an officer's call that no craft is to be taken for, unless a silent shard has the track that it names. */
    private Ruling hearUntracked(Hear hear, Fleet fleet, long nowMs) {
        Signal signal = hear.signal();
        var call = new Calls.Call(signal, signal.sighting(), 0, hear.sender(), false, hear.mayNameASilentTrack());
        Ruling ruling = calls.hear(call, fleet, nowMs);
        Case on = ruling.on();
        if (call.awaitsTrack()
                && on != null
                && ruling.result() == Result.LISTED
                && on.sought == null
                && on.alert.track == 0) {
            on.sought = new SoughtTrack(signal.track(), hear.silentShards(), nowMs);
            cases.touch(on);
        }
        return ruling;
    }

    /** If its caller is surely here, that is also where the sender's alert belongs. */
    void hear(MissedCall missed, int sender, Fleet fleet, long nowMs) {
        Sighting stated = missed.signal().sighting();
        if (missed.signal().isOfficers() && stated.identity() == Identity.NONE) {
            // A shard of 0.14.0 offers such a call to whatever is near.
            return;
        }
        hear(missed, fleet, nowMs);
        callers.of(stated, fleet).stream()
                .filter(caller -> stated.match(caller) == Match.SAME)
                .forEach(caller -> mail.to(sender).found.put(stated.identity(), caller));
    }

    /** It sounds for any other craft that fits it as well as the one that it was taken for. */
    private void hear(MissedCall missed, Fleet fleet, long nowMs) {
        for (Sighting candidate : callers.of(missed.signal().sighting(), fleet)) {
            Craft craft = fleet.craft(candidate.track());
            // A track that is heard of only since the call, and is not shown, is most likely a wild fix.
            boolean counts = (craft != null && craft.isOnScreen())
                    || candidate.timeMs() <= missed.signal().latestMs();
            if (counts && !candidate.mayBe(missed.caller().at(candidate.timeMs()))) {
                var _ = hearFrom(candidate, missed.signal(), missed.source(), fleet, nowMs);
            }
        }
    }

    /** A call with no position, or from elsewhere, is also that of a namesake which is found only later. */
    void offerToNamesakes(Case called, Craft craft, Fleet fleet, long nowMs) {
        for (Signal call : called.callsOfANamesakeOf(craft, fleet, nowMs)) {
            var missed = new MissedCall(call, called.source, craft.sighting());
            hear(missed, fleet, nowMs);
            mail.toAll().forEach(letter -> letter.add(missed));
        }
    }

    private Ruling hearFrom(Sighting candidate, Signal signal, String source, Fleet fleet, long nowMs) {
        long track = fleet.craft(candidate.track()) == null ? 0 : candidate.track();
        Sighting caller = candidate.place() == null ? signal.sighting() : candidate;
        Ruling ruling = calls.hear(new Calls.Call(signal, caller, track, source, false), fleet, nowMs);
        Case on = ruling.on();
        boolean isNamedCall = signal.type() == Signal.Type.CALL && signal.identity() != null && signal.track() == 0;
        if (on != null
                && on.stands()
                && !on.isStorm()
                && isNamedCall
                && (track == 0 || signal.sighting().match(caller) != Match.SAME)) {
            on.elsewhere.add(signal);
        }
        return ruling;
    }

    private Supplier<Finding> act(Act act, Mode mode, Fleet fleet, long nowMs) {
        Cases holder = holderOf(act.alert());
        Case on = holder.withId(act.alert());
        if (on == null || on.published == null || mode == Mode.LOOK) {
            return found(Stream.ofNullable(on).toList());
        }
        holder.touch(on);
        Result result = Actions.apply(act, on, nowMs);
        if (act.action() == Action.CLOSE) {
            canceller.announceEndOf(on, fleet, nowMs);
        }
        return ruled(new Ruling(result, on));
    }

    private Supplier<Finding> restore(Restore restore, Mode mode, long nowMs) {
        Alert alert = restore.alert();
        Case known = holderOf(alert.id()).withId(alert.id());
        if (known != null) {
            return ruled(new Ruling(Result.DONE, known));
        }
        if (mode != Mode.ANYWAY) {
            return found(List.of());
        }
        Case restored = alert.on().isRule() ? new Case(alert.draft()) : Memory.caseOf(restore, nowMs);
        restored.wasRestoredClosed = !restored.isOpen();
        if (alert.on().isRule()) {
            rules.restore(restored);
        } else {
            cases.add(restored);
        }
        return ruled(new Ruling(Result.DONE, restored));
    }

    private Cases holderOf(long alert) {
        return cases.withId(alert) == null ? rules.cases : cases;
    }

    private static Supplier<Finding> found(List<Case> known) {
        Finding finding = Finding.of(holdingOf(known));
        return () -> finding;
    }

    private static Holding holdingOf(List<Case> known) {
        return known.stream().anyMatch(Case::isActive)
                ? Holding.ACTIVE_ALERT
                : known.isEmpty() ? Holding.NOTHING : Holding.PAST_ALERT;
    }

    private static Supplier<Finding> ruled(Ruling ruling) {
        return () -> Finding.of(ruling.outcome());
    }
}
