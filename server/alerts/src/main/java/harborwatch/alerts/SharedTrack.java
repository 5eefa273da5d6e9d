package harborwatch.alerts;

import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import org.jspecify.annotations.Nullable;

/**
 * Says when an officer's call shares its track's alert. A merge of alerts cannot be taken back, so while a guess or a correction is
 * all that has put two calls on one track, each keeps its own.
 */
record SharedTrack(Craft craft, Fleet fleet) {
    /** For a case on this track. */
    boolean mayJoin(Calls.Call call, Case one) {
        Signal signal = call.signal();
        if (!signal.isOfficers() && !one.isOfficers()) {
            return true;
        }
        boolean isByLabel = !call.isOfTrack() && Callers.labelOf(craft, signal.identityKey(), fleet) != null;
        if (labelOf(one) != (isByLabel ? signal.identityKey() : Identity.NONE)
                || one.wasMergedAway
                || formerCraftOf(one, fleet) != null) {
            return false;
        }
        Sighting stated = signal.sighting();
        return !signal.isOfficers()
                || (call.isOfTrack() && isSurelyHere(one))
                || (one.made.namesATrack() && stated.match(craft.sighting()) == Sighting.Match.SAME)
                || agree(one.trace.byOfficer(), stated);
    }

    /** For two cases on this track, of which one at least is an officer's. */
    boolean mayUnite(Case one, Case other) {
        if (labelOf(one) != labelOf(other)
                || one.wasMergedAway
                || other.wasMergedAway
                || formerCraftOf(one, fleet) != null
                || formerCraftOf(other, fleet) != null
                || one.made.areForAnotherCraftThan(other.made)) {
            return false;
        }
        return (one.made.namesATrack() && isSurelyHere(other))
                || (other.made.namesATrack() && isSurelyHere(one))
                || agree(one.trace.byOfficer(), other.trace.byOfficer());
    }

    /** What goes on of the track that its officer chose, if a supervisor has merged or ended that. It is hidden until that is undone. */
    static @Nullable Craft formerCraftOf(Case one, Fleet fleet) {
        long[] heirs = one.made.officers().stream()
                .filter(call -> call.track() != 0)
                .mapToLong(call -> fleet.heirOf(call.track()))
                .distinct()
                .toArray();
        return heirs.length == 1 && heirs[0] != one.track ? fleet.craft(heirs[0]) : null;
    }

    /** The hidden track has left this shard, or has ended. */
    static boolean hasLostItsFormerCraft(Case one, Fleet fleet) {
        return one.wasMergedAway && one.stands() && formerCraftOf(one, fleet) == null;
    }

    private long labelOf(Case one) {
        return one.asCallByLabelOf(craft, fleet) == null ? Identity.NONE : one.calledAs;
    }

    private static boolean isSurelyHere(Case one) {
        return one.made.namesATrack() || one.trace.wasOnTheSpot();
    }

    /** Whether this craft can have called from both. */
    private boolean agree(@Nullable Sighting one, @Nullable Sighting other) {
        return one == null
                || other == null
                || one.place() == null
                || other.place() == null
                || asThisCraft(one).match(asThisCraft(other)) == Sighting.Match.SAME;
    }

    private Sighting asThisCraft(Sighting stated) {
        return new Sighting(craft.sighting().identity(), 0, stated.place(), stated.timeMs(), craft.speedMps(), false);
    }
}
