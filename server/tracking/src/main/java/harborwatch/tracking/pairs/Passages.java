package harborwatch.tracking.pairs;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.evidence.Hull;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Passage;
import harborwatch.tracking.track.Passage.Station;
import harborwatch.tracking.track.Track;

/**
 * Tells a boat that passes a ship from an echo of its hull, by where it has lain over time. One moment's velocities
 * cannot: a few knots are within their errors. An echo keeps its range from the ship's track, and its bearing changes
 * only as the hull turns.
 */
public final class Passages {
    /** As far back as a trail reaches. */
    private static final long TRAIL_MS = 28_000;

    /** In this time a boat at two knots has drawn on. */
    private static final long WATCH_MS = 75_000;

    private static final double MARGIN_M = 12;

    private static final double ERRORS = 3;

    private static final double MISTIMING_S = 3;

    private static final double SURE_OF_COURSE_MPS = 2;

    public enum Finding {
        PASSES,
        /** It may be passing, so a track that is shown stays on the screen. */
        UNCLEAR,
        KEEPS_STATION
    }

    private Passages() {}

    /** Whether a track has lately moved along a ship, as no point of its hull can. It changes the pair. */
    public static Finding judge(Track track, Track ship, Tracks tracks, Pair pair) {
        // A nameless ship is one that scans see, and they then see a boat beside it too.
        if (!ship.hasIdentity() || track.hits < Tuning.CONVERGED_HITS || ship.errMps > SURE_OF_COURSE_MPS) {
            return Finding.KEEPS_STATION;
        }
        // Between its reports, a ship under way may have turned.
        long timeMs = isAtRest(ship) ? track.timeMs : Math.min(track.timeMs, ship.timeMs);
        Station now = stationOf(track, ship, timeMs, pair);
        // Under way, either track can slip along the hull from one echo to another.
        boolean mayDrawOn = isAtRest(ship) || !pair.moveAsOne();
        Passage passage = Passage.find(track, ship, timeMs);
        if (passage == null) {
            long knownMs = Math.min(TRAIL_MS, Math.min(track.watchedFor((int) timeMs), ship.watchedFor((int) timeMs)));
            Station first = track.wasEverLive && knownMs > 0 ? stationOf(track, ship, timeMs - knownMs, pair) : now;
            passage = track.passage = new Passage(ship.id, first.timeMs(), first, track.passage);
            boolean cameFromBeyond = first.rangeM() > Hull.reachM(ship) && first.rangeM() - now.rangeM() > MARGIN_M;
            if (cameFromBeyond && isAtRest(ship) && !hadPlotsSince(ship, first.timeMs(), tracks)) {
                passage.drewOnMs = timeMs;
            }
        }
        if (!mayDrawOn && Double.isNaN(passage.station.courseRad())) {
            // The ship has weighed anchor, and it was its own echo that drew away from its last fix.
            passage.station = now;
            passage.drewOnMs = Long.MIN_VALUE;
        }
        // Plots draw a ship's track from its antenna towards its middle.
        boolean mayHaveSlid = hadPlotsSince(ship, passage.station.timeMs() - TRAIL_MS, tracks);
        double slackM = MARGIN_M
                + ERRORS * track.errM
                + MISTIMING_S * ship.speedMps()
                + (mayHaveSlid ? Hull.reachM(ship) / 2 : 0);
        boolean hasMoved = now.differsFrom(passage.station, slackM);
        if (hasMoved && mayDrawOn) {
            passage.drewOnMs = timeMs;
            passage.station = now;
        } else if (timeMs - passage.station.timeMs() > Passage.MEMORY_MS) {
            passage.station = now;
        }
        if (passage.drewOnMs > timeMs - Passage.MEMORY_MS) {
            return Finding.PASSES;
        }
        // A ship at anchor is seldom searched around, so a slow boat may have come close before the two are compared.
        boolean mayHaveCome = isAtRest(ship)
                && Math.max(track.birthMs, ship.birthMs) < passage.sinceMs - TRAIL_MS
                && timeMs - passage.sinceMs < WATCH_MS;
        return track.wasEverLive && (hasMoved || mayHaveCome) ? Finding.UNCLEAR : Finding.KEEPS_STATION;
    }

    private static boolean hadPlotsSince(Track ship, long timeMs, Tracks tracks) {
        return tracks.detections.hasSeenSince(ship, timeMs)
                || (ship.plots > 0 && tracks.clock.awakeMs() - ship.plotAwakeMs < tracks.clock.nowMs() - timeMs);
    }

    private static boolean isAtRest(Track ship) {
        return ship.speedMps() < Tuning.AT_REST_MPS;
    }

    private static Station stationOf(Track track, Track ship, long timeMs, Pair pair) {
        pair.at(ship, track, timeMs);
        return new Station(timeMs, pair.gap.east, pair.gap.north, isAtRest(ship) ? Double.NaN : pair.courseRad());
    }
}
