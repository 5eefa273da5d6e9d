package harborwatch.alerts;

import harborwatch.alerts.Ending.Order;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes alerts inactive when their callers cancel, on whichever shard they are, and tells every shard what has ended. */
final class Canceller {
    /** An alert may be on its way between shards for this long. */
    private static final long CROSSING_MS = 60_000;

    /** For so long after its alert has ended, a craft that has no track may still be the one that cancels. */
    private static final long LINGERS_MS = 3_600_000;

    private final Cases cases;
    private final Callers callers;
    private final Endings endings;
    private final Raiser raiser;
    private final Mail mail;

    Canceller(Cases cases, Callers callers, Endings endings, Raiser raiser, Mail mail) {
        this.cases = cases;
        this.callers = callers;
        this.endings = endings;
        this.raiser = raiser;
        this.mail = mail;
    }

    /** For one that is an observation. */
    void hear(Heard heard, Fleet fleet, long nowMs) {
        Signal signal = heard.signal();
        Craft listedOn = fleet.craft(heard.track());
        if (signal.identity() == null && listedOn != null && listedOn.sentIdentity() != Identity.NONE) {
            // A plot cannot speak for a transponder.
            return;
        }
        announce(Ending.of(signal, heard.sender(listedOn, nowMs), nowMs), fleet, nowMs);
        if (listedOn != null && cases.onTrack(listedOn.track()).isEmpty()) {
            // A casualty for whose alert there was no room.
            fleet.mark(listedOn.track(), Emergency.NONE, nowMs);
        }
    }

    /** For one that a gateway brings. */
    Result hear(Signal signal, Fleet fleet, long nowMs) {
        List<Sighting> senders = callers.of(signal.sighting(), fleet);
        if (senders.size() > 1) {
            return Result.AMBIGUOUS;
        }
        // From here on it is that craft's, so that no namesake which is found later falls under it.
        Sighting sender = senders.stream()
                .filter(one -> one.place() != null)
                .findAny()
                .map(Sighting::unhurried)
                .orElse(signal.sighting());
        Ending ending = Ending.of(signal, sender, nowMs);
        List<Case> alarms = concernedBy(ending).stream()
                .filter(one -> one.stands() && isOfCraftOf(ending, one, fleet, nowMs))
                .toList();
        // It counts as of its first arrival, and for the craft that it was taken for then.
        Ending first = endings.of(ending.identity()).stream()
                .filter(one -> one.shown() == null
                        && one.isDatedAs(ending)
                        && one.craft().mayBe(signal.sighting()))
                .findFirst()
                .orElse(null);
        if (first == null) {
            if (alarms.stream().anyMatch(one -> mayBeOfAFormerCasualty(signal, sender, one, fleet, nowMs))) {
                alarms.forEach(one -> noteUnsure(ending, one, nowMs));
                return Result.AMBIGUOUS;
            }
            announce(ending, fleet, nowMs);
        }
        Ending counted = first == null ? ending : first;
        return alarms.stream().anyMatch(one -> one.stands() && counted.orderTo(one) != Order.BEFORE)
                ? Result.AMBIGUOUS
                : Result.OVER;
    }

    private boolean mayBeOfAFormerCasualty(Signal cancellation, Sighting sender, Case called, Fleet fleet, long nowMs) {
        Sighting stated = cancellation.sighting();
        return recentAlertsOf(stated.identity(), nowMs)
                .map(Ending::craft)
                .anyMatch(former -> stated.match(former).compareTo(stated.match(sender)) <= 0
                        && !called.trace.fits(former.withoutTrack(), fleet)
                        && !former.mayBe(sender));
    }

    /**
     * A cancellation with no position that came before any call has ended the first one. If it covers a far namesake's too, it ends
     * neither. Returns those of which that is so.
     */
    List<Ending> disputeFor(Signal call, Sighting caller, long nowMs) {
        List<Ending> known = endings.of(call.identityKey());
        List<Ending> disputed = known.stream()
                .filter(one -> one.shown() == null && one.craft().place() == null && one.covers(call, nowMs))
                .filter(one -> known.stream()
                        .anyMatch(end -> end.isDatedAs(one) && !end.craft().mayBe(caller)))
                .toList();
        disputed.forEach(cancellation -> withdraw(cancellation, nowMs));
        return disputed;
    }

    /** For another shard's ending. If that comes of a cancellation which found no craft, one of this shard's may have sent it. */
    void disputeIfANamesakes(Ending end, Fleet fleet, long nowMs) {
        if (end.shown() == null) {
            return;
        }
        for (Ending cancellation : endings.cancellationsOf(end.identity())) {
            if (cancellation.isDatedAs(end)
                    && cancellation.craft().place() == null
                    && !callers.of(cancellation.craft(), fleet).stream().allMatch(end.craft()::mayBe)) {
                withdraw(cancellation, nowMs);
                mail.toAll().forEach(letter -> letter.disputed.add(cancellation));
            }
        }
    }

    /** Sounds the alerts again that a cancellation has ended. */
    void withdraw(Ending cancellation, long nowMs) {
        for (Case ended : cases.answeringTo(cancellation.identity())) {
            if (ended.isOpen()
                    && ended.cancelledMs != 0
                    && ended.cancellationSaidMs == cancellation.saidMs()
                    && ended.cancelledBy.equals(cancellation.sensor())) {
                ended.cancelledMs = 0;
                ended.withstoodMs = cancellation.saidMs();
                ended.alert.isActive = true;
                ended.soundAgain(nowMs);
                noteUnsure(cancellation, ended, nowMs);
                cases.touch(ended);
            }
        }
    }

    private Stream<Ending> cancellationsOf(long identity, Case called, Fleet fleet, long nowMs) {
        return endings.of(identity).stream()
                .filter(one -> one.shown() == null && isOfCraftOf(one, called, fleet, nowMs));
    }

    private Stream<Ending> recentAlertsOf(long identity, long nowMs) {
        return endings.of(identity).stream().filter(one -> one.shown() != null && nowMs - one.heardMs() < LINGERS_MS);
    }

    private Set<Case> concernedBy(Ending cancellation) {
        var concerned = new LinkedHashSet<>(cases.onTrack(cancellation.craft().track()));
        concerned.addAll(cases.answeringTo(cancellation.identity()));
        return concerned;
    }

    /** For a case that has been cancelled or closed. */
    void announceEndOf(Case over, Fleet fleet, long nowMs) {
        over.endings(fleet).forEach(ending -> announce(ending, fleet, nowMs));
        over.closesByKey(fleet).forEach(close -> announce(close, fleet, nowMs));
    }

    void announce(Ending ending, Fleet fleet, long nowMs) {
        if (take(ending, fleet, nowMs)) {
            mail.toAll().forEach(letter -> letter.endings.add(ending));
        }
    }

    /** Returns false for one that has come before, or that two craft may have sent. */
    boolean take(Ending ending, Fleet fleet, long nowMs) {
        if (callers.isAmbiguous(ending, fleet) || !endings.remember(ending)) {
            return false;
        }
        if (ending.shown() == null) {
            concernedBy(ending).forEach(one -> apply(ending, one, fleet, nowMs));
        } else {
            mayBeCopies(ending).forEach(one -> standDownIfCopy(ending, one, fleet, nowMs));
        }
        return true;
    }

    private Collection<Case> mayBeCopies(Ending close) {
        if (close.identity() == Identity.NONE) {
            // The alert of a nameless report takes the identity of its track.
            return cases.matching(close::closesEveryCallOf);
        }
        Set<Case> concerned = concernedBy(close);
        concerned.addAll(cases.withKey(close.identity()));
        return concerned;
    }

    /** A shard that could not ask another has raised a call again, and the first alert was closed before the two met. */
    private void standDownIfCopy(Ending close, Case called, Fleet fleet, long nowMs) {
        if (called.stands() && close.closesEveryCallOf(called) && !mayBeANamesake(close.craft(), called, fleet)) {
            called.standDown("This call had another alert, which has been closed.", nowMs);
            cases.touch(called);
        }
    }

    /** One call by an identity may have an alert for each craft that bears it. */
    private static boolean mayBeANamesake(Sighting closed, Case called, Fleet fleet) {
        long track = called.track == 0 ? called.alert.track : called.track;
        if (called.made.names(track) || called.sought != null) {
            return false;
        }
        boolean isOneCraft = track == 0
                || track == closed.track()
                || (closed.track() == 0 && closed.match(called.trace.last(fleet)) == Sighting.Match.SAME);
        return !isOneCraft || !called.trace.fits(closed, fleet);
    }

    /** For a case that has come from another shard, or out of a shared alert. */
    void catchUp(Case arrived, Fleet fleet, long nowMs) {
        for (long key : List.copyOf(arrived.made.officersKeys())) {
            endings.of(key).forEach(close -> standDownIfCopy(close, arrived, fleet, nowMs));
        }
        for (long identity : arrived.identities()) {
            endings.cancellationsOf(identity).stream()
                    .filter(one -> !Case.isAhead(one.madeMs(), nowMs) && !callers.isAmbiguous(one, fleet))
                    .forEach(one -> apply(one, arrived, fleet, nowMs));
        }
    }

    private void apply(Ending cancellation, Case called, Fleet fleet, long nowMs) {
        if (!called.isOpen()
                || called.cancelledMs != 0
                || called.withstoodMs == cancellation.saidMs()
                || !isOfCraftOf(cancellation, called, fleet, nowMs)) {
            return;
        }
        called.putBefore(cancellation.saidMs(), nowMs);
        Order order = cancellation.orderTo(called);
        boolean isAfter = order == Order.AFTER || isCancelledByEveryWitness(cancellation, called, fleet, nowMs);
        if (called.isOfficers() && (isAfter || order == Order.UNKNOWN)) {
            noteDespiteOfficer(cancellation, called, nowMs);
        } else if (isAfter
                && isCancelledByEveryCaller(cancellation, called, fleet, nowMs)
                && !mayBeANamesakes(cancellation, called, fleet, nowMs)) {
            cancel(called, cancellation, fleet, nowMs);
        } else if (isAfter || order == Order.UNKNOWN) {
            noteUnsure(cancellation, called, nowMs);
        } else if (cancellation.wasOvertakenIn(called)
                && called.notes.remark(
                        "A cancellation of %s came late. The craft has called again since."
                                .formatted(Raiser.dateOf(cancellation.madeMs())),
                        nowMs)) {
            called.soundAgain(nowMs);
            cases.touch(called);
        }
    }

    /** A ship on another track ends a call only if that is near, and she has had no alert of her own. */
    private boolean mayBeANamesakes(Ending cancellation, Case called, Fleet fleet, long nowMs) {
        Sighting sender = cancellation.craft();
        if (sender.track() == 0 || called.track == 0 || sender.track() == called.track) {
            return false;
        }
        return !sender.speaksFor(called.trace.last(fleet))
                || cases.onTrack(sender.track()).stream().anyMatch(Case::stands)
                || recentAlertsOf(cancellation.identity(), nowMs)
                        .anyMatch(end -> end.craft().track() == sender.track());
    }

    /** A supervisor who has taken two callers for one may be wrong. */
    private boolean isCancelledByEveryCaller(Ending last, Case called, Fleet fleet, long nowMs) {
        Signal byLabel = called.callByLabel;
        if (byLabel == null) {
            Craft craft = fleet.craft(called.track);
            if (called.isLabelled() || (craft != null && craft.shownIdentity() != craft.sentIdentity())) {
                return last.identity() == called.calledAs;
            }
            // A craft that has lately had an alert of its own may mean that one.
            return last.identity() == called.calledAs
                    || last.identity() == Identity.NONE
                    || recentAlertsOf(last.identity(), nowMs).findAny().isEmpty();
        }
        return last.identity() == byLabel.identityKey()
                ? cancellationsOf(called.sends, called, fleet, nowMs).anyMatch(one -> one.madeMs() > called.ownSaidMs)
                : cancellationsOf(byLabel.identityKey(), called, fleet, nowMs)
                        .anyMatch(one -> one.covers(byLabel, nowMs));
    }

    /** Then no two clocks need be compared. */
    private boolean isCancelledByEveryWitness(Ending last, Case called, Fleet fleet, long nowMs) {
        Set<String> cancellers = Stream.concat(Stream.of(last), cancellationsOf(last.identity(), called, fleet, nowMs))
                .filter(one -> one.followsOwnCallsIn(called))
                .map(Ending::sensor)
                .collect(Collectors.toSet());
        return called.witnesses.sensors().contains(last.sensor()) && cancellers.containsAll(called.witnesses.sensors());
    }

    private void noteDespiteOfficer(Ending cancellation, Case called, long nowMs) {
        called.withstoodMs = cancellation.saidMs();
        called.notes.remark(
                "%s heard a cancellation of %s. An officer entered this call, so it stays until it is closed."
                        .formatted(cancellation.sensor(), Raiser.dateOf(cancellation.madeMs())),
                nowMs);
        cases.touch(called);
    }

    private void noteUnsure(Ending cancellation, Case called, long nowMs) {
        if (called.notes.remark(
                cancellation.sensor() + " heard a cancellation, which may be another craft's, or older than this call.",
                nowMs)) {
            cases.touch(called);
        }
    }

    private static boolean isOfCraftOf(Ending cancellation, Case called, Fleet fleet, long nowMs) {
        // After a long time, a namesake's place would be within reach.
        boolean isLongPast = called.isGivenUp() || nowMs - cancellation.heardMs() > CROSSING_MS;
        Sighting sender =
                isLongPast ? cancellation.craft().at(called.trace.last(fleet).timeMs()) : cancellation.craft();
        return called.trace.fits(sender, fleet);
    }

    void cancel(Case called, Ending cancellation, Fleet fleet, long nowMs) {
        // Further reports of the call that it ends must stay behind it.
        called.cancelledMs = Math.max(cancellation.madeMs(), called.saidMs + 1);
        called.cancelledBy = cancellation.sensor();
        called.cancellationSaidMs = cancellation.saidMs();
        called.alert.isActive = false;
        called.alert.isStale = false;
        called.alert.isLost = false;
        called.notes.remark(
                "%s heard that it was cancelled at %s."
                        .formatted(cancellation.sensor(), Raiser.dateOf(cancellation.madeMs())),
                nowMs);
        cases.touch(called);
        announceEndOf(called, fleet, nowMs);

        List<Signal> later = called.mentions.stream()
                .filter(mention -> called.isCall() && !cancellation.covers(mention, nowMs))
                .sorted(Comparator.comparing(Signal::priority).reversed())
                .toList();
        Ruling ruling =
                later.isEmpty() ? null : raiser.raise(later.getFirst(), called.track, called.source, fleet, nowMs);
        if (ruling != null && ruling.result() != Result.FULL) {
            Case raised = Objects.requireNonNull(ruling.on());
            for (Signal mention : later) {
                raised.quote(mention, nowMs);
                raised.made.add(mention);
                raised.keepMention(mention);
            }
        }
    }
}
