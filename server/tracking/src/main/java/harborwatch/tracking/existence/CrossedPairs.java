package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.pairs.Pair;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Track;

/**
 * A far radar knows a ship's range well and its bearing badly. The ranges of two ships from two such radars cross in four
 * places, and two tracks can settle on the wrong two. Each then takes one radar's plots of one ship and the other's of
 * the other, and fits them well enough to stay. What gives them away is that each one's plots lie, on the whole,
 * towards the other track. A radar's bias would put both tracks' plots on the same side.
 */
public final class CrossedPairs {
    /** Sharper plots would not fit such a track. */
    private static final double LEAST_ERROR_M = 20;

    private static final double GAIN = 0.12;
    /** How far off a track's plots must lie on the whole, and those of two towards each other, in their errors. */
    private static final double NOTABLE = 0.45;

    private static final double PLAIN = 1.05;
    private static final double SHARE_OF_GAP = 0.55;
    private static final double FURTHEST_ERRORS = 4;
    /** Tracks that lie at one range would only change places. */
    private static final double MOST_SHIFT_SHARE = 0.92;

    private static final double LOOSE_SHARE = 0.3;
    private static final double LOOSE_MPS = 1;

    private final Tracks tracks;
    private final Changes changes;
    private final Pair pair;
    private final Position place = new Position();

    public CrossedPairs(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
        pair = new Pair(tracks);
    }

    /** Call it once a plot has moved a track on. It searches only when the track's filter has run. */
    public void weigh(Track track, Report plot, boolean wasFiltered) {
        Measurement error = plot.error;
        double variance = error.ee + error.nn;
        if (variance < square(LEAST_ERROR_M) || plot.fit.slot != track.slot || track.hits < Tuning.CONVERGED_HITS) {
            return;
        }
        track.leanEastM += (float) (GAIN * (plot.fit.east - track.leanEastM));
        track.leanNorthM += (float) (GAIN * (plot.fit.north - track.leanNorthM));
        if (wasFiltered
                && square(track.leanEastM) + square(track.leanNorthM) > square(NOTABLE) * variance
                && mayBeCrossed(track)) {
            findPartner(track, plot, Math.sqrt(variance));
        }
    }

    private static boolean mayBeCrossed(Track track) {
        return track.isLive()
                && !track.hasIdentity()
                && Parts.mayJoin(track)
                && Hull.mayBeShip(track)
                && !Hull.isKnownLong(track)
                && track.mooring == null;
    }

    private void findPartner(Track track, Report plot, double errorM) {
        for (Track other : tracks.vicinity.of(track, FURTHEST_ERRORS * errorM)) {
            if (other == track || !mayBeCrossed(other)) {
                continue;
            }
            Measurement gap = pair.of(track, other).gap;
            double gapM = gap.length();
            double towardsM = (track.leanEastM * gap.east + track.leanNorthM * gap.north) / gapM;
            double backM = -(other.leanEastM * gap.east + other.leanNorthM * gap.north) / gapM;
            if (gapM < FURTHEST_ERRORS * errorM
                    && Math.min(towardsM, backM) > (towardsM + backM) / 4
                    && towardsM + backM > Math.max(PLAIN * errorM, SHARE_OF_GAP * gapM)) {
                uncross(track, other, gap, plot.error);
                return;
            }
        }
    }

    /** Each keeps its range from this plot's radar, and is free to find the other's range from the other radar. */
    private void uncross(Track track, Track other, Measurement gap, Measurement error) {
        double acrossRad = Math.atan2(2 * error.en, error.ee - error.nn) / 2;
        double east = Math.cos(acrossRad);
        double north = Math.sin(acrossRad);
        double shiftM = gap.east * east + gap.north * north;
        if (Math.abs(shiftM) > MOST_SHIFT_SHARE * gap.length()) {
            return;
        }
        shift(track, shiftM * east, shiftM * north);
        shift(other, -shiftM * east, -shiftM * north);
    }

    private void shift(Track track, double eastM, double northM) {
        tracks.filters.loosen(track, LOOSE_SHARE * Math.hypot(eastM, northM), LOOSE_MPS);
        place.set(track.latE7, track.lonE7).move(eastM, northM);
        track.latE7 = place.latE7;
        track.lonE7 = place.lonE7;
        track.leanEastM = track.leanNorthM = 0;
        changes.touch(track);
        tracks.index.follow(track);
    }
}
