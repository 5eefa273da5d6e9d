package harborwatch.tracking.rows;

import com.google.common.base.Strings;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.track.Removal;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/** What the row's columns do not say of a {@link Removal}: the survivor's shard, and then any first gap to it and any label. */
final class RemovalNotes implements StatePiece {
    @Override
    public void write(Track track, ByteWriter out) {
        Removal removal = track.removal;
        if (removal != null) {
            out.putVarint(removal.survivorShard);
            if (!Double.isNaN(removal.eastM) || removal.label != null) {
                out.putFloat((float) removal.eastM).putFloat((float) removal.northM);
            }
            if (removal.label != null) {
                out.putLong(removal.label.identity()).putString(Strings.nullToEmpty(removal.label.text()));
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
            if (in.remaining() > 0) {
                removal.label = new Track.Label(in.getLong(), Strings.emptyToNull(in.getString()));
            }
        }
    }
}
