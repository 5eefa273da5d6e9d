package harborwatch.tracking.association;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.FrozenFixes;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.evidence.Relays;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.filtering.Trails;
import harborwatch.tracking.gating.Gate;
import harborwatch.tracking.identity.Partings;
import harborwatch.tracking.identity.Rivalry;
import harborwatch.tracking.identity.Stations;
import harborwatch.tracking.pairs.Antennas;
import harborwatch.tracking.pairs.Encounters;
import harborwatch.tracking.pairs.Steadiness;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Contest;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Dissent;
import harborwatch.tracking.track.Track;
import harborwatch.tracking.track.Transponder;
import harborwatch.tracking.update.Updater;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Decides which track a report with an identity belongs to. Each is decided alone, by the rules of {@link Identities}. */
public final class FixAssociator {
    private static final double GOOD_FIT_SQUARED = 6;
    private static final int HITS_TO_LEAD = 5;
    private static final double REJOINED_SQUARED = 12;
    private static final double HOLDER_GATE_SQUARED = 60;
    private static final double SAME_IDENTITY_BONUS = 8;
    /** How far off a fix may be, unless it comes from a ship's satellite receiver. */
    private static final double POOR_FIX_M = 200;

    private static final double SHARP_FIX_SIGMAS = 6;
    /** A fix that comes sooner than this is not the next one. */
    private static final double SHARE_OF_INTERVAL = 0.7;

    private final Tracks tracks;
    private final Changes changes;
    private final Edges edges;
    private final Updater updater;
    private final Births births;
    private final Gate gate;
    private final Antennas antennas;
    private final LastWord lastWord;
    private final Arrivals arrivals;
    private final Rivalry rivalry;
    private final Stations stations;
    private final CorrectedCallers correctedCallers;
    private final Contest contest = new Contest();
    private boolean isRelayed;
    /** The fix in hand is one that its track took long ago, and so says nothing of where the ship is. */
    private boolean isSurelyOld;

    private boolean isLateRepeat;

    public FixAssociator(Tracks tracks, Changes changes, Edges edges, Updater updater, Births births) {
        this.tracks = tracks;
        this.changes = changes;
        this.edges = edges;
        this.updater = updater;
        this.births = births;
        gate = new Gate(tracks);
        antennas = new Antennas(tracks);
        correctedCallers = new CorrectedCallers(tracks, edges);
        lastWord = new LastWord(tracks, changes, updater);
        arrivals = new Arrivals(tracks.relays, changes, updater);
        rivalry = new Rivalry(tracks, changes);
        stations = new Stations(tracks, changes);
    }

    public void associate(Report fix, double newTrackCost) {
        Track corrected = correctedCallers.find(fix);
        if (corrected != null) {
            updater.list(corrected, fix);
            return;
        }
        if (isFrozen(fix) || isAtAStation(fix) || hasArrived(fix)) {
            return;
        }
        isRelayed = isSurelyOld = isLateRepeat = false;
        Track track = bestTrack(fix, newTrackCost);
        fix.sensor.noteMessage(isLateRepeat);
        if (track == null && (fix.signals() || fix.cancels())) {
            track = callerOf(fix);
            isRelayed = true;
        } else if (track != null && fix.signals()) {
            track = endIfARelays(track, fix);
        }
        // A cancellation that is passed on only repeats a position, and is no sign of life.
        isRelayed |= fix.cancels() && fix.statesSignalAge && !fix.hasVelocity();
        isRelayed |= track != null && Identities.addsNothingAtRest(track, fix);
        Course fixBefore = track == null ? null : track.transponder.fix;
        if (track == null) {
            track = births.start(fix, contest.unopposed(0));
            rivalry.noteBirth(track, fix, tracks.vicinity.in(gate.candidates(fix)));
            if (fix.kind == Kind.DRONE) {
                Encounters.noteLaunch(track, tracks.vicinity.in(gate.candidates(fix)), tracks);
            }
        } else if (!isRelayed) {
            rivalry.noteTurn(track, fix);
            updater.apply(track, fix, contest.unopposed(Score.IDENTITY_EVIDENCE));
            hearIfBehind(track, fix);
        } else if (!track.isGhost() || ((fix.signals() || fix.cancels()) && edges.mayTake(track, fix))) {
            updater.list(track, fix);
        } else if (fix.signals()) {
            track = births.start(fix, contest.unopposed(0));
        } else {
            // Its owner did not hear the first reception, and would take this one for news.
            births.startAndEnd(fix);
        }
        stations.leaveCountWith(track);
        if (!fix.cancels() && !track.isGhost() && !isSurelyOld) {
            lastWord.review(fix, track, fixBefore);
        }
        if (tracks.holds(track) && !track.isGhost() && (Partings.watches(track) || !track.transponder.hasFitted)) {
            tracks.timers.wake(track);
        }
        rivalry.reviewAround(track);
    }

    /** Lists a fix that repeats an old position on the track that scans have seen go on, and then returns true. */
    private boolean isFrozen(Report fix) {
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            if (FrozenFixes.repeats(holder, fix) && edges.mayTake(holder, fix) && FrozenFixes.isBelied(holder, fix)) {
                updater.list(holder, fix);
                return true;
            }
        }
        return false;
    }

    /** Applies the fix of a craft that rests among others with its identity, and then returns true. */
    private boolean isAtAStation(Report fix) {
        if (!Stations.mayBeAtRest(fix) || fix.sensor.isLateRelay() || isAStrangersRepeat(fix)) {
            return false;
        }
        long intervalMs = stations.visit(fix);
        Track track = intervalMs > 0 ? births.start(fix, contest.unopposed(0)) : stations.restingAt(fix);
        if (track == null || !edges.mayTake(track, fix)) {
            return false;
        }
        if (intervalMs == 0) {
            updater.apply(track, fix, contest.unopposed(Score.IDENTITY_EVIDENCE));
        } else if (tracks.holds(track)) {
            track.transponder.isShared = true;
            track.transponder.intervalS = intervalMs * 1e-3f;
            track.hits = Tuning.CONVERGED_HITS;
            track.score = (float) Score.TO_SHOW;
            updater.overrule(track, fix, 0, 0, square(Tuning.AT_REST_MPS));
        }
        stations.leaveCountWith(track);
        if (!track.isGhost()) {
            Steadiness.noteFix(track, fix);
        }
        return true;
    }

    /** Applies a fix that brings its ship to rest, and then returns true. */
    private boolean hasArrived(Report fix) {
        Track ship = tracks.holders.first(fix.identity);
        if (ship == null || !arrivals.berths(ship, fix) || !edges.mayTake(ship, fix)) {
            return false;
        }
        arrivals.apply(ship, fix);
        stations.leaveCountWith(ship);
        return true;
    }

    private boolean isAStrangersRepeat(Report fix) {
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            if (!fix.sensor.isPrompt && Relays.isFromAStranger(holder, fix) && tracks.relays.isRepeat(holder, fix)) {
                return true;
            }
        }
        return false;
    }

    /** The track of a call or a cancellation whose position fits none. That may be old, so it moves no track. */
    private @Nullable Track callerOf(Report call) {
        Track caller = null;
        for (Track holder = tracks.holders.first(call.identity); holder != null; holder = holder.nextWithIdentity) {
            if (edges.mayTake(holder, call)
                    && tracks.relays.mayBeCallOf(holder, call)
                    && (caller == null || missM(holder, call) < missM(caller, call))) {
                caller = holder;
            }
        }
        return caller;
    }

    /** Returns the casualty if the track that a call fits has turned out to be a relay's picture of it, and else that track. */
    private Track endIfARelays(Track track, Report call) {
        Track casualty = track.isInDistress() && !track.isGhost() ? tracks.holders.namesake(track) : null;
        if (casualty == null || casualty.isGhost() || !Relays.trails(track, call, casualty)) {
            return track;
        }
        changes.passDistress(track, casualty);
        changes.finish(track, Status.MERGED, casualty.id);
        isRelayed = true;
        return casualty;
    }

    private double missM(Track track, Report fix) {
        return gate.compare(track, fix).length();
    }

    /** On a slow link every fix is behind a track that radars feed. It cannot move the track, but it names it. */
    private void hearIfBehind(Track track, Report fix) {
        boolean isNews = track.hasIdentity()
                ? track.identity == fix.identity && fix.timeMs > track.transponder.heardMs + Transponder.ECHO_MS
                : track.isOnScreen();
        boolean namesACasualty = fix.signals() && !track.hasIdentity();
        if (!track.isGhost()
                && (namesACasualty || (!fix.isLate() && isNews))
                && track.timeMs - fix.timeMs >= Trails.PAST_MS) {
            changes.describe(track, fix);
            changes.touch(track);
        }
    }

    private @Nullable Track bestTrack(Report fix, double newTrackCost) {
        Track first = tracks.holders.first(fix.identity);
        Track best = null;
        double least = Gate.NO_FIT;
        boolean fitsWell = false;
        for (Track holder = first; holder != null; holder = holder.nextWithIdentity) {
            // Two wild fixes can seem to lead the true ones.
            boolean isSettled = holder.hits >= HITS_TO_LEAD || !holder.mayHaveNamesake;
            if (isSettled && !Identities.isEcho(holder, fix) && Relays.lags(holder, fix)) {
                isRelayed = true;
                isSurelyOld = holder.isFlying() && fix.hasVelocity() && holder.believesVelocities();
                isLateRepeat = Relays.isFromAStranger(holder, fix) && tracks.relays.isRepeat(holder, fix);
                joinLaggards(holder, fix);
                return holder;
            }
        }
        for (Track holder = first; holder != null; holder = holder.nextWithIdentity) {
            if (Identities.isEcho(holder, fix) && holder.isLive() && edges.mayTake(holder, fix)) {
                // Any old fix of a ship at rest is much like its last.
                holder.transponder.receivers |= fix.fingerprint == holder.transponder.lastPrint
                                || fix.speedMps > Motion.ANCHORED_MPS
                        ? fix.sensor.bit()
                        : 0;
                fix.sensor.isPrompt |= fix.velocity.length() > Motion.ANCHORED_MPS;
                return holder;
            }
            if (holder.transponder.isParted && isOffItsEcho(holder, fix)) {
                continue;
            }
            if (holder.isLive()
                    && holder.lastSensorKey == fix.sensor.key
                    && FrozenFixes.repeats(holder, fix)
                    && edges.mayTake(holder, fix)) {
                return holder;
            }
            if (!fix.statesError && holder == first && holder.nextWithIdentity == null) {
                gate.compare(holder, fix);
                fix.sensor.fixScatter.learn(gate.distanceSquared);
            }
            double cost = gate.cost(holder, fix, HOLDER_GATE_SQUARED) + Score.doubt(holder);
            boolean fits = cost != Gate.NO_FIT && gate.distanceSquared < GOOD_FIT_SQUARED;
            boolean follows = Identities.followsItsLastFix(holder, fix);
            boolean isPlain = follows && movesAlike(holder, fix);
            boolean isStrangers = Relays.isFromAStranger(holder, fix) && !fix.sensor.isPrompt;
            if ((isStrangers || !(isPlain || carriesOn(holder, fix))) && tracks.relays.isRepeat(holder, fix)) {
                isLateRepeat = Relays.noteRepeat(holder, fix);
                isSurelyOld = !follows && !fix.sensor.isPrompt && holder.lastSensorKey != fix.sensor.key;
                isRelayed = true;
                return holder;
            }
            if (Relays.isOutdatedBy(holder, fix)) {
                isRelayed = isSurelyOld = true;
                return holder;
            }
            if (!follows
                    && tracks.relays.seemsOld(holder, fix)
                    && (!carriesOn(holder, fix) || (isStrangers && fix.sensor.key == holder.transponder.relayKey))) {
                isRelayed = true;
                return holder;
            }
            if (follows && holder.isOnScreen() && edges.mayTake(holder, fix) && liesOnItsHull(holder, fix)) {
                return holder;
            }
            if (cost == Gate.NO_FIT && (follows || couldHaveReached(holder, fix))) {
                cost = HOLDER_GATE_SQUARED / 2;
            }
            if (cost < least
                    && edges.mayTake(holder, fix)
                    && !contradictsLastFix(holder, fix)
                    && !isNamesakes(holder, fix)) {
                least = cost;
                best = holder;
                fitsWell = fits && holder.isLive();
            }
        }
        if (best != null
                && fitsWell
                && (tracks.holders.namesake(best) == null || Identities.followsItsLastFix(best, fix))) {
            return best;
        }
        return bestNearby(fix, best, best == null ? newTrackCost : least - SAME_IDENTITY_BONUS);
    }

    private boolean passesBy(Track track, Report fix) {
        Track holder = tracks.holders.first(fix.identity);
        return fix.hasVelocity()
                && fix.speedMps < Tuning.AT_REST_MPS
                && Identities.isPassing(
                        track, Course.of(fix, track), holder != null && Identities.followsItsLastFix(holder, fix));
    }

    /** Rough plots that have proven nothing would only put a sharp fix in doubt. */
    private static boolean isRoughStray(Track track, Report fix) {
        return !track.wasEverLive
                && !track.hasIdentity()
                && !track.isFlying()
                && Report.isFarRougher(track.lastErrorM, fix.errorM);
    }

    /** The late fixes may have had a track of their own, before the route that they retrace was known. */
    private void joinLaggards(Track leader, Report late) {
        for (Track holder = tracks.holders.first(late.identity), next; holder != null; holder = next) {
            next = holder.nextWithIdentity;
            if (holder != leader
                    && !holder.isGhost()
                    && !leader.isGhost()
                    && !holder.isSeenAt(late.timeMs)
                    && Rivalry.mayCompete(holder, leader)
                    && Identities.followsItsLastFix(holder, late)
                    && !Identities.followsItsLastFix(leader, late)) {
                changes.finish(holder, Status.MERGED, leader.id);
                leader.transponder.isShared = false;
            }
        }
    }

    /** A transponder that has parted from its object is believed again only where scans see that. */
    private boolean isOffItsEcho(Track track, Report fix) {
        gate.compare(track, fix);
        return track.isSeenAt(fix.timeMs) && !fix.signals() && gate.distanceSquared > REJOINED_SQUARED;
    }

    private boolean liesOnItsHull(Track holder, Report fix) {
        gate.compare(holder, fix);
        return antennas.explain(holder, fix, gate.residual);
    }

    /** A ferry comes back to places where it has been. */
    private static boolean carriesOn(Track track, Report fix) {
        return track.transponder.fix != null
                && track.nextWithIdentity == null
                && fix.timeMs - track.transponder.fix.timeMs() > SHARE_OF_INTERVAL * 1000 * track.transponder.intervalS
                && Dissent.leadsTo(track.transponder.fix, Course.of(fix, track));
    }

    private static boolean movesAlike(Track track, Report fix) {
        return !fix.hasVelocity()
                || square(fix.velocity.east - track.eastMps) + square(fix.velocity.north - track.northMps)
                        < 2 * fix.velocity.ee;
    }

    private @Nullable Track bestNearby(Report fix, @Nullable Track bestSoFar, double costToBeat) {
        Track best = bestSoFar;
        double least = costToBeat;
        IntArrayList slots = gate.candidates(fix);
        for (int i = 0; i < slots.size(); i++) {
            Track track = tracks.at(slots.getInt(i));
            if (track == null
                    || !edges.mayTake(track, fix)
                    || Identities.excludes(track, fix)
                    || (track.transponder.isParted && isOffItsEcho(track, fix))
                    || isRoughStray(track, fix)
                    || passesBy(track, fix)
                    || Encounters.mayHaveLaunched(track, fix.kind, tracks)
                    || (bestSoFar != null && Encounters.wereApart(bestSoFar, track))
                    || mayBeBystander(track, fix)) {
                continue;
            }
            double cost = gate.cost(track, fix, Tuning.GATE_SQUARED)
                    + Score.doubt(track)
                    - (track.identity == fix.identity ? SAME_IDENTITY_BONUS : 0);
            if (cost < least && !contradictsLastFix(track, fix) && !isNamesakes(track, fix)) {
                least = cost;
                best = track;
            }
        }
        return best;
    }

    /** A silent casualty's gate grows wide, and would take a stray fix of a second ship with its identity. */
    private boolean isNamesakes(Track track, Report fix) {
        Track namesake = track.isInDistress() && !fix.signals() ? tracks.holders.namesake(track) : null;
        return namesake != null && Casualties.areApart(track, namesake) && missM(namesake, fix) < missM(track, fix);
    }

    /** A call is not put on a nameless track unless that gets the caller's name with it. */
    private boolean mayBeBystander(Track track, Report fix) {
        if (track.hasIdentity() || !fix.signals()) {
            return !track.hasIdentity() && fix.cancels();
        }
        Track holder = tracks.holders.first(fix.identity);
        return holder != null
                && !Identities.followsItsLastFix(holder, fix)
                && !Identities.awaitsFix(holder, fix.timeMs);
    }

    private static boolean contradictsLastFix(Track track, Report fix) {
        return track.transponder.fix != null
                && track.identity == fix.identity
                && isSharp(fix)
                && track.believesVelocities()
                && Identities.contradict(track.transponder.fix, Course.of(fix, track));
    }

    /** True if an object could have got from its track to a fix, by any manoeuvre. */
    private boolean couldHaveReached(Track track, Report fix) {
        double seconds = (fix.timeMs - track.timeMs) * 1e-3;
        double speedMps = Math.max(track.speedMps(), fix.speedMps);
        double distanceM = gate.compare(track, fix).length();
        if (seconds > Gate.LONG_SILENCE_S || seconds * 1000 < -Trails.PAST_MS) {
            return distanceM < (1.5 * speedMps + 1) * Math.abs(seconds);
        }
        if (track.hits == 1 && !fix.hasVelocity() && fix.kind != Kind.VESSEL) {
            return distanceM < Motion.FASTEST_AIRCRAFT_MPS * seconds + POOR_FIX_M;
        }
        // Beyond a sharp fix's reach lies a second ship with the same identity, unless plots have led the track off.
        boolean sharp = isSharp(fix) && Identities.hadAFixLast(track);
        double offM =
                sharp ? SHARP_FIX_SIGMAS * Math.sqrt(fix.error.ee) + Identities.MISTIMING_S * speedMps : POOR_FIX_M;
        return gate.residual.length() < offM + Motion.swerveM(speedMps, seconds);
    }

    private static boolean isSharp(Report fix) {
        return !fix.isAirborne() && fix.kind != Kind.DRONE && fix.statesError && fix.hasVelocity();
    }
}
