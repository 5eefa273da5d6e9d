package harborwatch.tracking.track;

import harborwatch.model.Identity;

/**
 * What a track probably continues, where that cannot be vouched for.
 *
 * @param key a packed {@link Identity}, or else a track's id
 * @param untilMs until when it is published. An old id soon tells nobody anything, while a name does.
 */
public record Former(long key, boolean isIdentity, long untilMs) {
    private static final long ID_KEPT_MS = 300_000;

    public static Former of(long key, boolean isIdentity, long nowMs) {
        return new Former(key, isIdentity, isIdentity ? Long.MAX_VALUE : nowMs + ID_KEPT_MS);
    }

    /** The name that a track was shown or suspected under, and else its id. */
    public static Former of(Track track, long nowMs) {
        long identity = track.label == null ? track.identity : track.label.identity();
        if (identity != Identity.NONE && Identity.isPacked(identity)) {
            return of(identity, true, nowMs);
        }
        return track.formerly != null && track.formerly.isIdentity ? track.formerly : of(track.id, false, nowMs);
    }
}
