package harborwatch.alerts;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Priority;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps alerts and tracks in step: a casualty has exactly one active alert, and a track shows the emergency of that. */
final class Casualties {
    /** An unanswered call is repeated about every four minutes. */
    static final long HOLD_MS = 900_000;

    /** A plot cannot say that a transponder has stopped signalling. */
    private static final long HOLD_ON_PLOTS_MS = 1_800_000;

    private static final Comparator<Case> GRAVEST_LAST =
            Comparator.comparingInt(one -> Gravity.ofWords(one.alert.priority, one.alert.emergency, one.isOfficers()));

    private final Cases cases;
    private final Raiser raiser;
    private final Canceller canceller;

    Casualties(Cases cases, Raiser raiser, Canceller canceller) {
        this.cases = cases;
        this.raiser = raiser;
        this.canceller = canceller;
    }

    /** For a case that may have lost its track. Its alert then stays on the list, and names the track that it had. */
    void noteAnchor(Case one, long nowMs) {
        if (one.track == 0 && one.alert.track != 0 && one.isActive() && !one.alert.isLost) {
            one.alert.isActive = one.isOfficers();
            one.alert.isLost = true;
            one.trace.loseTrack(nowMs);
        }
        cases.touchLazily(one);
    }

    /** Gives an officer's call back to the craft that it was entered for, once a supervisor's merge or end of that is undone. */
    void followUndoing(Case one, Fleet fleet) {
        Craft own = one.stands() && one.isOfficers() ? SharedTrack.formerCraftOf(one, fleet) : null;
        if (own != null && own.isOnScreen()) {
            leaveSurvivor(one, fleet);
            one.placeOn(own.track());
        } else if (own != null && !one.wasMergedAway) {
            one.wasMergedAway = true;
            cases.touch(one);
        }
    }

    /** The same when another shard says that it shows that craft. {@link KeySearch} then takes the alert there. */
    void followUndoing(long key, long track, int shard, Fleet fleet, long nowMs) {
        for (Case one : cases.withKey(key)) {
            if (SharedTrack.hasLostItsFormerCraft(one, fleet) && one.track != track) {
                leaveSurvivor(one, fleet);
                one.sought = new SoughtTrack(track, List.of(shard), nowMs);
            }
        }
    }

    private void leaveSurvivor(Case one, Fleet fleet) {
        if (one.isCall() && one.track != 0) {
            fleet.mark(one.track, Emergency.NONE, 0);
            cases.onTrack(one.track).forEach(cases::touch);
        }
        one.leaveTrack();
        one.calledAs = Identity.NONE;
        one.alert.identity = null;
        one.made.officers().stream()
                .filter(call -> call.track() != 0)
                .findFirst()
                .ifPresent(call -> {
                    one.calledAs = call.identityKey();
                    one.alert.identity = call.identity();
                });
        cases.touch(one);
    }

    /** Of one craft's alerts, leaves one that stands, and one for each cancellation. */
    void unite(List<Case> related, Fleet fleet, long nowMs) {
        var kept = new ArrayList<Case>();
        List<Case> candidates = related.stream()
                .filter(one -> one.stands() || (one.isOpen() && one.cancelledMs != 0))
                .sorted(Case.OLDEST_FIRST)
                .toList();
        for (Case one : candidates) {
            kept.stream()
                    .filter(older -> older.cancelledMs == one.cancelledMs && areOneCrafts(older, one, fleet))
                    .findFirst()
                    .ifPresentOrElse(older -> absorb(older, one, fleet, nowMs), () -> kept.add(one));
        }
    }

    private static boolean areOneCrafts(Case older, Case younger, Fleet fleet) {
        if ((older.isKnownOnlyByKey() || younger.isKnownOnlyByKey())
                && younger.made.keys().stream().anyMatch(older.made::has)) {
            return true;
        }
        Sighting craft = younger.trace.last(fleet);
        if (!older.isOfficers() && !younger.isOfficers()) {
            return older.trace.fits(craft, fleet);
        }
        if (older.track != 0 || younger.track != 0) {
            Craft shared = older.track == younger.track ? fleet.craft(older.track) : null;
            return shared != null && new SharedTrack(shared, fleet).mayUnite(older, younger);
        }
        return older.calledAs != Identity.NONE
                && older.sought == null
                && younger.sought == null
                && older.trace.isSurely(craft, fleet);
    }

    /** @param isAnswered a signal of this step accounts for the track's emergency, though it has raised nothing */
    void reconcile(long track, boolean isAnswered, Fleet fleet, long nowMs) {
        Craft craft = fleet.craft(track);
        if (craft != null) {
            cases.onTrack(track).forEach(one -> splitMistaken(one, craft, fleet, nowMs));
        }
        if (craft != null
                && releaseMistaken(craft, fleet)
                && cases.onTrack(track).isEmpty()) {
            fleet.mark(track, Emergency.NONE, 0);
            return;
        }
        unite(cases.onTrack(track), fleet, nowMs);
        if (craft != null
                && craft.emergency() != Emergency.NONE
                && !isAnswered
                && cases.onTrack(track).isEmpty()) {
            raiser.raiseFor(track, craft.emergency(), craft.timeMs(), nowMs);
            for (Case second : cases.onTrack(track)) {
                explainSecondPlace(second, craft, fleet.alarmSharedFrom(track), nowMs);
            }
        }
        List<Case> own = cases.onTrack(track);
        own.stream()
                .filter(one -> one.isActive() || (one.isOpen() && one.alert.track != track))
                .forEach(one -> describe(one, craft));
        if (craft != null && (isAnswered || !own.isEmpty())) {
            Case shown = own.stream()
                    .filter(one -> signals(one, craft))
                    .max(GRAVEST_LAST)
                    .orElse(null);
            fleet.mark(
                    track, shown == null ? Emergency.NONE : shown.alert.emergency, shown == null ? 0 : shown.heardMs);
        }
    }

    /** Each alert names the other's track. An officer's call is copied under a key of its own, so that one close ends one alert. */
    private void explainSecondPlace(Case second, Craft craft, long firstTrack, long nowMs) {
        if (firstTrack == 0) {
            return;
        }
        String doubt = "Radar cannot tell whether the casualty is track %s or track %s, so each has an alert."
                .formatted(TrackRows.idText(firstTrack), TrackRows.idText(craft.track()));
        for (Case first : cases.onTrack(firstTrack)) {
            if (first.stands()) {
                for (Signal call : first.made.officers()) {
                    second.made.add(new Signal(
                            call.type(),
                            call.emergency(),
                            call.sensor(),
                            null,
                            call.saidMs(),
                            call.latestMs(),
                            craft.place(),
                            call.text(),
                            craft.track()));
                }
                second.alert.sensor = first.alert.sensor;
                second.quote(first.alert.sensor, first.alert.text, first.wordsGravity, nowMs);
                first.notes.remark(doubt, nowMs);
                cases.touch(first);
            }
        }
        second.notes.remark(doubt, nowMs);
    }

    /** Once a supervisor has taken an identity back, its caller is a casualty of its own again. */
    private void splitMistaken(Case shared, Craft craft, Fleet fleet, long nowMs) {
        Signal call = shared.callByLabel;
        if (call != null && hasLostItsLabel(shared, craft, fleet)) {
            shared.callByLabel = null;
            if (shared.ownSaidMs < shared.saidMs) {
                shared.saidMs = shared.ownSaidMs;
                shared.witnesses.clear();
            }
            if (shared.ownEmergency != Emergency.NONE) {
                shared.show(shared.ownEmergency, nowMs);
            }
            shared.calledAs = craft.sentIdentity();
            shared.alert.identity = Identity.text(craft.sentIdentity(), craft.identity());
            shared.given = craft.shownIdentity();
            shared.trace.disown(call.place());
            shared.alert.text = Objects.equals(shared.alert.text, call.text()) ? null : shared.alert.text;
            cases.touch(shared);
            Ruling ruling = raiser.raise(call, 0, shared.source, fleet, nowMs);
            Case raised = Objects.requireNonNull(ruling.on());
            raised.trace.isByIdentityAlone = true;
            raised.notes.inherit(shared.notes);
            canceller.catchUp(shared, fleet, nowMs);
            canceller.catchUp(raised, fleet, nowMs);
        }
    }

    /** Whether a correction has been taken back that put the case, or a call in it, on its track. */
    boolean isMistaken(Case one, Craft craft, Fleet fleet) {
        return hasLostItsLabel(one, craft, fleet) || isAnothers(one, craft, fleet);
    }

    private static boolean hasLostItsLabel(Case shared, Craft craft, Fleet fleet) {
        return shared.callByLabel != null
                && shared.stands()
                && !answersTo(shared.callByLabel.identityKey(), craft, fleet);
    }

    private static boolean isAnothers(Case one, Craft craft, Fleet fleet) {
        if (!one.isActive()
                || !one.trace.isByIdentityAlone
                || one.alert.track != one.track
                || answersTo(one.calledAs, craft, fleet)) {
            return false;
        }
        boolean wasGiven = one.calledAs == one.given && one.calledAs != one.sends;
        return wasGiven
                || Callers.namesakes(one.calledAs, fleet).stream()
                        .anyMatch(caller -> caller.suppressedFor() == 0
                                && caller.place().metresTo(craft.place()) < Sighting.CALL_M);
    }

    private static boolean answersTo(long identity, Craft craft, Fleet fleet) {
        return identity == craft.sentIdentity()
                || identity == craft.shownIdentity()
                || Callers.labelOf(craft, identity, fleet) != null;
    }

    /** Lets go of the alerts that were on a track only for a correction which a supervisor has taken back. */
    private boolean releaseMistaken(Craft craft, Fleet fleet) {
        List<Case> mistaken = cases.onTrack(craft.track()).stream()
                .filter(one -> isAnothers(one, craft, fleet))
                .toList();
        for (Case one : mistaken) {
            one.leaveTrack();
            cases.touch(one);
        }
        return !mistaken.isEmpty();
    }

    private void describe(Case one, @Nullable Craft craft) {
        one.alert.track = one.track;
        if (craft != null) {
            if (isNamedByAFormerLabel(one, craft)) {
                one.calledAs = Identity.NONE;
                one.alert.identity = null;
            }
            one.alert.identity = craft.identity() == null ? one.alert.identity : craft.identity();
            one.trace.follow(craft);
            one.sends = craft.sentIdentity();
            one.calledAs = one.calledAs == Identity.NONE ? one.sends : one.calledAs;
            one.given = craft.shownIdentity();
        }
        cases.touchLazily(one);
    }

    /** An officer has chosen the track, and it has no name but one that a supervisor has since taken back. */
    private static boolean isNamedByAFormerLabel(Case one, Craft craft) {
        return one.isLabelled()
                && one.given != craft.shownIdentity()
                && one.made.namesATrack()
                && (one.calledAs == one.given || one.calledAs == Identity.NONE);
    }

    /** Most calls are sent once, and not every sensor passes them on, so it takes calm reports over a long time to end one. */
    private static boolean signals(Case one, Craft craft) {
        long calmMs = craft.timeMs() - one.heardMs;
        boolean hasLapsed = craft.sentIdentity() == Identity.NONE
                ? calmMs >= HOLD_MS
                : craft.namedMs() - one.heardMs >= HOLD_MS || calmMs >= HOLD_ON_PLOTS_MS;
        return one.isActive()
                && (!hasLapsed || one.isOfficers())
                && one.alert.priority == Priority.EMERGENCY
                && (one.alert.doubt == null || craft.isOnlyCalled());
    }

    private void absorb(Case older, Case younger, Fleet fleet, long nowMs) {
        Craft craft = fleet.craft(older.track);
        Signal olderCall = craft == null ? null : older.asCallByLabelOf(craft, fleet);
        Signal youngerCall = craft == null ? null : younger.asCallByLabelOf(craft, fleet);
        if (olderCall == null || youngerCall == null) {
            older.ownSaidMs = Math.max(
                    olderCall == null ? older.lastOwnCallMs() : 0, youngerCall == null ? younger.lastOwnCallMs() : 0);
            older.ownEmergency = Gravity.graverOf(
                    olderCall == null ? older.gravestOwnCall() : Emergency.NONE,
                    youngerCall == null ? younger.gravestOwnCall() : Emergency.NONE);
            Stream.of(olderCall, youngerCall, younger.callByLabel)
                    .filter(Objects::nonNull)
                    .forEach(older::noteCallByLabel);
        }
        if (younger.isCall() && !older.isCall()) {
            older.becomeCall();
        }
        boolean hasOtherWords = older.quote(younger.alert.sensor, younger.alert.text, younger.wordsGravity, nowMs);
        older.credit(younger.alert.sensor, younger.alert.priority, younger.alert.text);
        older.raiseTo(younger.alert.priority, nowMs);
        older.signal(younger.alert.emergency, nowMs);
        boolean isNews = (older.alert.isStale && !younger.alert.isStale)
                || (older.alert.doubt != null && younger.alert.doubt == null)
                || (younger.isCall()
                        && younger.alert.acknowledged == null
                        && younger.made.hasOfficersBeyond(older.made));
        if (isNews) {
            older.soundAgain(nowMs);
        }
        if (hasOtherWords && younger.alert.acknowledged == null) {
            older.soundForWords(younger.alert.text, nowMs);
        }
        if (older.alert.acknowledged == null
                && (older.isCall() || !hasOtherWords)
                && !older.made.hasOfficersBeyond(younger.made)
                && older.alert.emergency == younger.alert.emergency
                && older.alert.priority == younger.alert.priority) {
            older.alert.acknowledged = younger.alert.acknowledged;
        }
        older.alert.isActive |= younger.alert.isActive;
        older.alert.isLost &= younger.alert.isLost;
        older.alert.isStale &= younger.alert.isStale;
        older.alert.doubt = younger.alert.doubt == null ? null : older.alert.doubt;
        if (younger.alert.shelved == null && older.alert.shelved != null) {
            older.alert.shelved = null;
            older.shelvedIn = older.alert.version + 1;
        }
        older.made.addAll(younger.made);
        older.sought = older.sought == null && older.track == 0 ? younger.sought : older.sought;
        older.gist.addAll(younger.gist);
        older.elsewhere.addAll(younger.elsewhere);
        younger.mentions.forEach(older::keepMention);
        older.noteAbsorbed(younger);
        older.trace.absorb(younger.trace, nowMs);
        older.calledAs = older.calledAs == Identity.NONE ? younger.calledAs : older.calledAs;
        older.heardMs = Math.max(older.heardMs, younger.heardMs);
        if (younger.isCall() == older.isCall()) {
            older.saidMs = Math.max(older.saidMs, younger.saidMs);
            older.witnesses.addAll(younger.witnesses);
        }
        cases.merge(younger, older, nowMs);
    }
}
