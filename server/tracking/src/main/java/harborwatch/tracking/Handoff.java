package harborwatch.tracking;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What one tracker passes to another. The caller must deliver each handoff exactly once, in the order sent.
 *
 * @param tracks the tracks that change owner, at their last published versions
 * @param detail the rest, which only a tracker reads: forwarded observations, filter states, merge requests
 */
public record Handoff(TrackRows tracks, byte[] detail) {
    /** The format of a detail that has only the observations. No tracker writes it, so it is in no log. */
    public static final int BARE_FORMAT = 3;

    /** With nothing that only a tracker knows, for what is left of a handoff that a tracker has failed on. */
    public static Handoff bare(TrackRows tracks, Observations forwarded) {
        return bare(tracks, forwarded, (byte) 0);
    }

    /** The same, with observations that the receiver must apply itself. */
    public static Handoff lastHop(TrackRows tracks, Observations forwarded) {
        return bare(tracks, forwarded, Byte.MAX_VALUE);
    }

    private static Handoff bare(TrackRows tracks, Observations forwarded, byte hopsMade) {
        byte[] hops = new byte[forwarded.size()];
        Arrays.fill(hops, hopsMade);
        var out = new ByteWriter().putByte(BARE_FORMAT);
        ObservationCodec.write(out, forwarded);
        return new Handoff(tracks, out.putBlob(hops).toBytes());
    }

    /** The detail begins with its version and these, so that they can be saved when no tracker can read the rest. */
    public Observations forwarded() {
        return ObservationCodec.read(new ByteReader(ByteBuffer.wrap(detail, 1, detail.length - 1)));
    }
}
