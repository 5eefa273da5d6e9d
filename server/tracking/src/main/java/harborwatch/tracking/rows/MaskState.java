package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Status;
import harborwatch.tracking.track.Masking;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/**
 * A track's {@link Masking}, and what the row of a masked track conceals. To a reader that passes over this piece, that is a track
 * which has yet to be proven.
 */
final class MaskState implements StatePiece {
    private static final int STANDING = 3;
    private static final int WAS_LIVE = 4;
    private static final int LIVE = 8;
    private static final int UNCONFIRMED = 16;
    private static final int GUESSES_SHIFT = 5;

    /** Zero if there is nothing to keep. */
    static int pack(Track track) {
        if (track.isMasked()) {
            return (1 + Masking.Standing.HIDDEN.ordinal())
                    | (track.wasEverLive ? WAS_LIVE : 0)
                    | (track.isLive() ? LIVE : 0)
                    | (track.isUnconfirmed ? UNCONFIRMED : 0);
        }
        return track.masking == null ? 0 : 1 + track.maskStanding().ordinal();
    }

    @Override
    public void write(Track track, ByteWriter out) {
        if (track.masking != null) {
            out.putByte(pack(track) | track.masking.guesses << GUESSES_SHIFT);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        int bits = in.remaining() > 0 ? in.getByte() : 0;
        track.masking = bits == 0 ? null : new Masking(Masking.Standing.values()[(bits & STANDING) - 1]);
        if (track.masking != null) {
            track.masking.guesses = bits >> GUESSES_SHIFT;
        }
        track.wasEverLive |= (bits & WAS_LIVE) != 0;
        track.isUnconfirmed |= (bits & UNCONFIRMED) != 0;
        track.status = (bits & LIVE) != 0 ? Status.LIVE : track.status;
    }
}
