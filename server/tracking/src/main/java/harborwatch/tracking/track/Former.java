package harborwatch.tracking.track;

import harborwatch.model.Identity;

/**
 * What a track probably continues, where that cannot be vouched for. It is kept as long as the track, since officers' notes stay on
 * the old id.
 *
 * @param key a packed {@link Identity}, or else a track's id
 */
public record Former(long key, boolean isIdentity) {
    /** The name that a track was shown or suspected under, and else its id. */
    public static Former of(Track track) {
        long identity = track.label == null ? track.identity : track.label.identity();
        if (identity != Identity.NONE && Identity.isPacked(identity)) {
            return new Former(identity, true);
        }
        return track.formerly != null && track.formerly.isIdentity ? track.formerly : new Former(track.id, false);
    }
}
