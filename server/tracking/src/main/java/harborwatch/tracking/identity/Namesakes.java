package harborwatch.tracking.identity;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.NamelessRelays;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;

/**
 * Two live tracks with one identity claim two transponders. A late relay or a wild fix draws the same picture, and the
 * rules that know those need the very message again. So whatever they find, the claim stands only while the same
 * receivers go on hearing both.
 */
public final class Namesakes {
    /** A relay's track lies no further astern than its object goes in this time. */
    private static final double LONGEST_LAG_S = 600;

    private static final double LEAST_REACH_M = 500;
    private static final double OUTLIVED_S = 7;
    private static final int OUTLIVED_FIXES = 4;
    /** A flight further off than this may be a second one with the identity, which reports at a pace of its own. */
    private static final double WILDEST_M = 15_000;

    private static final long SLOWEST_FLIGHT_MS = 25_000;

    private Namesakes() {}

    /** True for a flight that has fallen silent while its transponder goes on elsewhere. It would collect wild fixes. */
    public static boolean isOutlived(Track track, Tracks tracks) {
        Track namesake = track.isFlying() ? tracks.holders.namesake(track) : null;
        return namesake != null
                && namesake.isLive()
                && !track.isWithheld()
                && track.label == null
                && namesake.transponder.heardMs - track.timeMs
                        > 1_000 * Math.max(OUTLIVED_S, OUTLIVED_FIXES * namesake.transponder.intervalS)
                && (!track.wasEverLive || track.hits < Tuning.SETTLED_HITS)
                && (namesake.transponder.heardMs - track.timeMs > SLOWEST_FLIGHT_MS
                        || Course.of(namesake).distanceTo(track) < WILDEST_M);
    }

    /** True if a live track, which no radar sees, may be a second one of a namesake's object. */
    public static boolean doubt(Track track, Tracks tracks, long awakeMs) {
        if (track.transponder.credit != Transponder.Credit.SOUND || NamelessRelays.feedAlone(track, tracks.sensors)) {
            return true;
        }
        Track namesake = tracks.holders.namesake(track);
        if (namesake == null || !namesake.isLive() || !Identities.hadAFixLast(track)) {
            return false;
        }
        boolean hasFallenSilent = track.isOverdue(awakeMs)
                && awakeMs - track.heardAwakeMs > Identities.patienceMs(track)
                && namesake.transponder.heardMs > track.transponder.heardMs;

        boolean isHeardByFewer = track.transponder.receivers != 0
                && (namesake.transponder.receivers & ~track.transponder.receivers) != 0
                && (namesake.outranks(track) || (track.transponder.receivers & ~namesake.transponder.receivers) == 0);
        double reachM = LEAST_REACH_M + LONGEST_LAG_S * Math.max(track.speedMps(), namesake.speedMps());
        return hasFallenSilent || (isHeardByFewer && Course.of(namesake).distanceTo(track) < reachM);
    }
}
