package harborwatch.tracking.existence;

import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.geometry.Tiling;
import harborwatch.tracking.pairs.Dormancy;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.AwakeClock;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Former;
import harborwatch.tracking.track.MadeGood;
import harborwatch.tracking.track.Track;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives nameless ships their ids back after an outage. The track of each that was under way is <i>sought</i>: it
 * takes no report, so its ship begins a new one. Every two seconds, each ship that is still unheard is weighed against each new track
 * that it can have reached. A new track is merged into the old when no other ship explains it, and no other track explains that ship,
 * nearly as well. The pair then leaves the contest, which may settle others. See journal/ids-through-an-outage.md.
 *
 * <p>Nothing is kept between rounds, so a takeover forgets nothing. The owner of a new track decides, with ghosts of all the others.
 */
public final class Reacquisition {
    /** A ship is not sought for longer since it was last seen. */
    static final long LONGEST_MS = 300_000;
    /** Nor for longer than this while all the water around is watched. */
    private static final long SEARCH_MS = 60_000;
    /** Elimination ends sooner, while every rival is still there. */
    private static final long ELIMINATION_MS = 45_000;
    /** A pair that is still in doubt after this time is wrong once in twenty when it at last seems sure. */
    private static final long VOUCHING_MS = 30_000;
    /** It stays on the screen until most ships have new tracks. */
    private static final long SHOWN_MS = 3_000;
    /** More looks at the same ships would only give chance more tries. */
    private static final long ROUND_MS = 2_000;
    /** The ghosts of a round have come after this time. */
    private static final long GHOSTS_COME_MS = 1_500;

    private static final double ODDS_TO_VOUCH = 200;
    /** A younger track may have strayed among its neighbours' plots, and its velocity with it. */
    private static final long YOUNG_MS = 20_000;

    private static final double ODDS_WHILE_YOUNG = 100_000;
    /** An id goes on only with a ship that may well have held her course. */
    private static final double LEAST_STEADY_SHARE = 0.3;
    /** A removed boat is known by elimination too, which is never as sure. Its order can be undone. */
    private static final double ODDS_TO_HIDE = 30;

    private static final double ODDS_TO_SUGGEST = 1.5;
    private static final double UNEXPLAINED = 0.5;
    // A ship in company may have moved over to a track that is this near to her course, and to her velocity.
    private static final double MOVED_OVER_M = 250;
    private static final double SAME_VELOCITY_MPS = 1.5;
    private static final double SAME_SPEED_SHARE = 0.18;
    /** Of all the ships that a new track may be, the share that its own must have, however the others are explained. */
    private static final double LEAST_OWN_SHARE = 0.9;

    private static final int PASSES = 2;

    /** About 1.5 km. */
    private static final Tiling TILING = new Tiling(17);
    /** Bounds a round's work. In waters so crowded, nothing could be vouched for. */
    private static final int MOST_PAIRS = 3_000_000;

    private static final int WORK_OF_A_PAIR = 30;

    private final Tracks tracks;
    private final Changes changes;
    private final Edges edges;
    private final MissingBoats missingBoats;
    private final AwakeClock clock;
    private final Voyage voyage = new Voyage();
    private final LongArrayList tiles = new LongArrayList();
    private long beganAwakeMs;
    private long endsAwakeMs = Long.MIN_VALUE;
    private long roundAwakeMs;

    /** A ship or a new track, with the sum of the odds that its pairs have been told by their other sides. */
    private static final class Entrant {
        final Track track;
        final MadeGood motion;
        double sum;
        double weights;
        /** It is paired with one that nothing else accounts for. */
        boolean hasLooseEnd;
        /** The one that it is more likely paired with than not. */
        @Nullable
        Entrant match;
        /** Those of the other side that are near its course, and move as it does. */
        final List<Entrant> company = new ArrayList<>(0);

        boolean mayBeDisplaced;
        /** It is one of a few that are surely each other's, though it is not known which is whose. */
        boolean isAccountedFor;
        /** The weights of its pairs with those. */
        double accountedWeights;

        Entrant(Track track, MadeGood motion) {
            this.track = track;
            this.motion = motion;
        }

        /** True if she can have come to where a new track began, at much her own speed. */
        boolean mayHaveSteeredTo(Entrant newcomer) {
            double runM = motion.speedMps() * (newcomer.track.birthMs - track.timeMs) * 1e-3;
            double wayM = Course.of(newcomer.track).distanceTo(newcomer.track.birthMs, track.latE7, track.lonE7);
            return Math.abs(wayM - runM) < SAME_SPEED_SHARE * runM;
        }

        /** A track whose filter is at odds with its trail may have gone from one ship to another. */
        boolean isSettled() {
            return motion.differsByMps(MadeGood.ofFilter(track)) < track.errMps;
        }

        /**
         * If ships in company have each moved over to the next one's place, all fit well but the first, who seems to have vanished, and
         * the last track, which seems a stranger's. From one of those, this marks the others of its side that can be on such a chain.
         */
        void displaceCompany() {
            var displaced = new ArrayDeque<>(List.of(this));
            while (!displaced.isEmpty()) {
                for (Entrant other : displaced.remove().company) {
                    if (other.match != null && !other.match.mayBeDisplaced) {
                        other.match.mayBeDisplaced = true;
                        displaced.add(other.match);
                    }
                }
            }
        }
    }

    private static final class Pairing {
        final Entrant ship;
        final Entrant newcomer;
        final double weight;
        final double steadyShare;
        /** The odds that the two are one, as each would have them if it had no other pair. */
        double toShip;

        double toNewcomer;

        Pairing(Entrant ship, Entrant newcomer, Voyage voyage) {
            this.ship = ship;
            this.newcomer = newcomer;
            weight = toShip = voyage.steady + voyage.turned;
            steadyShare = voyage.steady / weight;
            if (voyage.missM() < MOVED_OVER_M
                    && ship.motion.differsByMps(newcomer.motion)
                            < SAME_VELOCITY_MPS + 2 * Math.sqrt(newcomer.motion.variance())) {
                ship.company.add(newcomer);
                newcomer.company.add(ship);
            }
            ship.sum += weight;
            ship.weights += weight;
            newcomer.weights += weight;
        }

        void noteLooseEnds() {
            if (odds() > 1) {
                ship.match = newcomer;
                newcomer.match = ship;
            }
            if (odds() < ODDS_TO_VOUCH) {
                newcomer.hasLooseEnd |=
                        Tracing.isUnderWay(ship.track) && !ship.track.hasIdentity() && ship.sum - toShip < UNEXPLAINED;
                ship.hasLooseEnd |= newcomer.track.isOnScreen() && newcomer.sum - toNewcomer < UNEXPLAINED;
            }
        }

        /** If a ship near by has vanished and a stranger has come, two have done what the model calls rare, and its odds are no proof. */
        boolean isSure() {
            return odds() > (newcomer.track.spanMs() < YOUNG_MS ? ODDS_WHILE_YOUNG : ODDS_TO_VOUCH)
                    && weight > LEAST_OWN_SHARE * newcomer.weights
                    && steadyShare > LEAST_STEADY_SHARE
                    && newcomer.isSettled()
                    && !(ship.mayBeDisplaced && newcomer.mayBeDisplaced)
                    && !(ship.hasLooseEnd && newcomer.hasLooseEnd);
        }

        /** Two ships in company that can each have steered to the other's place give the same reports either way. */
        boolean mayHaveChangedPlaces() {
            for (Entrant other : ship.company) {
                Entrant consort = other.match;
                if (consort != null
                        && consort != ship
                        && ship.mayHaveSteeredTo(other)
                        && consort.mayHaveSteeredTo(newcomer)) {
                    return true;
                }
            }
            return false;
        }

        /** True if the two have no other pairs to speak of, however those might be explained. */
        boolean isLeftOver() {
            return !newcomer.isAccountedFor
                    && weight
                            > ODDS_TO_HIDE
                                    * (1
                                            + ship.weights
                                            - ship.accountedWeights
                                            + newcomer.weights
                                            - newcomer.accountedWeights
                                            - 2 * weight);
        }

        double odds() {
            return toNewcomer / (1 + newcomer.sum - toNewcomer);
        }
    }

    public Reacquisition(Tracks tracks, Changes changes, Edges edges, MissingBoats missingBoats) {
        this.missingBoats = missingBoats;
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        clock = tracks.clock;
    }

    /** Call it at each review of a track or a ghost. Returns true for a sought track of ours, which needs no other review. */
    public boolean review(Track track) {
        if (!isWanted(track)) {
            return false;
        }
        boolean isOver = clock.nowMs() - track.timeMs > LONGEST_MS
                || (!track.isGhost()
                        && clock.awakeMs() - track.heardAwakeMs > SEARCH_MS
                        && !wasAnyShardStopped(track, SEARCH_MS));
        if (!isOver) {
            beganAwakeMs = clock.awakeMs() > endsAwakeMs ? clock.awakeMs() : beganAwakeMs;
            endsAwakeMs = clock.awakeMs() + 2 * ROUND_MS;
        }
        if (track.isGhost() || track.isSuppressed()) {
            return false;
        }
        if (isOver) {
            missingBoats.end(track);
        } else {
            tracks.timers.wake(track);
            if (track.isUnconfirmed && clock.nowMs() - clock.outage().untilMs() > SHOWN_MS) {
                track.isUnconfirmed = false;
                changes.touch(track);
            }
        }
        return true;
    }

    /** Call it in each step. */
    public void work() {
        if (clock.awakeMs() > endsAwakeMs || clock.awakeMs() - roundAwakeMs < ROUND_MS) {
            return;
        }
        roundAwakeMs = clock.awakeMs();
        var ships = new ArrayList<Entrant>();
        var newcomers = new ArrayList<Entrant>();
        gather(ships, newcomers);
        if (clock.awakeMs() - beganAwakeMs > GHOSTS_COME_MS) {
            List<Pairing> pairings = pair(ships, newcomers);
            propagate(pairings);
            pairings.forEach(Pairing::noteLooseEnds);
            Stream.concat(ships.stream(), newcomers.stream().filter(one -> one.track.isOnScreen()))
                    .filter(one -> one.match == null)
                    .forEach(Entrant::displaceCompany);
            setConsortsAside(pairings);
            // On cold nodes, reports flow only some time after the workers are back. Most new tracks begin then.
            long reportsBackMs = newcomers.stream()
                    .mapToLong(one -> one.track.birthMs)
                    .sorted()
                    .skip(newcomers.size() / 4)
                    .findFirst()
                    .orElse(0);
            pairings.forEach(one -> decide(one, reportsBackMs));
        }
    }

    /** They get no ids, but must not stand in the way of finding a removed boat by elimination. */
    private static void setConsortsAside(List<Pairing> pairings) {
        for (Pairing one : pairings) {
            if (!one.ship.track.isSuppressed() && one.isSure() && one.mayHaveChangedPlaces()) {
                one.ship.isAccountedFor = one.newcomer.isAccountedFor = true;
            }
        }
        for (Pairing one : pairings) {
            one.ship.accountedWeights += one.newcomer.isAccountedFor ? one.weight : 0;
            one.newcomer.accountedWeights += one.ship.isAccountedFor ? one.weight : 0;
        }
    }

    private boolean isWanted(Track track) {
        return (Blindness.isSought(track) && !MissingBoats.keepsACourse(track))
                || (Dormancy.holds(track) && !track.hasIdentity() && isUnheard(track));
    }

    private boolean isUnheard(Track track) {
        return track.downtimeBy(clock) > Tracing.DOWNTIME_MS && clock.nowMs() - track.timeMs <= LONGEST_MS;
    }

    /** Named ships and those at rest are not sought, but they can account for a new track. */
    private void gather(List<Entrant> ships, List<Entrant> newcomers) {
        tracks.forEach(track -> {
            if (track.wasEverLive && !track.isFlying() && !track.isRelic() && isUnheard(track)) {
                ships.add(new Entrant(track, MadeGood.of(track)));
            }
        });
        long sinceMs = ships.stream()
                .mapToLong(ship -> ship.track.timeMs + Tracing.DOWNTIME_MS)
                .min()
                .orElse(Long.MAX_VALUE);
        tracks.forEach(track -> {
            if (track.birthMs > sinceMs - Tracing.DOWNTIME_MS && mayBeAnHeir(track) && !isUnheard(track)) {
                newcomers.add(new Entrant(track, MadeGood.of(track)));
            }
        });
        double acrossM = Voyage.furthestM(clock.nowMs() - sinceMs + Tracing.DOWNTIME_MS);
        for (List<Entrant> entrants : List.of(ships, newcomers)) {
            for (Entrant entrant : entrants) {
                if (!entrant.track.isGhost()) {
                    edges.ghosts.showAround(entrant.track, acrossM, ROUND_MS);
                }
            }
        }
    }

    private boolean mayBeAnHeir(Track track) {
        return track.hits > 2
                && Tracing.isOnlyAPlace(track)
                && !track.isFlying()
                && !track.isWithheld()
                && clock.nowMs() - track.timeMs < 2 * track.overdueMs();
    }

    /** None if there are too many. */
    private List<Pairing> pair(List<Entrant> ships, List<Entrant> newcomers) {
        Long2ObjectMap<List<Entrant>> byTile = new Long2ObjectOpenHashMap<>();
        for (Entrant newcomer : newcomers) {
            byTile.computeIfAbsent(TILING.tileAt(newcomer.track.latE7, newcomer.track.lonE7), _ -> new ArrayList<>())
                    .add(newcomer);
        }
        var pairings = new ArrayList<Pairing>();
        long pairs = 0;
        for (int i = 0; i < ships.size() && pairs <= MOST_PAIRS; i++) {
            Entrant ship = ships.get(i);
            double reachM = Voyage.reachM(ship.track, clock.nowMs());
            TILING.cover(ship.track.latE7, ship.track.lonE7, reachM, reachM, tiles);
            for (int tile = 0; tile < tiles.size(); tile++) {
                List<Entrant> there = byTile.getOrDefault(tiles.getLong(tile), List.of());
                for (Entrant newcomer : there) {
                    if (voyage.weigh(ship.track, ship.motion, newcomer.track, newcomer.motion)) {
                        pairings.add(new Pairing(ship, newcomer, voyage));
                    }
                }
                pairs += there.size();
            }
        }
        tracks.meter.add(WORK_OF_A_PAIR * pairs);
        return pairs <= MOST_PAIRS ? pairings : List.of();
    }

    /** Belief propagation, after Williams and Lau. Run to its end, it would grow sure of either answer where two pairs can be swapped. */
    private static void propagate(List<Pairing> pairings) {
        for (int pass = 0; pass < PASSES; pass++) {
            if (pass > 0) {
                pairings.forEach(one -> one.ship.sum = 0);
                for (Pairing one : pairings) {
                    one.toShip = one.weight / (1 + one.newcomer.sum - one.toNewcomer);
                    one.ship.sum += one.toShip;
                }
            }
            pairings.forEach(one -> one.newcomer.sum = 0);
            for (Pairing one : pairings) {
                one.toNewcomer = one.weight / (1 + one.ship.sum - one.toShip);
                one.newcomer.sum += one.toNewcomer;
            }
        }
    }

    private void decide(Pairing pairing, long reportsBackMs) {
        Track heir = pairing.newcomer.track;
        Track lost = pairing.ship.track;
        double odds = pairing.odds();
        if (odds < ODDS_TO_SUGGEST
                || heir.isGhost()
                || heir.hits < Dormancy.HITS_TO_RESUME
                || !tracks.holds(heir)
                || !tracks.holds(lost)) {
            return;
        }
        boolean isSure = lost.isSuppressed()
                ? pairing.isLeftOver() && mayBeItsBoat(heir, lost)
                : pairing.isSure()
                        && !pairing.ship.isAccountedFor
                        && heir.isOnScreen()
                        && Tracing.isUnderWay(lost)
                        && (heir.timeMs - reportsBackMs < VOUCHING_MS || isJustBack(heir, lost, VOUCHING_MS));
        if (isSure && isWanted(lost)) {
            resume(lost, heir);
        } else if (heir.isOnScreen()) {
            suggest(heir, Blindness.isSought(lost) && !lost.isMasked() ? lost : null);
        }
    }

    /** Elimination proves nothing until every shard around has had time to find its own ships. */
    private boolean mayBeItsBoat(Track heir, Track dormant) {
        long backMs = backMs(dormant);
        long findingMs = (long) (Dormancy.HITS_TO_RESUME * dormant.usualGapMs);
        return heir.birthMs < backMs + Dormancy.SOON_AFTER_MS
                && heir.timeMs - backMs >= findingMs
                && !wasAnyShardStopped(heir, findingMs)
                && isJustBack(heir, dormant, ELIMINATION_MS)
                && Dormancy.isWithinItsRun(heir, dormant);
    }

    private long backMs(Track lost) {
        return Math.max(clock.outage().untilMs(), lost.timeMs + lost.downtimeMs);
    }

    private boolean isJustBack(Track heir, Track lost, long withinMs) {
        return heir.timeMs - backMs(lost) < withinMs || wasAnyShardStopped(heir, withinMs);
    }

    private boolean wasAnyShardStopped(Track near, long withinMs) {
        return edges.stopped.wasAnyAround(near, Voyage.furthestM(LONGEST_MS), withinMs);
    }

    private void resume(Track lost, Track heir) {
        if (lost.isGhost()) {
            edges.sendToMerge(heir, lost);
            // Until its owner has answered, it must not find a second heir.
            tracks.remove(lost);
        } else {
            lost.wasGivenUp = false;
            changes.mergeInto(heir, lost, true);
        }
    }

    private void suggest(Track heir, @Nullable Track lost) {
        Former former = lost == null ? null : Former.of(lost);
        if (former != null && (heir.formerly == null || heir.formerly.key() != former.key())) {
            heir.formerly = former;
            changes.touch(heir);
        }
    }
}
