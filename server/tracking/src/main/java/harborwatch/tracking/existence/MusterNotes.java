package harborwatch.tracking.existence;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.existence.Rivals.Rival;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.MemoPiece;
import harborwatch.tracking.state.Track;
import java.util.ArrayList;

/** The ships that a {@link Muster} must account for, while an ended boat is being sought. */
public final class MusterNotes implements MemoPiece {
    @Override
    public void write(Track track, ByteWriter out) {
        if (track.removal != null) {
            for (Rival rival : track.removal.rivals) {
                Course course = rival.course();
                out.putVarint(rival.id())
                        .putVarint(course.timeMs())
                        .putInt(course.latE7())
                        .putInt(course.lonE7());
                out.putFloat(course.eastMps()).putFloat(course.northMps()).putFloat(course.errM());
            }
        }
    }

    @Override
    public void read(Track track, ByteReader in) {
        if (track.removal != null) {
            var rivals = new ArrayList<Rival>();
            while (in.remaining() > 0) {
                long id = in.getVarint();
                rivals.add(new Rival(
                        id,
                        new Course(
                                in.getVarint(),
                                in.getInt(),
                                in.getInt(),
                                in.getFloat(),
                                in.getFloat(),
                                in.getFloat())));
            }
            track.removal.rivals = rivals;
        }
    }
}
