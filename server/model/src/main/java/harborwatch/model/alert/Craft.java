package harborwatch.model.alert;

import harborwatch.model.Emergency;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
    /** Tracks that are closer than this, besides their errors, may be doubles of one craft. */
    public static final double ONE_CRAFT_M = 600;

    private static final Comparator<Craft> LIKELIEST_CALLER_FIRST = Comparator.comparing(
                    (Craft craft) -> craft.emergency == Emergency.NONE)
            .thenComparing(Craft::isOnlyCalled)
            .thenComparingLong(Craft::track);

    /** Of the tracks that answer to an identity, one for each craft. Those off the screen count only if none is on it. */
    public static List<Craft> distinct(List<Craft> namesakes) {
        boolean isShown = namesakes.stream().anyMatch(Craft::isOnScreen);
        var kept = new ArrayList<Craft>();
        for (Craft craft : namesakes.stream().sorted(LIKELIEST_CALLER_FIRST).toList()) {
            if (craft.isOnScreen == isShown && kept.stream().allMatch(craft::isApartFrom)) {
                kept.add(craft);
            }
        }
        return isShown || kept.isEmpty() ? kept : List.of(kept.getFirst());
    }

    private boolean isApartFrom(Craft other) {
        double sailedM = Math.max(speedMps, other.speedMps) * Math.abs(timeMs - other.timeMs) / 1e3;
        return !isOnlyCalled
                && !other.isOnlyCalled
                && place.metresTo(other.place) > ONE_CRAFT_M + place.errM() + other.place.errM() + sailedM;
    }
}
