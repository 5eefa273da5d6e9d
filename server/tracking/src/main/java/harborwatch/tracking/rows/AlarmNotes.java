package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/** Of a track that is or just was in distress: what is known of the craft around it, and the time of its last signal. */
final class AlarmNotes implements StatePiece {
    /** A track that calls alone have named may take a further call for this long. */
    private static final long KEPT_MS = Observations.MOST_SIGNAL_AGE_MS + 60_000;

    private static final int IN_COMPANY = 1;
    private static final int SECOND_PLACE = 2;
    private static final int ONE_OF_TWO = 4;

    static boolean areKept(Track track) {
        return track.removal == null
                && (track.label != null || track.isInDistress() || track.timeMs - track.distressMs < KEPT_MS);
    }

    @Override
    public void write(Track track, ByteWriter out) {
        if (areKept(track)) {
            out.putByte((track.hasCompany ? IN_COMPANY : 0)
                    | (track.doubts.isSecondPlace ? SECOND_PLACE : 0)
                    | (track.doubts.isOneOfTwo ? ONE_OF_TWO : 0));
            out.putVarint(track.distressMs);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        boolean isKept = in.remaining() > 0;
        int flags = isKept ? in.getByte() : 0;
        track.distressMs = isKept ? in.getVarint() : 0;
        track.hasCompany = track.isInDistress() && (flags & IN_COMPANY) != 0;
        track.doubts.isSecondPlace = track.isInDistress() && (flags & SECOND_PLACE) != 0;
        track.doubts.isOneOfTwo = track.isInDistress() && (flags & ONE_OF_TWO) != 0;
        if (track.isInDistress()) {
            track.companion().togetherMs = track.timeMs;
        }
    }
}
