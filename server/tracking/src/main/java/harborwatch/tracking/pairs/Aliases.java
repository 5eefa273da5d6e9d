package harborwatch.tracking.pairs;

import static harborwatch.tracking.geometry.Numbers.square;

import com.google.common.base.CharMatcher;
import harborwatch.model.Kind;
import harborwatch.tracking.estimation.Height;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import java.util.regex.Pattern;

/** Tells whether two named tracks are one flight's, heard in two ways. */
public final class Aliases {
    private static final double ALIAS_SQUARED = 16;
    private static final double HEIGHT_SQUARED = 5;

    private static final Pattern RADIO_ADDRESS = Pattern.compile(".*\\p{XDigit}{2}([:-]\\p{XDigit}{2}){5}.*");

    private final Pair pair;

    public Aliases(Tracks tracks) {
        pair = new Pair(tracks);
    }

    /** Flights keep apart, so two that fly as one, under names that one craft can have together, are one. */
    public boolean isAlias(Track track, Track whole, double slack) {
        if (!whole.hasIdentity()
                || track.identity == whole.identity
                || track.kind == Kind.VESSEL
                || whole.kind == Kind.VESSEL
                || Height.misfit(track.height, whole.height) > square(slack) * HEIGHT_SQUARED
                || !mayNameOneFlight(track, whole)) {
            return false;
        }
        pair.at(whole, track, Math.min(track.timeMs, whole.timeMs));
        return pair.gap.distanceSquared() + pair.partingMisfit() < square(slack) * ALIAS_SQUARED;
    }

    /** A drone has one name in its telemetry and another in Remote ID. Names that differ only in numbers are a fleet's. */
    private static boolean mayNameOneFlight(Track track, Track other) {
        if (isAnonymous(track) || isAnonymous(other)) {
            return isAnonymous(track) != isAnonymous(other);
        }
        return track.kind == Kind.DRONE
                && other.kind == Kind.DRONE
                && ((track.transponder.receivers & other.transponder.receivers) == 0
                        || isRadioAddress(track) != isRadioAddress(other))
                && !family(track).equals(family(other));
    }

    /** A gateway that has not heard a drone's serial number names it so, and two gateways can share one feed. */
    private static boolean isRadioAddress(Track track) {
        return track.identityText != null
                && RADIO_ADDRESS.matcher(track.identityText).matches();
    }

    private static String family(Track track) {
        return CharMatcher.inRange('0', '9').removeFrom(String.valueOf(track.identityText));
    }

    /** A ground station makes such an address up, for a flight that its radar sees. */
    public static boolean isAnonymous(Track track) {
        return track.identityText != null && track.identityText.startsWith("icao:~");
    }
}
