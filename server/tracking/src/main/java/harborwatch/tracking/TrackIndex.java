package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Finds the tracks that may have been near a position at a time. One grid lists tracks by their present course. A
 * second lists their trails, and only late reports search it.
 */
final class TrackIndex {
    private static final int LATE_MS = 4_000;

    private final SweepGrid present = new SweepGrid();
    private final SweepGrid past = new SweepGrid();
    private final Trails trails;
    private final AwakeClock clock;
    private final Sweep sweep = new Sweep();
    private final Trails.Chord chord = new Trails.Chord();
    private final IntArrayList found = new IntArrayList();

    TrackIndex(Trails trails, AwakeClock clock) {
        this.trails = trails;
        this.clock = clock;
    }

    /** Call it when a track's course has changed, and at least once a second. */
    void follow(Track track) {
        present.cover(track.slot, sweep.present(track, LateReports.horizonMs(track, clock.nowMs())));
    }

    /** Call it every few seconds. */
    void followTrail(Track track) {
        if (track.wasEverLive || (track.isBehind && track.trail != null)) {
            past.cover(track.slot, sweep.past(track, trails.chord(track, clock.nowMs(), chord), clock.nowMs()));
        }
    }

    void remove(Track track) {
        present.remove(track.slot);
        past.remove(track.slot);
    }

    int fetchBuckets(List<Report> plots, int from, int to) {
        return present.fetchBuckets(plots, from, to);
    }

    int fetchListings(int slot) {
        return present.fetchListing(slot) + past.fetchListing(slot);
    }

    /** The slots of the tracks whose uncertainty reaches an error ellipse; valid until the next search. */
    IntArrayList near(Position position, long timeMs, Measurement error, double sigmas) {
        found.clear();
        present.search(position, timeMs, error, sigmas, found);
        if (clock.nowMs() - timeMs > LATE_MS) {
            past.search(position, timeMs, error, sigmas, found);
        }
        return found;
    }
}
