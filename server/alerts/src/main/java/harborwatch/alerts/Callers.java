package harborwatch.alerts;

import harborwatch.model.Identity;
import harborwatch.model.alert.Craft;
import harborwatch.model.alert.Fleet;
import harborwatch.model.alert.Sighting;
import harborwatch.model.alert.Signal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds those of a shard's craft that may have sent a signal, whether they have a track or only an alert. */
record Callers(Cases cases) {
    /** One for each craft. */
    List<Sighting> of(Sighting signal, Fleet fleet) {
        return signal.candidatesAmong(namesakes(signal.identity(), fleet), casualties(signal, fleet));
    }

    boolean isAmbiguous(Ending ending, Fleet fleet) {
        return ending.shown() == null && of(ending.craft(), fleet).size() > 1;
    }

    static List<Craft> namesakes(long identity, Fleet fleet) {
        return identity == Identity.NONE ? List.of() : fleet.answeringTo(identity);
    }

    /** The text of an identity that a craft has only because a supervisor gave it, or merged its sender into it. Else null. */
    static @Nullable String labelOf(Craft craft, long identity, Fleet fleet) {
        return identity == Identity.NONE || identity == craft.sentIdentity()
                ? null
                : namesakes(identity, fleet).stream()
                        .filter(one -> one.track() == craft.track() || one.suppressedFor() == craft.track())
                        .filter(one -> one.shownIdentity() == identity)
                        .findAny()
                        .map(Craft::identity)
                        .orElse(null);
    }

    /** The cases that have an officer's call already, or are for the track that it names. */
    List<Case> boundTo(Signal call) {
        long track = call.track();
        return track == 0
                ? cases.withKey(call.key())
                : cases.matching(one -> one.made.names(track) || (one.stands() && one.alert.track == track));
    }

    /** Where the standing alerts that fit it put their craft. */
    List<Sighting> casualties(Sighting signal, Fleet fleet) {
        return cases.answeringTo(signal.identity()).stream()
                .filter(one -> one.stands() && one.trace.fits(signal, fleet))
                .map(one -> one.trace.nearestTo(signal, fleet))
                .toList();
    }
}
