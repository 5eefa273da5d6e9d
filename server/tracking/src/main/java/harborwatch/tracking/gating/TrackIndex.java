package harborwatch.tracking.gating;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.filtering.LateReports;
import harborwatch.tracking.filtering.Trails;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.AwakeClock;
import harborwatch.tracking.state.Track;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the tracks that may have been near a position at a time. One grid lists tracks by their present course. A
 * second lists their trails, and only late reports search it.
 */
public final class TrackIndex {
    public static final int SEARCHES_AT_ONCE = 64;
    /** A trail is listed once in this many reviews, since late reports find its newest part by the present course. */
    public static final int TRAIL_REVIEWS = 4;

    private static final int WORK_PER_TRACK = 10;
    /** A turn of the slowest radar. */
    private static final long UNPROVEN_FLIGHT_MS = 13_000;

    /** See {@code Prefetch}. */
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

    public TrackIndex(Trails trails, AwakeClock clock) {
        this.trails = trails;
        this.clock = clock;
        var scratch = new Search.Scratch();
        Arrays.setAll(searches, _ -> new Search(present, past, scratch));
    }

    /** True for a flight that was never shown, and could by now be anywhere. Only its identity still finds it. */
    public static boolean isLost(Track track, long nowMs) {
        return !track.wasEverLive && !track.isBehind && nowMs - track.timeMs > UNPROVEN_FLIGHT_MS && track.isFlying();
    }

    /** Call it when a track's course has changed, and at least once a second. */
    public void follow(Track track) {
        if (isLost(track, clock.nowMs())) {
            present.remove(track.slot);
            return;
        }
        present.cover(track.slot, sweep.present(track, LateReports.horizonMs(track, clock.nowMs())));
    }

    /** Call it every few seconds. */
    public void followTrail(Track track) {
        if (track.wasEverLive || (track.isBehind && track.trail != null)) {
            past.cover(track.slot, sweep.past(track, trails.chord(track, clock.nowMs(), chord), clock.nowMs()));
        }
    }

    public void remove(Track track) {
        present.remove(track.slot);
        past.remove(track.slot);
    }

    public int fetchListings(int slot) {
        return present.fetchListing(slot) + past.fetchListing(slot);
    }

    /** The slots of the tracks whose uncertainty reaches an error ellipse; valid until the next search. */
    public IntArrayList near(Position position, long timeMs, Measurement error, double sigmas) {
        found.clear();
        aim(searches[0], position, timeMs, error, sigmas);
        run(searches[0], found);
        return found;
    }

    /** As {@link #near} for each of some reports, whose slots are listed one after another and end at {@code ends}. */
    public void nearEach(List<Report> reports, int from, int to, double sigmas, IntArrayList slots, int[] ends) {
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
    public long work() {
        return work;
    }

    private void aim(Search search, Position position, long timeMs, Measurement error, double sigmas) {
        search.aim(position, timeMs, error, sigmas, clock.nowMs() - timeMs > Tuning.LATE_MS);
    }

    private void run(Search search, IntArrayList slots) {
        int before = slots.size();
        int read = search.run(slots);
        int tracks = slots.size() - before;
        work += read + tracks * (WORK_PER_TRACK + tracks / 2);
    }
}
