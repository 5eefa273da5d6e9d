package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;

/**
 * What a shard tells a {@code Muster} of the ships that can have met its boat.
 *
 * @param isWhole false if a takeover has made it forget ships since the boat was last seen
 * @param backMs when its last outage ended
 * @param lost those whose tracks have ended
 * @param silent those whose tracks go on without reports
 */
public record Answer(boolean isWhole, long backMs, List<Rival> lost, List<Rival> silent) {

    public void write(ByteWriter out) {
        out.putByte(isWhole ? 1 : 0).putVarint(backMs);
        Rival.writeAll(lost, out);
        Rival.writeAll(silent, out);
    }

    public static Answer read(ByteReader in) {
        return new Answer(in.getByte() == 1, in.getVarint(), Rival.readAll(in), Rival.readAll(in));
    }
}
