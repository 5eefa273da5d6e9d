package harborwatch.tracking.state;

import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The search for neighbours, for every rule that asks whether tracks are one object or two. It finds all tracks and ghosts whose
 * uncertainty reaches a circle, so also the one at its centre. Each list is the caller's, and the index's last result stays as it is.
 */
public final class Vicinity {
    private final Tracks tracks;
    private final Measurement reach = new Measurement();
    private final Position centre = new Position();
    private final IntArrayList slots = new IntArrayList();
    private final int[] ends = new int[2];

    Vicinity(Tracks tracks) {
        this.tracks = tracks;
    }

    /** Where and when a track was last reported. */
    public List<Track> of(Track track, double radiusM) {
        return at(track.latE7, track.lonE7, track.timeMs, radiusM);
    }

    /** Where a track's course has it at a time. */
    public List<Track> of(Track track, long timeMs, double radiusM) {
        return at(track.positionAt(timeMs, centre), timeMs, radiusM);
    }

    public List<Track> at(int latE7, int lonE7, long timeMs, double radiusM) {
        return at(centre.set(latE7, lonE7), timeMs, radiusM);
    }

    public List<Track> at(Position place, long timeMs, double radiusM) {
        tracks.index.aim(place, timeMs, reach.spread(radiusM * radiusM, 0, radiusM * radiusM), 1);
        tracks.index.run(1, slots, ends);
        tracks.prefetch.forTracks(slots);
        return in(slots);
    }

    /** A slot may have been emptied since it was found. */
    public List<Track> in(IntArrayList found) {
        var near = new ArrayList<Track>(found.size());
        for (int i = 0; i < found.size(); i++) {
            Track track = tracks.at(found.getInt(i));
            if (track != null) {
                near.add(track);
            }
        }
        return near;
    }
}
