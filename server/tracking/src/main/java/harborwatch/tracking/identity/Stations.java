package harborwatch.tracking.identity;

import harborwatch.model.Kind;
import harborwatch.model.Status;
import harborwatch.tracking.Tuning;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.state.Changes;
import harborwatch.tracking.state.Course;
import harborwatch.tracking.state.Track;
import harborwatch.tracking.state.Tracks;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds craft at rest that share an identity. Where their fixes state no velocity, any few of them could be one craft's
 * dashing about. But one craft does not keep dashing back to the very same places, so each such <i>station</i> has its own.
 */
final class Stations {
    private static final int MOST_IDENTITIES = 4_096;
    private static final int MOST_PLACES = 64;
    private static final double SIGMAS = 4.5;
    private static final double JITTER_SHARE = 0.25;
    /** As in a turn of 80 degrees. */
    private static final double JERK_SHARE = 1.3;

    private static final long LONGEST_GAP_MS = 400_000;
    /** So many fixes in a row that lie on a course are one craft's. */
    private static final int FIXES_UNDER_WAY = 10;

    private final Tracks tracks;
    private final Changes changes;
    /** Only identities whose fixes have surprised their tracks, the least lately heard first. */
    private final Long2ObjectLinkedOpenHashMap<Round> rounds = new Long2ObjectLinkedOpenHashMap<>();

    private static final class Round {
        final List<Place> places = new ArrayList<>();

        @Nullable
        Place last;

        int foreseen;
        /** The last hop from place to place, and the time of the last that one craft would hardly have made after another. */
        @Nullable
        Course hop;

        long jerkMs;
        boolean isProven;
    }

    private static final class Place {
        Course fix;
        /** The time between its last two visits, or zero. */
        long gapMs;
        /** That gap was like the one before, as a transponder's are. */
        boolean isInRhythm;

        Place(Course fix) {
            this.fix = fix;
        }
    }

    Stations(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    static boolean mayBeAtRest(Report fix) {
        return fix.speedMps < Tuning.AT_REST_MPS
                && (fix.kind == Kind.DRONE || !fix.isAirborne())
                && !fix.isCoarse()
                && !fix.signals()
                && !fix.cancels();
    }

    /** True for tracks of a shared identity that rest at two places. */
    static boolean areTwo(Track track, Track namesake) {
        return track.transponder.isShared
                && namesake.transponder.isShared
                && isAtRest(track)
                && isAtRest(namesake)
                && Course.of(track).distanceTo(track.timeMs, namesake.latE7, namesake.lonE7)
                        > Math.max(track.transponder.reachM, namesake.transponder.reachM);
    }

    /** The track of a shared identity that rests where a fix is. */
    @Nullable
    Track restingAt(Report fix) {
        Track nearest = null;
        double leastM = SIGMAS * fix.errorM;
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            double missM = Course.of(holder).distanceTo(holder.timeMs, fix.position.latE7, fix.position.lonE7);
            if (holder.transponder.isShared && isAtRest(holder) && holder.isOnScreen() && missM < leastM) {
                leastM = missM;
                nearest = holder;
            }
        }
        return nearest;
    }

    /** Notes a fix. If it shows a station that has no track, returns the time between that one's fixes, and else zero. */
    long visit(Report fix) {
        Track foreseer = foreseerOf(fix);
        // A relay passes each place on again, so each sensor's fixes are a round of their own.
        long key = HashCommon.mix(fix.identity) + fix.sensor.key;
        Round round = rounds.getAndMoveToLast(key);
        if (round == null) {
            if (foreseer != null || tracks.holders.first(fix.identity) == null) {
                return 0;
            }
            round = open(key);
        }
        round.foreseen = foreseer == null ? 0 : round.foreseen + 1;
        if (round.foreseen > FIXES_UNDER_WAY && foreseer != null && !foreseer.transponder.isShared) {
            rounds.remove(key);
            return 0;
        }
        Place place = note(round, fix);
        round.isProven |= place.isInRhythm
                && fix.timeMs - round.jerkMs < place.gapMs
                && round.places.stream().filter(other -> other.isInRhythm).count() > 1;
        boolean isProven = round.isProven && place.gapMs > 0 && (foreseer == null || !isAtRest(foreseer));
        if (isProven) {
            endWanderers(round, fix);
        }
        return isProven ? place.gapMs : 0;
    }

    private Round open(long key) {
        if (rounds.size() == MOST_IDENTITIES) {
            rounds.removeFirst();
        }
        var round = new Round();
        rounds.put(key, round);
        return round;
    }

    private static Place note(Round round, Report fix) {
        round.places.removeIf(place -> fix.timeMs - place.fix.timeMs() > LONGEST_GAP_MS);
        var here = new Course(fix.timeMs, fix.position.latE7, fix.position.lonE7, 0, 0, fix.errorM);
        Place place = placeOf(round, here);
        if (place == null) {
            place = new Place(here);
            if (round.places.size() == MOST_PLACES) {
                round.places.removeFirst();
            }
            round.places.add(place);
        } else if (fix.timeMs - place.fix.timeMs() > Identities.ECHO_MS / 4) {
            boolean isReturn = place != round.last && fix.timeMs - place.fix.timeMs() > Identities.ECHO_MS;
            if (isReturn) {
                long gapMs = fix.timeMs - place.fix.timeMs();
                place.isInRhythm = Math.abs(gapMs - place.gapMs) < JITTER_SHARE * gapMs;
                place.gapMs = gapMs;
            }
            place.fix = here;
        }
        if (round.last != null && round.last != place) {
            Course hop = Dissent.madeGood(round.last.fix, here);
            round.jerkMs = round.hop != null && isJerk(round.hop, hop) ? fix.timeMs : round.jerkMs;
            round.hop = hop;
        }
        round.last = place;
        return place;
    }

    /** A craft that circles also comes back to its places, but smoothly. */
    private static boolean isJerk(Course hop, Course next) {
        return Math.hypot(next.eastMps() - hop.eastMps(), next.northMps() - hop.northMps())
                > JERK_SHARE * Math.min(hop.speedMps(), next.speedMps());
    }

    private static @Nullable Place placeOf(Round round, Course fix) {
        return round.places.stream()
                .filter(place -> place.fix.distanceTo(fix.timeMs(), fix.latE7(), fix.lonE7()) < SIGMAS * fix.errM())
                .findFirst()
                .orElse(null);
    }

    /** A track that has been going from station to station is nobody's. */
    private void endWanderers(Round round, Report fix) {
        for (Track holder = tracks.holders.first(fix.identity), next; holder != null; holder = next) {
            next = holder.nextWithIdentity;
            Course last = holder.transponder.fix;
            if (last != null
                    && !isAtRest(holder)
                    && !holder.isGhost()
                    && !holder.isInDistress()
                    && !holder.isSeenAt(fix.timeMs)
                    && placeOf(round, last) != null) {
                changes.finish(holder, Status.ENDED, 0);
            }
        }
    }

    /** A track of its identity that expects a fix where it is, one at rest if there is any. */
    private @Nullable Track foreseerOf(Report fix) {
        Track found = null;
        for (Track holder = tracks.holders.first(fix.identity); holder != null; holder = holder.nextWithIdentity) {
            double missM = Course.of(holder).distanceTo(fix.timeMs, fix.position.latE7, fix.position.lonE7);
            double runM = holder.speedMps() * Math.abs(fix.timeMs - holder.timeMs) * 1e-3;
            if (missM < SIGMAS * fix.errorM + Tuning.OFF_COURSE_SHARE * runM && (found == null || isAtRest(holder))) {
                found = holder;
            }
        }
        return found;
    }

    private static boolean isAtRest(Track track) {
        return track.speedMps() < Tuning.AT_REST_MPS + Math.min(2 * track.errMps, 2);
    }
}
