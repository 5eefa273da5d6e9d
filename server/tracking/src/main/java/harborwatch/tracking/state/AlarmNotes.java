package harborwatch.tracking.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Observations;

/** Of a track that is or just was in distress: flags, the time of its last signal or cancellation, and how old the newest was then. */
final class AlarmNotes implements MemoPiece {
    /** No signal that a cancellation has overtaken comes later than this. */
    private static final long CANCELLED_FOR_MS = Observations.MOST_SIGNAL_AGE_MS + 60_000;

    private static final int IN_COMPANY = 1;
    private static final int NEVER_CALLED = 4;

    static boolean areKept(Track track) {
        return track.removal == null
                && (track.label != null || track.isInDistress() || track.timeMs - track.distressMs < CANCELLED_FOR_MS);
    }

    @Override
    public void write(Track track, ByteWriter out) {
        if (areKept(track)) {
            out.putByte((track.hasCompany ? IN_COMPANY : 0) | (track.emergencyMs == 0 ? NEVER_CALLED : 0));
            out.putVarint(track.distressMs).putVarint(track.distressMs - track.saidMs);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        boolean isKept = in.remaining() > 0;
        int flags = isKept ? in.getByte() : 0;
        track.distressMs = isKept ? in.getVarint() : 0;
        track.saidMs = track.distressMs - (isKept ? in.getVarint() : 0);
        track.hasCompany = track.isInDistress() && (flags & IN_COMPANY) != 0;
        track.companyMs = track.timeMs;
        track.emergencyMs = (flags & NEVER_CALLED) == 0 ? track.distressMs : 0;
    }
}
