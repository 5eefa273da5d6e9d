package harborwatch.tracking;

import harborwatch.model.ByteReader;
import harborwatch.model.ObservationCodec;
import harborwatch.model.Observations;
import harborwatch.model.TrackRows;
import java.nio.ByteBuffer;

/**
 * What one tracker passes to another. The caller must deliver each parcel exactly once, in the order sent.
 *
 * @param tracks the tracks that change owner, at their last published versions
 * @param detail the rest, which only a tracker reads: forwarded observations, filter states, merge requests
 */
public record Parcel(TrackRows tracks, byte[] detail) {
    /** The detail begins with its version and these, so that they can be saved when no tracker can read the rest. */
    public Observations forwarded() {
        return ObservationCodec.read(new ByteReader(ByteBuffer.wrap(detail, 1, detail.length - 1)));
    }
}
