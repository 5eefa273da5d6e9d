package harborwatch.tracking.existence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.state.Fields;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import org.jspecify.annotations.Nullable;

/**
 * Tells a boat that passes a ship from an echo of its hull, by where it has lain over time. One moment's velocities
 * cannot: a few knots are within their errors. An echo keeps its range from the ship's track, and its bearing changes
 * only as the hull turns.
 */
public final class Passage {
    /** As far back as a trail reaches. */
    private static final long TRAIL_MS = 28_000;
    /** A boat that has not drawn on in this time keeps station. */
    private static final long MEMORY_MS = 90_000;

    /** In this time a boat at two knots has drawn on. */
    private static final long WATCH_MS = 75_000;

    private static final double MARGIN_M = 12;
    private static final double ERRORS = 3;
    private static final double MISTIMING_S = 3;
    private static final double SURE_OF_COURSE_MPS = 2;
    /** In radians a second, for a hull whose course says nothing of its heading. */
    private static final double SWING_RATE = 0.002;

    private static final int MOST_SHIPS = 6;

    private final long shipId;
    private final long sinceMs;
    private @Nullable Passage next;
    private Station station;
    private long drewOnMs = Long.MIN_VALUE;

    enum Finding {
        PASSES,
        /** It may be passing, so a track that is shown stays on the screen. */
        UNCLEAR,
        KEEPS_STATION
    }

    /** Where a track lay from the ship's, and the ship's course, which is NaN at rest. */
    private record Station(long timeMs, double eastM, double northM, double courseRad) {
        static Station of(Track track, Track ship, long timeMs, Pair pair) {
            pair.at(ship, track, timeMs);
            return new Station(timeMs, pair.gap.east, pair.gap.north, isAtRest(ship) ? Double.NaN : pair.courseRad());
        }

        double rangeM() {
            return Math.hypot(eastM, northM);
        }

        boolean differsFrom(Station before, double slackM) {
            double steered = Math.abs(Math.IEEEremainder(courseRad - before.courseRad, 2 * Math.PI));
            double turn = SWING_RATE * (timeMs - before.timeMs) * 1e-3 + (Double.isNaN(steered) ? 0 : steered);
            return Math.abs(rangeM() - before.rangeM()) > slackM
                    || Math.hypot(eastM - before.eastM, northM - before.northM) > slackM + turn * rangeM();
        }
    }

    private Passage(long shipId, long sinceMs, Station station, @Nullable Passage next) {
        this.shipId = shipId;
        this.station = station;
        this.sinceMs = sinceMs;
        this.next = next;
    }

    /** Writes or reads a track's newest. */
    public static @Nullable Passage keep(Track track, Fields fields) {
        if (!fields.flag(track.passage != null && track.timeMs - track.passage.station.timeMs < 2 * MEMORY_MS)) {
            return fields.isReading() ? null : track.passage;
        }
        Passage own = fields.isReading() || track.passage == null
                ? new Passage(0, 0, new Station(0, 0, 0, 0), null)
                : track.passage;
        Station at = own.station;
        var kept = new Passage(
                fields.whole(own.shipId, 0),
                fields.whole(own.sinceMs, track.timeMs),
                new Station(
                        fields.whole(at.timeMs, track.timeMs),
                        fields.real((float) at.eastM, 0),
                        fields.real((float) at.northM, 0),
                        fields.flag(Double.isNaN(at.courseRad)) ? Double.NaN : fields.real((float) at.courseRad, 0)),
                null);
        kept.drewOnMs =
                fields.flag(own.drewOnMs != Long.MIN_VALUE) ? fields.whole(own.drewOnMs, track.timeMs) : Long.MIN_VALUE;
        return fields.isReading() ? kept : own;
    }

    /** Whether a track has lately moved along a ship, as no point of its hull can. It changes the pair. */
    static Finding judge(Track track, Track ship, Tracks tracks, Pair pair) {
        // A nameless ship is one that scans see, and they then see a boat beside it too.
        if (!ship.hasIdentity() || track.hits < Tuning.CONVERGED_HITS || ship.errMps > SURE_OF_COURSE_MPS) {
            return Finding.KEEPS_STATION;
        }
        // Between its reports, a ship under way may have turned.
        long timeMs = isAtRest(ship) ? track.timeMs : Math.min(track.timeMs, ship.timeMs);
        Station now = Station.of(track, ship, timeMs, pair);
        // Under way, either track can slip along the hull from one echo to another.
        boolean mayDrawOn = isAtRest(ship) || !pair.moveAsOne();
        Passage passage = find(track, ship, timeMs);
        if (passage == null) {
            long knownMs = Math.min(TRAIL_MS, Math.min(track.watchedFor((int) timeMs), ship.watchedFor((int) timeMs)));
            Station first = track.wasEverLive && knownMs > 0 ? Station.of(track, ship, timeMs - knownMs, pair) : now;
            passage = track.passage = new Passage(ship.id, first.timeMs, first, track.passage);
            boolean cameFromBeyond = first.rangeM() > Hull.reachM(ship) && first.rangeM() - now.rangeM() > MARGIN_M;
            if (cameFromBeyond && isAtRest(ship) && !hadPlotsSince(ship, first.timeMs, tracks)) {
                passage.drewOnMs = timeMs;
            }
        }
        if (!mayDrawOn && Double.isNaN(passage.station.courseRad)) {
            // The ship has weighed anchor, and it was its own echo that drew away from its last fix.
            passage.station = now;
            passage.drewOnMs = Long.MIN_VALUE;
        }
        // Plots draw a ship's track from its antenna towards its middle.
        boolean mayHaveSlid = hadPlotsSince(ship, passage.station.timeMs - TRAIL_MS, tracks);
        double slackM = MARGIN_M
                + ERRORS * track.errM
                + MISTIMING_S * ship.speedMps()
                + (mayHaveSlid ? Hull.reachM(ship) / 2 : 0);
        boolean hasMoved = now.differsFrom(passage.station, slackM);
        if (hasMoved && mayDrawOn) {
            passage.drewOnMs = timeMs;
            passage.station = now;
        } else if (timeMs - passage.station.timeMs > MEMORY_MS) {
            passage.station = now;
        }
        if (passage.drewOnMs > timeMs - MEMORY_MS) {
            return Finding.PASSES;
        }
        // A ship at anchor is seldom searched around, so a slow boat may have come close before the two are compared.
        boolean mayHaveCome = isAtRest(ship)
                && Math.max(track.birthMs, ship.birthMs) < passage.sinceMs - TRAIL_MS
                && timeMs - passage.sinceMs < WATCH_MS;
        return track.wasEverLive && (hasMoved || mayHaveCome) ? Finding.UNCLEAR : Finding.KEEPS_STATION;
    }

    private static @Nullable Passage find(Track track, Track ship, long timeMs) {
        int kept = 0;
        for (Passage passage = track.passage; passage != null; passage = passage.next) {
            if (passage.shipId == ship.id && Math.abs(timeMs - passage.station.timeMs) < 2 * MEMORY_MS) {
                return passage;
            }
            if (++kept == MOST_SHIPS) {
                passage.next = null;
            }
        }
        return null;
    }

    private static boolean hadPlotsSince(Track ship, long timeMs, Tracks tracks) {
        return tracks.detections.hasSeenSince(ship, timeMs)
                || (ship.plots > 0 && tracks.clock.awakeMs() - ship.plotAwakeMs < tracks.clock.nowMs() - timeMs);
    }

    private static boolean isAtRest(Track ship) {
        return ship.speedMps() < Tuning.AT_REST_MPS;
    }
}
