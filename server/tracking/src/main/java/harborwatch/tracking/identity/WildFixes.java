package harborwatch.tracking.identity;

import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;

/** A transponder now and then reports a place where its ship is not. These rules keep such a fix from showing a track. */
public final class WildFixes {
    private static final int HITS_TO_SHOW_NAMESAKE = 5;
    /** A ship's gate is too narrow for wild fixes to fall in it twice. */
    private static final int HITS_TO_SHOW_NAMESAKE_SHIP = 3;

    /** More false plots than this do not line up behind a wild fix. */
    private static final int HITS_BEYOND_CLUTTER = 12;

    private static final int MISSES_TO_BELIE = 6;

    private final Tracks tracks;

    public WildFixes(Tracks tracks) {
        this.tracks = tracks;
    }

    /** True if what speaks for showing a track may be no more than wild fixes. */
    public boolean mayExplain(Track track) {
        if (Identities.isDisbelieved(track)) {
            return true;
        }
        boolean hasNamesake = tracks.holders.namesake(track) != null;
        if (track.isLoneFix()) {
            return hasNamesake || shouldHaveBeenSeen(track);
        }
        // One can land on a track of clutter, or on one that was lost long ago.
        if (Identities.hadAFixLast(track)
                && (track.transponder.intervalS == 0
                        || (track.lastFixWasFarOff && (hasNamesake || shouldHaveBeenSeen(track))))) {
            return true;
        }
        return !track.wasEverLive && mayBeTwoInARow(track, hasNamesake);
    }

    /** True if a track shares another's identity by one fix, and has since had only a few plots, which may be false. */
    public boolean mayHaveLedClutter(Track track) {
        if (!track.hasIdentity() || track.transponder.intervalS > 0 || track.hits >= HITS_BEYOND_CLUTTER) {
            return false;
        }
        Track namesake = tracks.holders.namesake(track);
        return namesake != null
                && namesake.isLive()
                && (namesake.transponder.intervalS > 0 || namesake.outranks(track));
    }

    /** True for a moving track that one fix has named, and that scan after scan has missed since. */
    public static boolean isBeliedByScans(Track track) {
        return track.missesInARow >= MISSES_TO_BELIE
                && track.hasIdentity()
                && track.transponder.heardMs - track.transponder.firstMs < Transponder.ECHO_MS
                && track.speedMps() > Motion.ANCHORED_MPS;
    }

    /** Two can lie as if one object had made them. */
    private boolean mayBeTwoInARow(Track track, boolean hasNamesake) {
        if (hasNamesake) {
            int hitsToShow = Identities.hasSharpFixes(track) ? HITS_TO_SHOW_NAMESAKE_SHIP : HITS_TO_SHOW_NAMESAKE;
            return track.lastFixWasFarOff || (track.repeats == 0 && track.hits < hitsToShow);
        }
        boolean disagree = track.lastFixWasFarOff || (track.hits == 2 && track.misfit.isNotable());
        return disagree
                && (Identities.hadAFixLast(track) || !tracks.detections.hasAny(track))
                && shouldHaveBeenSeen(track);
    }

    /**
     * Where there are radars, a fix waits for a plot or a second fix. A ship at anchor would wait minutes for that, so
     * it waits only if radars see nearly all the other ships.
     */
    private boolean shouldHaveBeenSeen(Track fix) {
        return fix.speedMps() > Motion.ANCHORED_MPS
                ? tracks.radarCover.exists(fix)
                : tracks.radarCover.seesNearlyAll(fix);
    }
}
