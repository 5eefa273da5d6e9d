package harborwatch.tracking.existence;

import harborwatch.model.Status;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.MadeGood;
import harborwatch.tracking.track.Masking;
import harborwatch.tracking.track.Masking.Standing;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;

/**
 * Keeps one invariant: <b>a boat that was once shown is not lost to a mask.</b> When her track falls silent near one, she may begin a new
 * track inside it. A new track that has held her course is shown. If there is none, all that began within her reach are shown as
 * unconfirmed. Her id may end meanwhile, so a hidden track keeps her last course, through takeovers and for the neighbours.
 */
public final class MissingBoats {
    private static final long ROUND_MS = 2_000;
    /** A boat has a new track by the time that her water has been watched for so long. */
    private static final long FOUND_WITHIN_MS = 25_000;
    /** She may also come out of a shadow later. */
    private static final long KEPT_MS = 300_000;

    private static final long KEPT_UNWATCHED_MS = 1_800_000;
    /** A track that has held her course is proven by now, and spares the others. */
    private static final long LEAST_SPAN_MS = 10_000;

    /** Her track may have taken a few plots of another's before it fell silent. */
    private static final long OVERLAP_MS = 6_000;

    private static final long SILENT_SENSOR_MS = 5_000;
    private static final int MISSES_WHILE_WATCHED = 4;
    /** Of the odds of the track that fits her best, the share that another needs to be shown too. */
    private static final double NEARLY_AS_LIKELY = 0.05;

    private static final double REAL_EVIDENCE = 3;
    private static final double ALONGSIDE_M = 60;
    static final double SLOW_MPS = 8;
    private static final double FASTER_MPS = 3;
    /** At speed, she is through a shadow by then, and her reach would hold a whole road. */
    private static final long FAST_UNSEEN_MS = 60_000;
    /** As in a turn of 130 degrees. */
    private static final double ABOUT_SHARE = 0.9;
    /** Clutter seldom keeps a track so long. */
    private static final long LONG_KNOWN_MS = 30_000;
    /** An older track has been judged already, perhaps by an earlier worker. A neighbour that was down tells of its boats late. */
    private static final long NEW_MS = 45_000;

    private static final int WORK_OF_A_PAIR = 30;

    private final Tracks tracks;
    private final Changes changes;
    private final Edges edges;
    private final AwakeClock clock;
    private final Voyage voyage = new Voyage();
    private final Long2ObjectLinkedOpenHashMap<Boat> boats = new Long2ObjectLinkedOpenHashMap<>();
    private long roundAwakeMs;

    private static final class Boat {
        final Track track;
        final long id;
        final long lastSeenMs;
        /** Scans were passing as she vanished. */
        boolean wasWatched;
        /** Since when a new track of hers could have begun. */
        long watchedAwakeMs;

        /** A track that begins after this is not hers, since one that may be has been found. */
        long searchEndsAwakeMs = Long.MAX_VALUE;

        /** In this round, the odds of the track that has held her course, or zero. */
        double bestOdds;

        Boat(Track track) {
            this.track = track;
            id = track.id;
            lastSeenMs = track.timeMs;
        }

        boolean isJustLostAt(long awakeMs) {
            return awakeMs - watchedAwakeMs < FOUND_WITHIN_MS + track.overdueMs();
        }
    }

    private record Newcomer(Track track, MadeGood motion, boolean mayBeRaised) {}

    private record Fit(Boat boat, Track newcomer, double odds) {}

    MissingBoats(Tracks tracks, Changes changes, Edges edges) {
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        clock = tracks.clock;
    }

    /** Call it at each review of a track or a ghost. Returns true for one of ours that only keeps a last course, and needs no other review. */
    public boolean review(Track track) {
        boolean isMissing = isMissing(track);
        if (isMissing && !track.isGhost()) {
            edges.ghosts.showAround(track, Voyage.reachM(track, clock.nowMs()), ROUND_MS);
        }
        if (track.isGhost() || !keepsACourse(track)) {
            return false;
        }
        if (isMissing) {
            tracks.timers.wake(track);
        } else {
            changes.finish(track, Status.ENDED, 0);
        }
        return true;
    }

    /** Ends the id of one of our tracks that has lost its object. */
    void end(Track track) {
        Boat boat = Tracing.isOnlyAPlace(track) && isMissing(track) ? boats.remove(track.id) : null;
        if (boat == null) {
            changes.finish(track, Status.ENDED, 0);
            return;
        }
        long birthMs = track.birthMs;
        changes.retire(track, Status.ENDED, 0);
        track.birthMs = birthMs;
        Score.giveUp(track);
        changes.doubtId(track);
        tracks.index.remove(track);
        Boat kept = enter(track);
        kept.searchEndsAwakeMs = boat.searchEndsAwakeMs;
        kept.wasWatched = boat.wasWatched;
        kept.watchedAwakeMs = boat.watchedAwakeMs;
    }

    static boolean keepsACourse(Track track) {
        return Blindness.isSought(track) && !track.wasEverLive;
    }

    private boolean isMissing(Track track) {
        if (clock.nowMs() - track.timeMs <= track.overdueMs()
                || !(keepsACourse(track) || (track.wasEverShown && track.wasEverLive && !track.isWithheld()))
                || (track.hasIdentity() && (Identities.isFresh(track, clock.nowMs()) || track.sight.count == 0))) {
            return false;
        }
        Boat boat = boats.get(track.id);
        if (boat == null || !isCurrent(boat)) {
            if (!edges.masks.hasAnyWithin(track, Voyage.reachM(track, clock.nowMs() + KEPT_UNWATCHED_MS))) {
                return false;
            }
            boat = enter(track);
        }
        return isAwaited(boat);
    }

    private Boat enter(Track track) {
        var boat = new Boat(track);
        boat.wasWatched = track.downtimeBy(clock) < Tuning.OUTAGE_MS
                && (track.missesInARow >= MISSES_WHILE_WATCHED || clock.nowMs() - track.timeMs < FOUND_WITHIN_MS);
        boat.watchedAwakeMs = boat.wasWatched ? clock.awakeAt(track.timeMs) : clock.awakeMs();
        boats.put(track.id, boat);
        return boat;
    }

    private boolean isCurrent(Boat boat) {
        return tracks.withId(boat.id) == boat.track && boat.track.timeMs == boat.lastSeenMs;
    }

    private boolean isAwaited(Boat boat) {
        return (!boat.wasWatched || wasSurelyReal(boat.track))
                && clock.awakeMs() - boat.watchedAwakeMs < KEPT_MS
                && clock.awakeMs() - clock.awakeAt(boat.lastSeenMs) < KEPT_UNWATCHED_MS;
    }

    /** Most tracks that vanish in plain sight were made of clutter. */
    static boolean wasSurelyReal(Track track) {
        return track.spanMs() >= LEAST_SPAN_MS && track.lastingEvidence > REAL_EVIDENCE;
    }

    /** Call it in each step. */
    public void work() {
        if (boats.isEmpty() || clock.awakeMs() - roundAwakeMs < ROUND_MS) {
            return;
        }
        roundAwakeMs = clock.awakeMs();
        boats.values().removeIf(boat -> !isCurrent(boat));
        boats.values().forEach(this::noteBlindness);
        List<Boat> awaited = boats.values().stream().filter(this::isAwaited).toList();
        if (awaited.isEmpty()) {
            return;
        }
        List<Newcomer> newcomers = newcomersSince(
                awaited.stream().mapToLong(boat -> boat.lastSeenMs).min().orElseThrow() - OVERLAP_MS);
        if (newcomers.stream().anyMatch(Newcomer::mayBeRaised)) {
            tracks.meter.add((long) WORK_OF_A_PAIR * awaited.size() * newcomers.size());
            showHeirs(awaited, newcomers);
        }
        awaited.stream().filter(boat -> boat.bestOdds == 0).forEach(this::showHerBerth);
    }

    /** Only time in which a sensor looked counts as a search for her. */
    private void noteBlindness(Boat boat) {
        long silentMs = Math.max(SILENT_SENSOR_MS, boat.track.overdueMs());
        if (boat.isJustLostAt(clock.awakeMs())
                && (clock.wasLatelyOverloaded()
                        || !tracks.detections.hasSensorHeardSince(boat.track, clock.awakeMs() - silentMs))) {
            boat.wasWatched = false;
            boat.watchedAwakeMs = clock.awakeMs();
        }
    }

    private List<Newcomer> newcomersSince(long sinceMs) {
        var newcomers = new ArrayList<Newcomer>();
        tracks.forEachRead(track -> {
            if (track.birthMs > sinceMs
                    && track.isOnScreen()
                    && !track.hasIdentity()
                    && clock.nowMs() - track.timeMs < 2 * track.overdueMs()) {
                newcomers.add(new Newcomer(track, MadeGood.of(track), mayBeRaised(track)));
            }
        });
        return newcomers;
    }

    private boolean mayBeRaised(Track track) {
        return track.maskStanding() != Standing.CLEAR
                && (track.spanMs() < NEW_MS || edges.stopped.wasAnyAround(track, Voyage.furthestM(KEPT_MS), NEW_MS));
    }

    private void showHeirs(List<Boat> awaited, List<Newcomer> newcomers) {
        var onCourse = new ArrayList<Fit>();
        var inReach = new ArrayList<Fit>();
        for (Boat boat : awaited) {
            boat.bestOdds = 0;
            MadeGood before = MadeGood.of(boat.track);
            for (Newcomer one : newcomers) {
                if ((one.mayBeRaised || !one.track.isMasked())
                        && voyage.hasHeldCourse(boat.track, before, one.track, one.motion)) {
                    onCourse.add(new Fit(boat, one.track, voyage.steady));
                }
                if (one.track.isMasked() && one.mayBeRaised && mayHaveTurnedInto(boat, before, one)) {
                    inReach.add(new Fit(boat, one.track, 0));
                }
            }
        }
        // One track accounts for one boat, so that her consort is still looked for.
        var taken = new HashSet<Track>();
        onCourse.sort(Comparator.comparingDouble(Fit::odds).reversed());
        for (Fit fit : onCourse) {
            if (fit.boat.bestOdds == 0 && taken.add(fit.newcomer)) {
                fit.boat.bestOdds = fit.odds;
                fit.boat.searchEndsAwakeMs =
                        Math.min(fit.boat.searchEndsAwakeMs, clock.awakeAt(fit.newcomer.birthMs) + FOUND_WITHIN_MS);
                show(
                        fit.newcomer,
                        mayBeRaised(fit.newcomer) ? fit.boat.track.maskStanding() : Standing.HIDDEN,
                        guessesOf(fit.boat));
            } else if (fit.odds > NEARLY_AS_LIKELY * fit.boat.bestOdds) {
                show(fit.newcomer, Standing.UNSURE, guessesOf(fit.boat) + 1);
            }
        }
        inReach.stream().filter(fit -> fit.boat.bestOdds == 0).forEach(fit -> showInReach(fit.boat, fit.newcomer));
    }

    /** A boat that lies at a turbine or a pier gives one plot with it, and begins no track. */
    private void showHerBerth(Boat boat) {
        if (boat.wasWatched && boat.isJustLostAt(clock.awakeMs()) && boat.track.speedMps() < SLOW_MPS) {
            for (Track berth : tracks.vicinity.of(boat.track, ALONGSIDE_M)) {
                if (berth.isMasked()
                        && berth.wasEverLive
                        && berth.speedMps() < Motion.ANCHORED_MPS
                        && berth.timeMs - boat.lastSeenMs > LEAST_SPAN_MS + boat.track.overdueMs()
                        && Gaps.metres(boat.track, berth) < ALONGSIDE_M) {
                    show(berth, Standing.UNSURE, guessesOf(boat));
                }
            }
        }
    }

    /** Just after a gap she can have done anything. Else she has not gained much speed, and may have come out of a shadow at any time. */
    private boolean mayHaveTurnedInto(Boat boat, MadeGood before, Newcomer newcomer) {
        Track found = newcomer.track;
        long bornAwakeMs = clock.awakeAt(found.birthMs);
        return found.birthMs > boat.lastSeenMs - OVERLAP_MS
                && found.spanMs() >= LEAST_SPAN_MS
                && bornAwakeMs < boat.searchEndsAwakeMs
                && !boat.track.differsInNatureFrom(found)
                && (followsAGap(boat, found) || mayHaveComeOutOfAShadow(boat, before, newcomer))
                && Voyage.mayHaveBegun(boat.track, found);
    }

    /** One that has gone about at speed is rather the next car from the road's end. A boat that did so soon leaves the mask. */
    private boolean mayHaveComeOutOfAShadow(Boat boat, MadeGood before, Newcomer newcomer) {
        MadeGood after = newcomer.motion;
        return guessesOf(boat) < Masking.MOST_GUESSES
                && (boat.track.spanMs() > LONG_KNOWN_MS || boat.isJustLostAt(clock.awakeAt(newcomer.track.birthMs)))
                && (after.speedMps() < SLOW_MPS
                        || (after.speedMps() < Math.max(before.speedMps(), boat.track.speedMps()) + FASTER_MPS
                                && newcomer.track.birthMs - boat.lastSeenMs < FAST_UNSEEN_MS
                                && before.differsByMps(after) < ABOUT_SHARE * (before.speedMps() + after.speedMps())));
    }

    private boolean followsAGap(Boat boat, Track found) {
        return !boat.wasWatched && boat.isJustLostAt(clock.awakeAt(found.birthMs));
    }

    private static int guessesOf(Boat boat) {
        return boat.track.masking == null || boat.track.maskStanding() == Standing.CLEAR
                ? 0
                : boat.track.masking.guesses;
    }

    /** One guess is all that a car's speed allows. */
    private void showInReach(Boat boat, Track found) {
        boat.searchEndsAwakeMs =
                Math.min(boat.searchEndsAwakeMs, clock.awakeAt(found.birthMs) + FOUND_WITHIN_MS + found.overdueMs());
        int more = followsAGap(boat, found) ? 0 : found.speedMps() < SLOW_MPS ? 1 : Masking.MOST_GUESSES;
        show(found, Standing.UNSURE, guessesOf(boat) + more);
    }

    private void show(Track newcomer, Standing standing, int guesses) {
        if (!newcomer.isGhost()) {
            edges.masks.raise(newcomer, standing, guesses);
        }
    }
}
