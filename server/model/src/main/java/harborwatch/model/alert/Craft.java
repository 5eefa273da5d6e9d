package harborwatch.model.alert;

import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * What the alerts need to know of a track.
 *
 * @param identity the one that is shown, which a supervisor may have given it
 * @param sentIdentity the key of the one that it sends
 * @param timeMs of its last report
 * @param namedMs of its last report with an identity
 * @param isOnlyCalled it has its identity from calls alone, so it may be a wrong place of a ship that has another track
 * @param suppressedFor the track that a supervisor has merged it into, or 0
 */
public record Craft(
        long track,
        @Nullable String identity,
        long sentIdentity,
        Emergency emergency,
        Place place,
        float speedMps,
        long timeMs,
        long namedMs,
        boolean isOnScreen,
        boolean isOnlyCalled,
        long suppressedFor) {
    static final Comparator<Craft> LIKELIEST_CALLER_FIRST = Comparator.comparing((Craft craft) -> !craft.isOnScreen)
            .thenComparing(craft -> craft.emergency == Emergency.NONE)
            .thenComparing(Craft::isOnlyCalled)
            .thenComparingLong(Craft::track);

    /** The key of the identity that is shown. */
    public long shownIdentity() {
        return identity == null ? Identity.NONE : Identity.keyOf(identity);
    }

    public Sighting sighting() {
        long known = sentIdentity == Identity.NONE ? shownIdentity() : sentIdentity;
        return new Sighting(known, track, place, timeMs, speedMps, isOnlyCalled);
    }
}
