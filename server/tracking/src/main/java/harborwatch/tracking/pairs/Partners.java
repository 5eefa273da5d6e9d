package harborwatch.tracking.pairs;

import harborwatch.model.Identity;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import org.jspecify.annotations.Nullable;

/**
 * An aircraft can send two identities, by two transponders. If one of them gives false positions, its track splits in two, just
 * as it would if two aircraft had flown as one. This finds such tracks, for {@code Rivalry} to judge.
 */
public final class Partners {
    /** Between an identity's last fix on the old track and its first on the new. */
    private static final long SPLIT_MS = 90_000;

    private static final long OVERDUE_MS = 4_000;

    private static final double CREEPING_MPS = 10;
    private static final double TURNING_S = 20;

    private Partners() {}

    /** The second identity may have a track of its own, which is hidden or in doubt while the two fly as one. */
    public static void notePart(Track part, Track whole) {
        if (part.identity != whole.identity) {
            whole.transponder.partner = part.identity;
            part.transponder.partner = whole.identity;
            whole.transponder.partnerMs = part.transponder.partnerMs = part.timeMs;
        }
    }

    /** Tells each of our tracks that has split from this one, or from this ghost, under which identities to find it. */
    public static void introduce(Track parent, Tracks tracks) {
        long partner = parent.transponder.partner;
        if (partner != Identity.NONE) {
            introduce(parent, tracks.holders.first(partner), parent.identity);
            introduce(parent, tracks.holders.first(parent.identity), partner);
        }
    }

    private static void introduce(Track parent, @Nullable Track first, long otherIdentity) {
        for (Track track = first; track != null; track = track.nextWithIdentity) {
            if (track.transponder.partner == Identity.NONE && hasSplitFrom(track, parent)) {
                track.transponder.partner = otherIdentity;
                track.transponder.partnerMs = track.timeMs;
            }
        }
    }

    /** True while a track's second identity has ceased, and so may turn up anywhere. */
    public static boolean isMissing(Track track) {
        long silentMs = track.timeMs - track.transponder.partnerMs;
        return track.transponder.partner != Identity.NONE && silentMs > OVERDUE_MS;
    }

    /** True for flights that have just turned away from each other. False positions jump, stand still or creep off. */
    public static boolean turnApart(Track track, Track other) {
        double seconds = (track.timeMs - Math.min(track.transponder.partnerMs, other.transponder.partnerMs)) * 1e-3;
        double partingMps = Gaps.partingMps(track, other);
        return seconds < TURNING_S
                && partingMps > CREEPING_MPS + track.errMps + other.errMps
                && 2 * Math.min(track.speedMps(), other.speedMps()) > Math.max(track.speedMps(), other.speedMps())
                && Math.abs(track.timeMs - other.timeMs) < Transponder.ECHO_MS
                // One fix may state an old velocity, and the other filter lags in a turn.
                && Math.min(track.hits, other.hits) > 1
                && (track.transponder.stuckMs | other.transponder.stuckMs) == 0
                && !track.mayHaveNamesake
                && !other.mayHaveNamesake
                && Course.of(other).distanceTo(track) < partingMps * TURNING_S;
    }

    public static boolean wereOne(Track track, Track other) {
        return hasSplitFrom(track, other) || hasSplitFrom(other, track);
    }

    private static boolean hasSplitFrom(Track track, Track parent) {
        Transponder both = parent.transponder;
        return both.partner != Identity.NONE
                && (track.identity == both.partner
                        || (track.identity == parent.identity
                                && track.birthMs > parent.birthMs
                                && Math.abs(track.birthMs - both.ownMs) < SPLIT_MS));
    }
}
