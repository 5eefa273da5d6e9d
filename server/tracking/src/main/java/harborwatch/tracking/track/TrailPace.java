package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.TrackRows;
import harborwatch.model.TrailSpacing;

/**
 * Follows where a track's trail got its last point. History works that out from one shard's rows, so after a handoff only the
 * tracker can tell it when the next is due.
 */
public final class TrailPace {
    /**
     * A slower track is not marked. After a takeover the mark may fall on a point that reads leave out, and history would count
     * up to 20 s from that.
     */
    private static final double SLOW_MPS = 3;

    private long pointMs;
    private int latE6;
    private int lonE6;
    /** The time of the first point after the last handoff. */
    private long resumedMs = Long.MIN_VALUE;

    /** How long before the track's time the point was, if that is too short for another. */
    public static final class TrackerState implements StatePiece {
        @Override
        public void write(Track track, ByteWriter out) {
            long ageMs = track.timeMs - track.publication.trailPace.pointMs;
            if (ageMs > 0 && ageMs < TrailSpacing.SHORTEST_GAP_MS && track.speedMps() > SLOW_MPS) {
                out.putVarint(ageMs);
            }
        }

        @Override
        public void read(Track track, ByteReader in) {
            track.publication.trailPace.pointMs = track.timeMs - (in.remaining() > 0 ? in.getVarint() : 0);
            track.publication.trailPace.latE6 = TrailSpacing.NOWHERE_E6;
        }
    }

    /** See {@code Prefetch}. */
    long fetch() {
        return pointMs;
    }

    /** Takes the track as it is published, any number of times. Returns {@link TrackRows#FLAG_RESUMES_TRAIL} or 0. */
    public int follow(Track track, boolean isMeasured) {
        int gapMs = Math.clamp(track.timeMs - pointMs, 0, TrailSpacing.LONGEST_GAP_MS);
        if (isMeasured && TrailSpacing.isDue(gapMs, track.latE7 / 10 - latE6, track.lonE7 / 10 - lonE6)) {
            resumedMs = pointMs < track.publication.handedOverMs ? track.timeMs : resumedMs;
            pointMs = track.timeMs;
            latE6 = Math.floorDiv(track.latE7 + 5, 10);
            lonE6 = Math.floorDiv(track.lonE7 + 5, 10);
        }
        return track.timeMs == resumedMs ? TrackRows.FLAG_RESUMES_TRAIL : 0;
    }
}
