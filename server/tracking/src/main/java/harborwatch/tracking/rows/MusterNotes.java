package harborwatch.tracking.rows;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.track.Rival;
import harborwatch.tracking.track.Roll;
import harborwatch.tracking.track.StatePiece;
import harborwatch.tracking.track.Track;

/** The {@link Roll} of an ended boat that is being sought. */
public final class MusterNotes implements StatePiece {
    @Override
    public void write(Track track, ByteWriter out) {
        Roll roll = track.removal == null ? null : track.removal.roll;
        if (roll != null) {
            out.putVarint(roll.backMs);
            Rival.writeAll(roll.lost.values(), out);
            roll.shards.forEach(out::putVarint);
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        if (track.removal != null && in.remaining() > 0) {
            var roll = new Roll();
            roll.backMs = in.getVarint();
            Rival.readAll(in).forEach(ship -> roll.lost.put(ship.id(), ship));
            while (in.remaining() > 0) {
                roll.shards.add((int) in.getVarint());
            }
            track.removal.roll = roll;
        }
    }
}
