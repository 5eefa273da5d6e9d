package harborwatch.tracking.state;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.existence.Removal;

/** What the row's columns do not say of a {@link Removal}: the survivor's shard, and then any first gap to the survivor. */
final class RemovalNotes implements MemoPiece {
    @Override
    public void write(Track track, ByteWriter out) {
        Removal removal = track.removal;
        if (removal != null) {
            out.putVarint(removal.survivorShard);
            if (!Double.isNaN(removal.eastM)) {
                out.putFloat((float) removal.eastM).putFloat((float) removal.northM);
            }
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        Removal removal = track.removal;
        if (removal != null && in.remaining() > 0) {
            removal.survivorShard = in.getVarintAsInt();
            if (in.remaining() > 0) {
                removal.eastM = in.getFloat();
                removal.northM = in.getFloat();
            }
        }
    }
}
