package harborwatch.tracking.existence;

import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import org.jspecify.annotations.Nullable;

/** Ties a hidden track to the one that shows its object; see {@link Parts}. */
public final class Part {
    private static final int LONGEST_CHAIN = 3;

    /** The track that it was matched with, which may be a part itself. */
    public final long peerId;

    /** How far the antenna is from this echo, along the course and to its right, and as of which fix. */
    double aheadM;

    double rightM;
    long fixMs = Long.MIN_VALUE;
    /** Since when it has not seemed to be a part, or zero. */
    long strayedAwakeMs;

    public Part(long peerId) {
        this.peerId = peerId;
    }

    /** The live track that a chain of parts leads to, or the track itself if that is live. */
    public static @Nullable Track wholeOf(Track track, Tracks tracks) {
        Track whole = track;
        for (int step = 0; step < LONGEST_CHAIN && whole != null && whole.part != null; step++) {
            whole = tracks.withId(whole.part.peerId);
        }
        return whole != null && whole.isLive() ? whole : null;
    }
}
