package harborwatch.tracking.pairs;

import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Removal;
import harborwatch.tracking.track.Track;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The two tracks of a supervisor's merge are one object, so they keep their gap. When a time without reports has cost one of
 * them its id, the other says where its new track must lie, and how that must move. A doubtful case finds nothing.
 */
public final class Counterparts {
    private static final double REACH_M = 25;
    private static final double ERRORS = 2;
    private static final double WIDEST_REACH_M = 80;
    private static final double UNDER_WAY_MPS = 2;
    /** A track that is older has come from elsewhere, as a boat does that goes alongside. */
    private static final long NEW_MS = 30_000;

    private final Tracks tracks;
    private final Pair pair;
    private final Position place = new Position();

    public Counterparts(Tracks tracks) {
        this.tracks = tracks;
        pair = new Pair(tracks);
    }

    /** The track that carries on the survivor of a merged one, if that is itself being reported. */
    public @Nullable Track survivorOf(Track merged, Removal removal) {
        return Dormancy.holds(merged) ? null : beside(merged, -removal.gapEastM(), -removal.gapNorthM());
    }

    /** The new track of a merged one that has long gone unseen. If the two are one hull, the gap has turned with it. */
    public @Nullable Track heirOf(Track merged, Removal removal, Track survivor) {
        double eastM = removal.gapEastM();
        double northM = removal.gapNorthM();
        Track heir = beside(survivor, eastM, northM);
        if (heir == null && Math.min(merged.speedMps(), survivor.speedMps()) > UNDER_WAY_MPS) {
            double speeds = merged.speedMps() * survivor.speedMps();
            double cosine = (merged.eastMps * survivor.eastMps + merged.northMps * survivor.northMps) / speeds;
            double sine = (merged.eastMps * survivor.northMps - merged.northMps * survivor.eastMps) / speeds;
            heir = beside(survivor, cosine * eastM - sine * northM, sine * eastM + cosine * northM);
        }
        return heir != null && heir.birthMs > merged.timeMs && heir.spanMs() < NEW_MS && !heir.isGhost() ? heir : null;
    }

    /** The only track on the screen at a gap from a known one, if it is live and nameless, and keeps station on that. */
    private @Nullable Track beside(Track known, double eastM, double northM) {
        if (Double.isNaN(eastM)) {
            return null;
        }
        place.set(known.latE7, known.lonE7).move(eastM, northM);
        List<Track> near = tracks.vicinity.at(place, known.timeMs, WIDEST_REACH_M);
        Track found = null;
        for (Track other : near) {
            double reachM = Math.min(WIDEST_REACH_M, REACH_M + ERRORS * (known.errM + other.errM));
            if (other != known
                    && other.isOnScreen()
                    && Course.of(other).distanceTo(known.timeMs, place.latE7, place.lonE7) < reachM) {
                if (found != null) {
                    return null;
                }
                found = other;
            }
        }
        return found != null
                        && found.isLive()
                        && !found.hasIdentity()
                        && found.label == null
                        && !found.isInDistress()
                        && !found.differsInNatureFrom(known)
                        && Math.abs(found.timeMs - known.timeMs) < Math.max(found.overdueMs(), known.overdueMs())
                        && pair.of(known, found).moveAsOne()
                ? found
                : null;
    }
}
