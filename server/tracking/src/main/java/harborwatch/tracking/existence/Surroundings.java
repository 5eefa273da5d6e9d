package harborwatch.tracking.existence;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.TrackIndex;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** The tracks that are now around each of a batch of tracks. Found together, their waits for memory overlap. */
final class Surroundings {
    private final Tracks tracks;
    private final AwakeClock clock;
    private final Position centre = new Position();
    private final Measurement reach = new Measurement();
    private final IntArrayList centres = new IntArrayList();
    private final IntArrayList slots = new IntArrayList();
    private final int[] ends = new int[TrackIndex.SEARCHES_AT_ONCE + 1];

    Surroundings(Tracks tracks) {
        this.tracks = tracks;
        clock = tracks.clock;
    }

    void clear() {
        centres.clear();
    }

    void add(Track track, double radiusM) {
        centres.add(track.slot);
        reach.spread(radiusM * radiusM, 0, radiusM * radiusM);
        tracks.index.aim(track.positionAt(clock.nowMs(), centre), clock.nowMs(), reach, 1);
    }

    void find() {
        if (!centres.isEmpty()) {
            tracks.index.run(centres.size(), slots, ends);
            tracks.prefetch.forNeighbours(slots);
        }
    }

    boolean has(Track track) {
        return centres.contains(track.slot);
    }

    List<Track> of(Track track) {
        int number = centres.indexOf(track.slot);
        return tracks.vicinity.in(slots, ends[number], ends[number + 1]);
    }
}
