package harborwatch.tracking;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the tracks that may have been near a position at a time. One grid lists tracks by their present course. A
 * second lists their trails, and only late reports search it.
 */
final class TrackIndex {
    static final int SEARCHES_AT_ONCE = 64;
    /** A trail is listed once in this many reviews, since late reports find its newest part by the present course. */
    static final int TRAIL_REVIEWS = 4;

    private static final int LATE_MS = 4_000;
    private static final int WORK_PER_TRACK = 10;
    /** A turn of the slowest radar. */
    private static final long UNPROVEN_FLIGHT_MS = 13_000;

    /** See {@link Prefetch}. */
    int checksum;

    private final SweepGrid present = new SweepGrid();
    private final SweepGrid past = new SweepGrid();
    private final Trails trails;
    private final AwakeClock clock;
    private final Sweep sweep = new Sweep();
    private final Trails.Chord chord = new Trails.Chord();
    private final IntArrayList found = new IntArrayList();
    private final Search[] searches = new Search[SEARCHES_AT_ONCE];
    private long work;

    TrackIndex(Trails trails, AwakeClock clock) {
        this.trails = trails;
        this.clock = clock;
        var scratch = new Search.Scratch();
        Arrays.setAll(searches, _ -> new Search(present, past, scratch));
    }

    /** True for a flight that was never shown, and could by now be anywhere. Only its identity still finds it. */
    static boolean isLost(Track track, long nowMs) {
        return !track.wasEverLive && !track.isBehind && nowMs - track.timeMs > UNPROVEN_FLIGHT_MS && track.isFlying();
    }

    /** Call it when a track's course has changed, and at least once a second. */
    void follow(Track track) {
        if (isLost(track, clock.nowMs())) {
            present.remove(track.slot);
            return;
        }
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

    int fetchListings(int slot) {
        return present.fetchListing(slot) + past.fetchListing(slot);
    }

    /** The slots of the tracks whose uncertainty reaches an error ellipse; valid until the next search. */
    IntArrayList near(Position position, long timeMs, Measurement error, double sigmas) {
        found.clear();
        aim(searches[0], position, timeMs, error, sigmas);
        run(searches[0], found);
        return found;
    }

    /** As {@link #near} for each of some reports, whose slots are listed one after another and end at {@code ends}. */
    void nearEach(List<Report> reports, int from, int to, double sigmas, IntArrayList slots, int[] ends) {
        for (int i = from; i < to; i++) {
            Report report = reports.get(i);
            aim(searches[i - from], report.position, report.timeMs, report.error, sigmas);
        }
        for (int i = 0; i < to - from; i++) {
            checksum += searches[i].fetch();
        }
        slots.clear();
        for (int i = 0; i < to - from; i++) {
            run(searches[i], slots);
            ends[i + 1] = slots.size();
        }
    }

    /** What searches have cost so far, with what their callers do with the tracks, in entries read. */
    long work() {
        return work;
    }

    private void aim(Search search, Position position, long timeMs, Measurement error, double sigmas) {
        search.aim(position, timeMs, error, sigmas, clock.nowMs() - timeMs > LATE_MS);
    }

    private void run(Search search, IntArrayList slots) {
        int before = slots.size();
        int read = search.run(slots);
        int tracks = slots.size() - before;
        work += read + tracks * (WORK_PER_TRACK + tracks / 2);
    }
}
