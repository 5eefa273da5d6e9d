package harborwatch.tracking;

import harborwatch.model.Identity;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Which tracks go by which identity. An identity is evidence, never a key: several tracks can hold one. */
final class Identities {
    /** Further holders of one identity are found by position only. */
    private static final int MOST_LISTED = 8;
    /** Within this distance, a track that has stopped hearing its identity has lost it to a neighbour. */
    private static final double SWAP_M = 600;

    private static final double FIRST_INTERVAL_S = 10;
    private static final double LONGEST_INTERVAL_S = 250;
    private static final long ECHO_MS = 2_200;

    private final Long2ObjectOpenHashMap<Track> firstHolders = new Long2ObjectOpenHashMap<>();
    private final Offset offset = new Offset();

    @Nullable
    Track firstHolder(long identity) {
        return firstHolders.get(identity);
    }

    /** True if the track's own transponder is still reporting, as of a time. */
    static boolean isFresh(Track track, long timeMs) {
        double intervalS = track.identityIntervalS > 0 ? track.identityIntervalS : FIRST_INTERVAL_S;
        return track.hasIdentity() && timeMs - track.identityTimeMs < 2_500 * intervalS + 2_000;
    }

    static boolean hadAFixLast(Track track) {
        return (track.hasIdentity() && track.identityTimeMs >= track.timeMs) || track.claimTimeMs >= track.timeMs;
    }

    /** True if the track is known to be some other object than the report's. */
    static boolean excludes(Track track, Report report) {
        return track.identity != report.identity
                && (isFresh(track, report.timeMs) || (track.hasIdentity() && track.identityTimeMs >= track.timeMs));
    }

    /** True for a second reception of a transmission that the track already has. */
    static boolean isEcho(Track track, Report report) {
        // A row does not hold the fingerprints, and a wild fix that came again must not seem to confirm itself.
        boolean mayBeForgotten = track.lastFix == 0
                && !track.isLive()
                && track.identity == report.identity
                && track.identityTimeMs - report.timeMs < ECHO_MS;
        return (report.fix == track.lastFix || report.fix == track.fixBefore || mayBeForgotten)
                && report.timeMs - Math.max(track.identityTimeMs, track.claimTimeMs) < ECHO_MS;
    }

    void bind(Track track, long identity, @Nullable String text) {
        if (track.identity == identity) {
            return;
        }
        unbind(track);
        track.identity = identity;
        track.identityText = text;
        if (identity == Identity.NONE) {
            return;
        }
        track.nextWithIdentity = firstHolders.put(identity, track);
        Track last = track;
        for (int listed = 1; last != null && listed < MOST_LISTED; listed++) {
            last = last.nextWithIdentity;
        }
        if (last != null) {
            last.nextWithIdentity = null;
        }
    }

    void unbind(Track track) {
        Track before = null;
        Track holder = track.hasIdentity() ? firstHolder(track.identity) : null;
        while (holder != null && holder != track) {
            before = holder;
            holder = holder.nextWithIdentity;
        }
        if (holder != null && before != null) {
            before.nextWithIdentity = track.nextWithIdentity;
        } else if (holder != null && track.nextWithIdentity != null) {
            firstHolders.put(track.identity, track.nextWithIdentity);
        } else if (holder != null) {
            firstHolders.remove(track.identity);
        }
        track.nextWithIdentity = null;
        track.identity = Identity.NONE;
        track.identityText = null;
    }

    /** Another track with this one's identity, a live one if there is any. */
    @Nullable
    Track namesake(Track track) {
        Track found = null;
        for (Track holder = firstHolder(track.identity); holder != null; holder = holder.nextWithIdentity) {
            if (holder != track && (found == null || holder.isLive())) {
                found = holder;
            }
        }
        return found;
    }

    /**
     * Notes a report's identity on the track that took it. One report is not enough to claim an identity that is
     * held elsewhere, since it may be a wild fix. Returns the track that has lost the identity, if any.
     */
    @Nullable
    Track hear(Track track, Report report) {
        track.fixBefore = track.lastFix;
        track.lastFix = report.fix;
        Track loser = null;
        if (track.identity != report.identity) {
            Track holder = firstHolder(report.identity);
            if (holder != null && track.hits > 0 && (holder.hits > 1 || !track.isLive())) {
                if (track.claimedIdentity != report.identity) {
                    track.claimedIdentity = report.identity;
                    track.claimTimeMs = report.timeMs;
                }
                if (report.timeMs - track.claimTimeMs < ECHO_MS / 2) {
                    return null;
                }
                if (areNear(track, holder) && !holder.isGhost() && holder.identityTimeMs < track.claimTimeMs) {
                    unbind(holder);
                    loser = holder;
                }
            }
            bind(track, report.identity, report.identityText);
            track.claimedIdentity = Identity.NONE;
            track.identityIntervalS = 0;
            track.identityTimeMs = report.timeMs;
        } else if (report.timeMs > track.identityTimeMs) {
            double intervalS = Math.min((report.timeMs - track.identityTimeMs) * 1e-3, LONGEST_INTERVAL_S);
            track.identityIntervalS = (float) Math.max(intervalS, 0.8 * track.identityIntervalS);
            track.identityTimeMs = report.timeMs;
        }
        return loser;
    }

    /** True if a track's transponder has gone on reporting, but on a namesake. */
    boolean hasLostTo(Track track, Track namesake) {
        long behindMs = namesake.identityTimeMs - track.identityTimeMs;
        return namesake.isLive()
                && track.timeMs > track.identityTimeMs
                && (areNear(track, namesake)
                        ? behindMs > 1_200 * track.identityIntervalS + ECHO_MS
                        : behindMs > 0 && !isFresh(track, track.timeMs));
    }

    private boolean areNear(Track one, Track other) {
        return offset.between(one.latE7, one.lonE7, other.latE7, other.lonE7).length() < SWAP_M;
    }

    /** True if a namesake goes on reporting, from where this track's object could be, while this one is silent. */
    boolean isOutpacedBy(Track track, Track namesake) {
        long patienceMs =
                track.speedSquared() < 4 ? track.overdueMs() : Math.min(track.overdueMs(), 2 * namesake.overdueMs());
        if (namesake.identityTimeMs - track.timeMs < patienceMs) {
            return false;
        }
        double seconds = (namesake.timeMs - track.timeMs) * 1e-3;
        double distanceM = offset.between(track.latE7, track.lonE7, namesake.latE7, namesake.lonE7)
                .length();
        return distanceM < SWAP_M + 3 * namesake.speedMps() * seconds;
    }
}
