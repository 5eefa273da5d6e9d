package harborwatch.alerts;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertOutcome.Result;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Place;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a call or a mention belongs to an alert, is one that is over, or raises a new alert. Calls and cancellations count
 * in the order in which they were made, however late or often they come. Where that order cannot be known, the call is shown
 * with the doubt.
 */
final class Calls {
    /** A sender whose time is this close to the cluster's has a good clock. */
    private static final long PROMPT_MS = 2_000;

    /** Calls that have neither an identity nor a track are one craft's if they are this close, besides their errors. */
    private static final double NAMELESS_M = 1_852;

    /** A craft that has left this many open goes on with its last, so that it cannot use up its sensor's room. */
    static final int MOST_CANCELLED = 10;

    private static final Comparator<Case> BY_LAST_CALL = Comparator.comparingLong(one -> one.saidMs);

    private static final String SLOW_CLOCK =
            "%s dates this call before a cancellation or a close. It is a new call if that clock is slow.";
    private static final String FAR_CANCELLATION = "This identity has since cancelled a call, but from far away.";

    private final Cases cases;
    private final Cancellations cancellations;
    private final Raiser raiser;

    Calls(Cases cases, Cancellations cancellations, Raiser raiser) {
        this.cases = cases;
        this.cancellations = cancellations;
        this.raiser = raiser;
    }

    /** A cancellation or a close, which ends the calls that were made before it. */
    private record End(long saidMs, String sensor, boolean isSurelyItsOwn) {}

    /** @param track its craft's, or 0 */
    Ruling hear(Signal call, long track, String source, Fleet fleet, long nowMs) {
        List<Case> related = relatedTo(call, track);
        Case current = related.stream()
                .filter(Case::stands)
                .max(Comparator.comparing(Case::isActive).thenComparing(one -> one.track != 0))
                .orElse(null);
        if (current != null) {
            current.putBefore(call.saidMs(), nowMs);
            if (goesOn(current, call)) {
                return join(current, call, track, nowMs);
            }
        }

        End end = endAfter(call, related, fleet.craft(track), nowMs);
        if (end != null && end.isSurelyItsOwn && isSurelyBefore(call, end, related)) {
            return overtaken(call, related);
        }
        List<Case> cancelled = related.stream()
                .filter(one -> one.isOpen() && one.cancelledMs != 0)
                .toList();
        if (current == null && end == null && cancelled.size() >= MOST_CANCELLED && call.type() == Signal.Type.CALL) {
            return join(reopen(Collections.max(cancelled, BY_LAST_CALL), nowMs), call, track, nowMs);
        }
        Case raised = raiser.raise(call, track, source, nowMs);
        if (raised == null) {
            return new Ruling(Result.FULL, raiser.countInStorm(call, source, nowMs));
        }
        if (end != null) {
            raised.alert.doubt = end.isSurelyItsOwn ? SLOW_CLOCK.formatted(call.sensor()) : FAR_CANCELLATION;
            // What has been weighed here must not end it when it comes again.
            raised.saidMs = end.saidMs;
        }
        if (current != null) {
            current.alert.isActive = false;
            current.alert.isLost = false;
            current.note(Alert.SYSTEM, "A later call has an alert of its own.", nowMs);
            cases.touch(current);
        }
        return Ruling.standing(raised);
    }

    private static Case reopen(Case cancelled, long nowMs) {
        cancelled.cancelledMs = 0;
        cancelled.note(Alert.SYSTEM, "This craft calls and cancels again and again.", nowMs);
        cancelled.soundAgain(nowMs);
        return cancelled;
    }

    /** Those on its track, and its caller's unless they may be another ship's with the same identity. */
    private List<Case> relatedTo(Signal call, long track) {
        var related = new ArrayList<>(cases.onTrack(track));
        if (call.identity() != null) {
            for (Case one : cases.answeringTo(call.identityKey())) {
                boolean isItsPast = one.track != track && !one.isActive() && one.witnesses.haveBrought(call);
                if (one.track == 0 || track == 0 || isItsPast) {
                    related.add(one);
                }
            }
        } else if (track == 0) {
            related.addAll(cases.matching(one -> isSameNameless(one, call)));
        }
        return related;
    }

    private static boolean isSameNameless(Case one, Signal call) {
        Place place = Objects.requireNonNull(call.place());
        return one.calledAs == Identity.NONE
                && one.alert.emergency == call.emergency()
                && one.alert.place != null
                && place.metresTo(one.alert.place) < NAMELESS_M + place.errM() + one.alert.place.errM();
    }

    /** An acknowledgement does not cover a call that follows a long silence, nor new words. */
    private static boolean goesOn(Case current, Signal call) {
        boolean hasNewWords = call.type() == Signal.Type.MENTION
                && current.alert.emergency == call.emergency()
                && !Objects.equals(call.text(), current.alert.text);
        boolean isFresh = !current.alert.isStale && !hasNewWords;
        return isFresh || current.alert.acknowledged == null || !isNews(current, call);
    }

    private static boolean isNews(Case current, Signal call) {
        return call.saidMs() > current.saidMs
                || (current.witnesses.latestMs(call) > current.heardMs && !current.witnesses.haveBrought(call));
    }

    private Ruling join(Case current, Signal call, long track, long nowMs) {
        boolean isCall = call.type() == Signal.Type.CALL;
        boolean isMentioned = current.alert.emergency == Emergency.NONE;
        boolean isSilent = current.alert.isStale || current.alert.isLost;
        if ((isCall || isMentioned) && (!isSilent || isNews(current, call))) {
            if (isCall && (isMentioned || call.saidMs() >= current.saidMs)) {
                current.signal(call.emergency(), nowMs);
            } else if (current.alert.priority == Priority.CAUTION && call.tellsOfTrouble()) {
                current.escalate(Priority.WARNING, nowMs);
            }
            if (current.alert.doubt != null && call.saidMs() >= current.saidMs) {
                current.alert.doubt = null;
                current.soundAgain(nowMs);
            }
            current.alert.isActive = true;
            current.alert.isStale = false;
            current.alert.isLost = false;
            current.saidMs = Math.max(current.saidMs, call.saidMs());
            current.heardMs = nowMs;
            current.witnesses.add(call);
        }
        if (current.track == 0 && track != 0) {
            current.placeOn(track);
        } else if (current.track == 0 && current.isActive()) {
            current.alert.track = 0;
        }
        if (current.calledAs == Identity.NONE) {
            current.calledAs = call.identityKey();
        }
        if (current.alert.place == null) {
            current.alert.place = call.place();
        }
        if (current.alert.text == null) {
            current.alert.text = call.text();
        } else if (call.text() != null && !call.text().equals(current.alert.text)) {
            current.note(Alert.SYSTEM, "%s heard: %s".formatted(call.sensor(), call.text()), nowMs);
        }
        cases.touch(current);
        return Ruling.standing(current);
    }

    /** The last end that the call is dated before, if any. One that is surely its own comes first. */
    private @Nullable End endAfter(Signal call, List<Case> related, @Nullable Craft caller, long nowMs) {
        Stream<End> ofCases = related.stream()
                .filter(one -> one.cancelledMs != 0 || wasClosedOn(one, call))
                .map(one -> new End(Math.max(one.cancelledMs, one.saidMs + 1), one.cancelledBy, true));
        Stream<End> remembered = cancellations.of(call.identityKey()).stream()
                .filter(one -> one.isFrom(caller))
                .map(one -> new End(
                        one.saidMs(),
                        one.sensor(),
                        (caller != null && caller.track() == one.track()) || one.isNear(call.place(), nowMs)));
        return Stream.concat(ofCases, remembered)
                .filter(end -> end.saidMs > call.saidMs())
                // One that a wrong clock has dated would hide every call until then. If the call is ahead too, it is
                // the cluster's clock that is slow.
                .filter(end -> !Case.isAhead(end.saidMs, nowMs) || call.saidMs() > nowMs + PROMPT_MS)
                .max(Comparator.comparing(End::isSurelyItsOwn).thenComparingLong(End::saidMs))
                .orElse(null);
    }

    /** Closing a mention does not answer a call. */
    private static boolean wasClosedOn(Case one, Signal call) {
        return !one.isOpen()
                && one.alert.into == 0
                && (one.alert.emergency != Emergency.NONE || call.type() == Signal.Type.MENTION);
    }

    private static boolean isSurelyBefore(Signal call, End end, List<Case> related) {
        return call.sensor().equals(end.sensor)
                || call.latestMs() < Math.max(end.saidMs, call.saidMs() + PROMPT_MS)
                || related.stream()
                        .anyMatch(one -> one.witnesses.haveBrought(call) || one.witnesses.latestMs(call) < end.saidMs);
    }

    /** The age that a sensor states may itself come from a slow clock, so a cancelled alert that is still open shows the call. */
    private Ruling overtaken(Signal call, List<Case> related) {
        Case last = related.stream()
                .filter(one -> one.alert.into == 0)
                .max(BY_LAST_CALL)
                .orElse(null);
        if (last != null
                && last.isOpen()
                && !last.witnesses.include(call.sensor())
                && !call.sensor().equals(last.cancelledBy)) {
            last.alert.doubt = SLOW_CLOCK.formatted(call.sensor());
            last.witnesses.add(call);
            cases.touch(last);
        }
        return new Ruling(Result.OVER, last);
    }
}
