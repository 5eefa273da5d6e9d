package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/** What is known of a ship's hull, and which receivers hear its antenna. */
final class HullState implements StatePiece {
    @Override
    public void write(Track track, ByteWriter out) {
        long hull = Hull.pack(track);
        if (hull != 0 || track.transponder.receivers != 0) {
            out.putVarint(hull).putLong(track.transponder.receivers);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        boolean isKept = in.remaining() > 0;
        Hull.unpack(track, isKept ? in.getVarint() : 0);
        track.transponder.receivers = isKept ? in.getLong() : 0;
    }
}
