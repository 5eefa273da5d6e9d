package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/** The errors of a track's height, and its rate of climb. */
final class HeightState implements StatePiece {
    @Override
    public void write(Track track, ByteWriter out) {
        if (track.height != null) {
            track.height.write(out, track.timeMs);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        if (track.height != null && in.remaining() > 0) {
            track.height.read(in, track.timeMs, track.altM());
        }
    }
}
