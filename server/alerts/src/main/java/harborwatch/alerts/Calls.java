package harborwatch.alerts;

import com.google.common.collect.Comparators;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a call or a mention is one that is over, belongs to an alert, or raises a new one. Calls and cancellations count
 * in the order in which they were made, however late or often they come. Where that order cannot be known, the call is shown
 * with the doubt.
 */
final class Calls {
    /** A craft that has left this many open goes on with its last, so that it cannot use up its sensor's room. */
    static final int MOST_CANCELLED = 10;

    private static final Comparator<Case> BY_LAST_CALL = Comparator.comparingLong(one -> one.saidMs);
    private static final Comparator<Ending> BY_TIME = Comparator.comparingLong(Ending::madeMs);

    private final Cases cases;
    private final Callers callers;
    private final Endings endings;
    private final Canceller canceller;
    private final Raiser raiser;

    Calls(Cases cases, Callers callers, Endings endings, Canceller canceller, Raiser raiser) {
        this.cases = cases;
        this.callers = callers;
        this.endings = endings;
        this.canceller = canceller;
        this.raiser = raiser;
    }

    /**
     * A signal, and the craft that it is taken for.
     *
     * @param track that craft's now, or 0
     * @param source the token or the sensor whose room it takes
     * @param isOnTrack it is a report of that track, which so has its position
     * @param awaitsTrack it names one that a silent shard may have
     */
    record Call(Signal signal, Sighting caller, long track, String source, boolean isOnTrack, boolean awaitsTrack) {
        Call(Signal signal, Sighting caller, long track, String source, boolean isOnTrack) {
            this(signal, caller, track, source, isOnTrack, false);
        }

        /** Its track is known, and not only found by an identity. */
        boolean isOfTrack() {
            return isOnTrack || (track != 0 && track == signal.track());
        }

        /** A late call's own position says more of that time than its track's does. */
        boolean mayBeFrom(Sighting craft) {
            return craft.speaksFor(caller)
                    && (isOnTrack || craft.track() == caller.track() || craft.mayBe(signal.sighting()));
        }
    }

    Ruling hear(Call call, Fleet fleet, long nowMs) {
        Signal signal = call.signal;
        if (!call.isOfTrack() && leavesANamesake(call, fleet)) {
            return hear(new Call(signal, signal.sighting(), 0, call.source, false), fleet, nowMs);
        }
        if (signal.isOfficers()) {
            return hearOfficer(call, fleet, nowMs);
        }
        List<Ending> disputed = canceller.disputeFor(signal, call.caller, nowMs);
        List<Case> related = relatedTo(call, fleet);
        Case current = related.stream()
                .filter(one -> one.stands() && (one.track == 0 || call.track == 0 || one.track == call.track))
                .filter(one -> mayJoin(call, one, fleet))
                .min(Comparator.comparing((Case one) -> one.trace.match(call.caller, fleet))
                        .thenComparing(one -> !one.isActive())
                        .thenComparing(one -> one.track == 0))
                .orElse(null);

        List<Ending> after = endingsAfter(call, related, fleet, nowMs);
        after.removeAll(disputed);
        // The end of an alert knows the sensors of its calls, and so judges better than the cancellation alone.
        boolean wasShown = after.stream().anyMatch(end -> end.shown() != null);
        List<Ending> surelyAfter = after.stream()
                .filter(end -> !wasShown || end.shown() != null || end.sensor().equals(signal.sensor()))
                .filter(end -> end.isSurelyAfter(signal, nowMs))
                .filter(end -> call.isOnTrack || !end.isOnlyNear(signal))
                .toList();
        if (!surelyAfter.isEmpty()) {
            boolean hasAlert = after.stream().anyMatch(end -> end.hasShown(signal))
                    || (current != null && current.isCall())
                    || cancelledAmong(related).size() >= MOST_CANCELLED;
            return hasAlert
                    ? repeated(signal, related, nowMs)
                    : overtaken(call, Collections.min(surelyAfter, BY_TIME), fleet, nowMs);
        }

        Ending doubt = after.stream().max(BY_TIME).orElse(null);
        // By its stated age it is a late copy, which is far likelier than a slow clock.
        Priority priority = doubt != null && signal.latestMs() < doubt.heardMs()
                ? Comparators.min(signal.priority(), Priority.WARNING)
                : signal.priority();
        if (current == null && doubt == null && signal.type() == Signal.Type.CALL) {
            current = reopenedIfMany(cancelledAmong(related), nowMs);
        }
        if (current != null) {
            current.putBefore(signal.saidMs(), nowMs);
            boolean isLesser = priority.compareTo(current.alert.priority) < 0
                    || (current.isCall() && signal.type() == Signal.Type.MENTION);
            if (isLesser || current.isOfficers() || !isBeyondAcknowledgement(current, signal, nowMs)) {
                noteLabel(current, call, fleet);
                return join(current, call, priority, nowMs);
            }
        }

        Ruling ruling = raiser.raise(signal, call.track, call.source, fleet, nowMs);
        if (ruling.result() != Result.FULL) {
            Case raised = Objects.requireNonNull(ruling.on());
            raised.trace.isByIdentityAlone = !call.isOnTrack;
            raised.alert.priority = priority;
            if (doubt != null) {
                raised.alert.doubt = doubtAbout(signal);
                // What has been weighed here must not end it when it comes again.
                raised.saidMs = Math.max(raised.saidMs, doubt.madeMs());
            }
            if (current != null) {
                current.standDown("A later call has an alert of its own.", nowMs);
                cases.touch(current);
            }
        }
        return ruling;
    }

    /** An officer's call is over only if an alert that had it is closed. It joins another only by its track or its identity. */
    private Ruling hearOfficer(Call call, Fleet fleet, long nowMs) {
        Signal signal = call.signal;
        boolean isOfOneCraft = call.isOfTrack() || call.caller.equals(signal.sighting());
        Case resent = cases.withKey(signal.key()).stream()
                .filter(one -> one.alert.into == 0 && (isOfOneCraft || one.trace.fits(call.caller, fleet)))
                .min(Comparator.comparing(one -> !one.stands()))
                .orElse(null);
        if (resent != null) {
            return Ruling.standing(resent);
        }
        if (endings.of(signal.key()).stream().anyMatch(close -> isOfOneCraft || call.mayBeFrom(close.craft()))) {
            return new Ruling(Result.OVER, null);
        }
        Case current = ownCasesOf(call, fleet)
                .filter(one -> one.stands() && mayJoin(call, one, fleet))
                .findFirst()
                .orElse(null);
        if (current == null) {
            Ruling ruling = raiser.raise(signal, call.track, call.source, fleet, nowMs);
            if (ruling.result() != Result.FULL) {
                Objects.requireNonNull(ruling.on()).trace.isByIdentityAlone = !call.isOfTrack();
            }
            return ruling;
        }
        noteLabel(current, call, fleet);
        current.alert.isActive = true;
        current.alert.isStale = false;
        if (signal.type() == Signal.Type.CALL) {
            current.alert.doubt = null;
            current.soundAgain(nowMs);
        }
        return join(current, call, signal.priority(), nowMs);
    }

    private static boolean mayJoin(Call call, Case one, Fleet fleet) {
        Craft shared = one.track == call.track ? fleet.craft(call.track) : null;
        return shared == null || new SharedTrack(shared, fleet).mayJoin(call, one);
    }

    /** The likeliest first. A track that it names may have ended, or be on a silent shard. */
    private Stream<Case> ownCasesOf(Call call, Fleet fleet) {
        Signal signal = call.signal;
        if (call.isOfTrack()) {
            return cases.onTrack(call.track).stream().sorted(Comparator.comparing(one -> !one.made.names(call.track)));
        }
        var own = new ArrayList<>(cases.onTrack(call.track));
        if (signal.track() != 0) {
            own.addAll(callers.boundTo(signal));
        }
        if (signal.casualtyKey() != Identity.NONE && !call.awaitsTrack) {
            own.addAll(cases.answeringTo(signal.casualtyKey()).stream()
                    .filter(one -> (one.track == 0 || call.track == 0) && one.trace.isSurely(call.caller, fleet))
                    .toList());
        }
        return own.stream();
    }

    /** A late call goes to any ship that could have sailed from its place since. A newer one from there may show that it has not. */
    private boolean leavesANamesake(Call call, Fleet fleet) {
        Craft craft = fleet.craft(call.track);
        if (craft == null || call.signal.sighting().mayBe(craft.sighting())) {
            return false;
        }
        List<Case> misplaced = cases.onTrack(call.track).stream()
                .filter(one -> one.stands() && one.trace.isOnlyWithinReach())
                .toList();
        for (Case one : misplaced) {
            one.leaveTrack();
            cases.touch(one);
            fleet.mark(call.track, Emergency.NONE, 0);
        }
        return !misplaced.isEmpty();
    }

    private static void noteLabel(Case current, Call call, Fleet fleet) {
        Craft craft = fleet.craft(call.track);
        if (craft != null) {
            boolean isByLabel = !call.isOfTrack() && Callers.labelOf(craft, call.signal.identityKey(), fleet) != null;
            Signal earlier = current.asCallByLabelOf(craft, fleet);
            if (isByLabel && earlier == null) {
                current.ownSaidMs = current.lastOwnCallMs();
                current.ownEmergency = current.gravestOwnCall();
                current.noteCallByLabel(call.signal);
            } else if (!isByLabel) {
                current.ownSaidMs = Math.max(current.ownSaidMs, call.signal.madeMs());
                current.ownEmergency = Gravity.graverOf(current.ownEmergency, call.signal.emergency());
                if (earlier != null) {
                    current.noteCallByLabel(earlier);
                }
            }
        }
    }

    /** Those on its track, and those of its identity that are not another craft's. */
    private List<Case> relatedTo(Call call, Fleet fleet) {
        var related = new ArrayList<>(cases.onTrack(call.track));
        if (call.signal.identity() != null || related.isEmpty()) {
            for (Case one : cases.answeringTo(call.signal.identityKey())) {
                if ((one.track == 0 || one.track != call.track) && one.trace.fits(call.caller, fleet)) {
                    related.add(one);
                }
            }
        }
        return related;
    }

    /** Its craft's endings that it is dated before. A case outlasts its row in {@link Endings}, or the other way round. */
    private List<Ending> endingsAfter(Call call, List<Case> related, Fleet fleet, long nowMs) {
        List<Ending> all = endings.of(call.signal.identityKey());
        all.removeIf(end -> !call.mayBeFrom(end.craft()) || mayBeAnothers(end, call.caller, fleet));
        long identity = call.signal.identityKey();
        for (Case one : related) {
            // Under another identity, only the tracker's word makes it the same craft: a supervisor's may be taken
            // back.
            boolean isSameCraft = identity == Identity.NONE || (call.isOnTrack && !one.isLabelled());
            one.endings(fleet).stream()
                    .filter(end -> isSameCraft || end.identity() == identity)
                    .forEach(all::add);
        }
        all.removeIf(end -> !end.covers(call.signal, nowMs));
        return all;
    }

    private boolean mayBeAnothers(Ending end, Sighting caller, Fleet fleet) {
        return end.shown() == null
                && end.craft().track() == 0
                && !callers.of(end.craft(), fleet).stream().allMatch(caller::mayBe);
    }

    /** Only its words can be news. */
    private Ruling repeated(Signal signal, List<Case> related, long nowMs) {
        Case last = related.stream()
                .filter(one -> one.alert.into == 0)
                .max(BY_LAST_CALL)
                .orElse(null);
        if (last != null && last.isOpen() && last.quote(signal.sensor(), signal.text(), 0, nowMs)) {
            cases.touch(last);
        }
        return new Ruling(Result.OVER, last);
    }

    /** Its cancellation has come first. It leaves the same inactive alert as if it had not. */
    private Ruling overtaken(Call call, Ending cancellation, Fleet fleet, long nowMs) {
        Ruling ruling = raiser.raise(call.signal, call.track, call.source, fleet, nowMs);
        if (ruling.result() == Result.FULL) {
            return ruling;
        }
        Case raised = Objects.requireNonNull(ruling.on());
        if (!call.signal.sensor().equals(cancellation.sensor())) {
            raised.alert.doubt = doubtAbout(call.signal);
        }
        canceller.cancel(raised, cancellation, fleet, nowMs);
        return new Ruling(Result.OVER, raised);
    }

    private static String doubtAbout(Signal call) {
        return call.sensor()
                + " dates this call before a cancellation or a close. It is a new call if that clock is slow or was put back.";
    }

    private static List<Case> cancelledAmong(List<Case> related) {
        return related.stream()
                .filter(one -> one.isOpen() && one.cancelledMs != 0)
                .toList();
    }

    private static @Nullable Case reopenedIfMany(List<Case> cancelled, long nowMs) {
        if (cancelled.size() < MOST_CANCELLED) {
            return null;
        }
        Case last = Collections.max(cancelled, BY_LAST_CALL);
        last.cancelledMs = 0;
        last.alert.isActive = true;
        last.notes.remark("This craft calls and cancels again and again.", nowMs);
        last.soundAgain(nowMs);
        return last;
    }

    /** No acknowledgement or shelving covers a signal that follows a long silence, nor new words. */
    private static boolean isBeyondAcknowledgement(Case current, Signal signal, long nowMs) {
        boolean hasNewWords = signal.type() == Signal.Type.MENTION
                && !current.isCall()
                && !Objects.equals(signal.text(), current.alert.text);
        return (current.alert.acknowledged != null || current.alert.shelved != null)
                && (current.alert.isStale || hasNewWords)
                && isNews(current, signal, nowMs);
    }

    private static boolean isNews(Case current, Signal signal, long nowMs) {
        long latestMs = Math.min(signal.latestMs(), current.witnesses.latestMs(signal, nowMs));
        return !current.witnesses.haveBrought(signal, nowMs)
                && (signal.madeMs() > current.saidMs || latestMs > current.heardMs);
    }

    private Ruling join(Case current, Call call, Priority priority, long nowMs) {
        Signal signal = call.signal;
        boolean wasOver = current.withstoodMs != 0 || nowMs - current.heardMs >= Casualties.HOLD_MS;
        boolean isNew = signal.type() == Signal.Type.CALL || !current.gist.includes(signal);
        if (current.isOfficers() && wasOver && isNew && !signal.isOfficers() && isNews(current, signal, nowMs)) {
            // But for its officer's call, this alert would have ended or gone stale, and the signal would have had its
            // own.
            current.withstoodMs = signal.type() == Signal.Type.CALL ? 0 : current.withstoodMs;
            current.soundAgain(nowMs);
        }
        current.made.add(signal);
        if (!call.isOnTrack || current.alert.place == null) {
            current.trace.locate(signal, nowMs);
        }
        if (current.quote(signal, nowMs)) {
            current.soundForWords(signal.text(), nowMs);
        }
        current.credit(signal.sensor(), priority, signal.text());
        if (signal.type() == Signal.Type.MENTION) {
            current.keepMention(signal);
        }
        if (signal.type() == Signal.Type.CALL || !current.isCall()) {
            renew(current, signal, priority, nowMs);
        }
        if (current.track == 0 && call.track != 0) {
            current.placeOn(call.track);
        } else if (current.track == 0 && current.isActive() && !current.alert.isLost) {
            current.alert.track = 0;
        }
        if (current.calledAs == Identity.NONE) {
            current.calledAs = signal.identityKey();
        }
        current.trace.isByIdentityAlone &= !call.isOfTrack();
        cases.touch(current);
        return Ruling.standing(current);
    }

    private static void renew(Case current, Signal signal, Priority priority, long nowMs) {
        if (signal.type() == Signal.Type.CALL && !current.isCall()) {
            current.becomeCall();
        }
        current.signal(signal.emergency(), nowMs);
        boolean isRepeat = current.witnesses.haveBrought(signal, nowMs);
        boolean isLatest = !isRepeat && signal.madeMs() >= current.saidMs;
        if (current.alert.doubt == null || isLatest) {
            current.raiseTo(priority, nowMs);
        }
        if ((current.alert.isStale || current.alert.isLost) && !isNews(current, signal, nowMs)) {
            return;
        }
        if (current.alert.doubt != null && isLatest) {
            current.alert.doubt = null;
            current.soundAgain(nowMs);
        }
        current.alert.isActive = true;
        current.alert.isStale = false;
        current.alert.isLost = false;
        if (!isRepeat) {
            current.saidMs = Math.max(current.saidMs, signal.madeMs());
            current.heardMs = nowMs;
        }
        current.witnesses.add(signal, nowMs);
    }
}
