package harborwatch.tracking;

import harborwatch.model.TrackRows;

/**
 * What one tracker passes to another. The caller must deliver each parcel exactly once, in the order sent.
 *
 * @param tracks the tracks that change owner, at their last published versions
 * @param detail the rest, which only a tracker reads: forwarded observations, filter states, merge requests
 */
public record Parcel(TrackRows tracks, byte[] detail) {}
