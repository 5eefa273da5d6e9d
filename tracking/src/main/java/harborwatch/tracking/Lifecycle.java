package harborwatch.tracking;

import harborwatch.model.Status;
import harborwatch.model.TrackRows;
import java.util.ArrayList;
import java.util.List;

/** Keeps each track's score, and by it shows, hides and ends tracks. */
final class Lifecycle {
    static final double IDENTITY_EVIDENCE = 3;

    private static final double MOST_EVIDENCE = 5.6;
    private static final double LEAST_EVIDENCE = -1.3;
    private static final double LATE_EVIDENCE_SHARE = 0.2;
    private static final double SHOW_SCORE = 10.5;
    private static final double LONE_FIX_SCORE = 8;
    private static final long NAMESAKE_ANSWER_MS = 400;
    private static final double TOP_SCORE = 16;
    private static final double HIDE_SCORE = 1;
    private static final double END_SCORE = -11;
    private static final double END_UNPROVEN_SCORE = -3;
    private static final double DOUBT_PER_POINT = 0.2;
    private static final double MOST_DOUBT = 6;
    private static final double SHORTFALL_WEIGHT = 0.9;
    private static final long PACE_MEMORY_MS = 8_000;
    private static final int HITS_TO_SHOW = 3;
    /** Radars that look at almost the same moment cannot tell a slow object from a fast one. */
    private static final int SLOW_REPEATS = 1;

    private static final int FAST_REPEATS = 2;
    private static final long SPAN_TO_SHOW_MS = 4_500;

    private static final int SETTLED_HITS = 8;
    private static final int MISSES_TO_HIDE = 4;
    private static final long QUIET_TO_HIDE_MS = 5_500;
    private static final long QUIET_TO_COAST_MS = 8_000;
    /** With no look to say that an object has gone, its track outlasts the longest storm silence. */
    private static final long QUIET_TO_END_MS = 75_000;
    /** A ship at anchor reports every three minutes, and may lose two reports. */
    private static final long ANCHORED_QUIET_TO_HIDE_MS = 600_000;
    /** A transponder can drop out for many minutes. Its track waits, hidden, so that the ship keeps its id. */
    private static final long SHIP_QUIET_TO_END_MS = 1_800_000;

    private static final double PLOTS_DUE_TO_END = 6;

    private static final double ANCHORED_MPS = 1.5;
    private static final long GUESS_LIFE_MS = 25_000;
    private static final int CROWDED_TRACKS = 200_000;

    private final Tracks tracks;
    private final Sensors sensors;
    private final Changes changes;
    private final Edges edges;
    private final Duplicates duplicates;
    private final AwakeClock clock;
    private final List<Track> ready = new ArrayList<>();

    Lifecycle(Tracks tracks, Sensors sensors, Changes changes, Edges edges, AwakeClock clock) {
        this.tracks = tracks;
        this.sensors = sensors;
        this.changes = changes;
        this.edges = edges;
        this.clock = clock;
        duplicates = new Duplicates(tracks, sensors, changes, edges, clock);
    }

    /** What a track that may not be real pays extra for a report. */
    static double doubt(Track track) {
        return Numbers.clamp((TOP_SCORE - 4 - track.score) * DOUBT_PER_POINT, 0, MOST_DOUBT);
    }

    void welcome(Track track) {
        if (!track.hasIdentity()) {
            edges.announce(track);
            return;
        }
        track.score = (float) LONE_FIX_SCORE;
        if (!edges.askForNamesakes(track)) {
            ready.add(track);
        }
    }

    /** One fix is believed unless there is reason to think it wild: its identity is elsewhere, or radars are about and see nothing. A ship under way will soon report again, so it is doubted sooner than one at anchor. */
    private boolean isProven(Track track) {
        if (track.hasIdentity() && track.hits == 1) {
            boolean unseen = track.speedMps() > ANCHORED_MPS
                    ? clock.awakeMs() < tracks.plottedAwakeMs + QUIET_TO_END_MS
                    : track.firstReceiver != null && track.firstReceiver.isUsuallyCorroborated();
            return !unseen && tracks.identities.namesake(track) == null;
        }
        if (track.score - shortfall(track) < SHOW_SCORE) {
            return false;
        }
        boolean unrivalled = track.hasIdentity() && tracks.identities.namesake(track) == null;
        boolean paceIsKnown =
                track.repeats >= (track.speedMps() > Motion.FASTEST_VESSEL_MPS ? FAST_REPEATS : SLOW_REPEATS)
                        || track.spanMs() >= SPAN_TO_SHOW_MS;
        boolean oneFix =
                track.hasIdentity() && track.identityIntervalS == 0 && track.repeats == 0 && !track.wasEverLive;
        return unrivalled || (track.hits >= HITS_TO_SHOW && paceIsKnown && !oneFix);
    }

    void credit(Track track, double evidence, boolean timely) {
        double gain = Numbers.clamp(evidence, LEAST_EVIDENCE, MOST_EVIDENCE) * (timely ? 1 : LATE_EVIDENCE_SHARE);
        track.score = (float) Math.min(track.score + gain, TOP_SCORE);
        if (timely) {
            track.hits = Math.min(track.hits + 1, 255);
            track.missesInARow = 0;
            track.heardAwakeMs = clock.awakeMs();
            track.flags &= ~TrackRows.FLAG_COASTING;
            if (!track.isLive()) {
                edges.announce(track);
                ready.add(track);
            }
        }
    }

    /** Shows the tracks that this step's reports have proven, unless they double one that is shown. */
    void showProven() {
        for (Track track : ready) {
            if (tracks.holds(track)
                    && !track.isGhost()
                    && !track.isLive()
                    && isProven(track)
                    && duplicates.admit(track)) {
                track.wasEverLive = true;
                setStatus(track, Status.LIVE);
            }
        }
        ready.clear();
    }

    /** The upkeep of one of our own tracks, about once a second. */
    void review(Track track) {
        if (edges.hearsReportsOf(track)) {
            track.score -= (float) tracks.looks.chargeMisses(track, sensors, clock.nowMs());
        }
        long quietMs = clock.awakeMs() - track.heardAwakeMs;
        boolean vouchedFor = Identities.isFresh(track, track.timeMs + quietMs) && isTransponderAlone(track, quietMs);
        if (vouchedFor && track.wasEverLive) {
            track.score = (float) Math.max(track.score, SHOW_SCORE - IDENTITY_EVIDENCE);
        }
        if (track.isGuess()) {
            if (quietMs > GUESS_LIFE_MS || track.missesInARow > 1) {
                tracks.remove(track);
            }
        } else if (isOver(track, quietMs)) {
            if (!track.wasEverLive && track.firstPatch != null) {
                track.firstPatch.countStray(clock.awakeMs());
            }
            changes.finish(track, Status.ENDED, 0);
        } else if (track.isLive() && quietMs > longestShownQuietMs(track)) {
            setStatus(track, Status.TENTATIVE);
        } else if (track.hasIdentity() && track.hits == 1) {
            reviewLoneFix(track, quietMs);
        } else if (track.isLive()) {
            boolean gone = track.missesInARow >= MISSES_TO_HIDE && quietMs > QUIET_TO_HIDE_MS;
            boolean stillborn = track.hits < SETTLED_HITS
                    && !track.hasIdentity()
                    && quietMs > Math.max(QUIET_TO_HIDE_MS, track.overdueMs() + track.usualGapMs / 2.0);
            boolean forsaken = (track.flags & TrackRows.FLAG_IDENTITY_CONFLICT) != 0
                    && track.isOverdue(clock.awakeMs())
                    && tracks.identities.isOutpacedByNamesake(track);
            if (forsaken || (!vouchedFor && (gone || stillborn || track.score <= HIDE_SCORE))) {
                track.score = (float) Math.min(track.score, SHOW_SCORE / 2);
                setStatus(track, Status.TENTATIVE);
            } else {
                flag(track, quietMs);
                if (track.score < TOP_SCORE - 1
                        || track.isOverdue(clock.awakeMs())
                        || track.hits < 2 * SETTLED_HITS
                        || track.neighbours.length > 0
                        || (track.reviews + track.slot) % 3 == 0) {
                    hideIfDouble(track);
                }
            }
        }
    }

    /** Sensors that have never met a new track charge it no misses, so it is held to the pace of those around it. */
    private static double shortfall(Track track) {
        if (track.wasEverLive || track.firstPatch == null) {
            return 0;
        }
        double due = Math.min(track.spanMs(), PACE_MEMORY_MS) * 1e-3 * track.firstPatch.plotsPerSecond;
        return SHORTFALL_WEIGHT * Math.max(0, due - (track.hits - 1));
    }

    private void reviewLoneFix(Track track, long quietMs) {
        if (track.isLive() && !isProven(track)) {
            setStatus(track, Status.TENTATIVE);
        } else if (track.isLive()) {
            hideIfDouble(track);
        } else if (!track.wasEverLive && quietMs > NAMESAKE_ANSWER_MS && quietMs < 3_000) {
            ready.add(track);
        }
    }

    /** A transponder vouches for a track only so long after radars have stopped seeing it. */
    private static boolean isTransponderAlone(Track track, long quietMs) {
        return track.identityTimeMs >= track.timeMs || track.timeMs + quietMs - track.identityTimeMs < 12_000;
    }

    private boolean isOver(Track track, long quietMs) {
        if (track.score < (track.wasEverLive ? END_SCORE : END_UNPROVEN_SCORE)) {
            return !(track.wasEverLive && Identities.isFresh(track, track.timeMs + quietMs));
        }
        if (!track.wasEverLive && track.firstPatch != null && track.missesInARow > 0) {
            return quietMs * 1e-3 * track.firstPatch.plotsPerSecond > PLOTS_DUE_TO_END || quietMs > QUIET_TO_END_MS;
        }
        if (track.hits == 1 && !track.isLive() && tracks.size() > CROWDED_TRACKS) {
            return quietMs > 3_000;
        }
        boolean ship = track.hasIdentity() && track.wasEverLive && track.speedMps() < Motion.FASTEST_VESSEL_MPS;
        return quietMs > (ship ? SHIP_QUIET_TO_END_MS : longestShownQuietMs(track));
    }

    private static long longestShownQuietMs(Track track) {
        if (!track.hasIdentity()) {
            return QUIET_TO_END_MS;
        }
        if (track.speedMps() < ANCHORED_MPS + track.errMps) {
            return ANCHORED_QUIET_TO_HIDE_MS;
        }
        return Math.max(QUIET_TO_END_MS, (long) (3_500 * (track.identityIntervalS > 0 ? track.identityIntervalS : 60)));
    }

    private void flag(Track track, long quietMs) {
        boolean overdue = quietMs > QUIET_TO_COAST_MS
                && !(Identities.isFresh(track, track.timeMs + quietMs) && track.identityTimeMs >= track.timeMs);
        Track namesake = track.hasIdentity() ? tracks.identities.namesake(track) : null;
        if (namesake != null && tracks.identities.hasLostTo(track, namesake)) {
            tracks.identities.unbind(track);
            changes.touch(track);
            namesake = null;
        }
        int flags = (overdue ? TrackRows.FLAG_COASTING : 0)
                | (namesake != null && namesake.isLive() ? TrackRows.FLAG_IDENTITY_CONFLICT : 0);
        if (flags != track.flags) {
            track.flags = flags;
            changes.touch(track);
        }
    }

    private void hideIfDouble(Track track) {
        if (!duplicates.review(track)) {
            setStatus(track, Status.TENTATIVE);
        }
    }

    private void setStatus(Track track, Status status) {
        track.status = status;
        changes.touch(track);
        edges.announce(track);
    }
}
