package harborwatch.history.observations;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.segment.Lanes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * One replica's observations at one moment, as its checkpoint holds them.
 *
 * @param stored oldest first
 * @param keptFrom no observation from this time on was saved by a release that kept none, or had expired before a restored backup
 */
public record Holdings(List<Segment> stored, Segment open, ByteBuffer[] openLanes, Expired expired, long keptFrom) {
    public void write(ByteWriter out) {
        out.putVarint(stored.size());
        stored.forEach(segment -> segment.write(out));
        open.write(out);
        for (ByteBuffer lane : openLanes) {
            out.putVarint(lane.remaining()).putBytes(lane);
        }
        expired.write(out);
        out.putVarint(keptFrom);
    }

    public static Holdings read(ByteReader in) {
        List<Segment> stored = in.getList(Segment::read);
        Segment open = Segment.read(in);
        ByteBuffer[] lanes = new ByteBuffer[Lanes.COUNT];
        Arrays.setAll(lanes, _ -> in.take(in.getCount()));
        return new Holdings(stored, open, lanes, Expired.read(in), in.getVarint());
    }
}
