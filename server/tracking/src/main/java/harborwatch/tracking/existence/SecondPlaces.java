package harborwatch.tracking.existence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.evidence.Blindness;
import harborwatch.tracking.evidence.Casualties;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Score;
import harborwatch.tracking.filtering.Filters;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.rows.Changes;
import harborwatch.tracking.sensor.Sensor;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Companion;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.MadeGood;
import harborwatch.tracking.track.SplitEcho;
import harborwatch.tracking.track.Track;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one invariant: <b>where the tracker cannot tell which of two places is a casualty's, both have the alarm.</b> That is so when one
 * of her two close plots ceases or draws off, and when a new track begins within her reach after she was lost.
 */
final class SecondPlaces {
    private static final double LEAST_CHANCE = 0.005;
    private static final int SINGLES_TO_JUDGE = 8;
    /** More would be a hull whose echo keeps splitting. */
    private static final int MOST_SHARED = 3;

    private static final long HEARD_MS = 15_000;
    private static final double COMPANION_M = 300;
    private static final int MISSES_TO_BE_GONE = 4;
    private static final long SOUGHT_MS = 300_000;
    private static final long NEW_MS = 45_000;
    private static final double AWAY_M = 80;
    /** A craft has a new track this soon after its radar is back. */
    private static final int FOUND_WITHIN_MS = 10_000;

    private final Tracks tracks;
    private final Changes changes;
    private final Voyage voyage = new Voyage();

    SecondPlaces(Tracks tracks, Changes changes) {
        this.tracks = tracks;
        this.changes = changes;
    }

    /** Call it at each review of one of our casualties. */
    void review(Track casualty) {
        Companion companion = casualty.companion();
        Sensor sensor = tracks.sensors.withKey(casualty.lastSensorKey);
        long overdueMs = casualty.timeMs + casualty.overdueMs();
        if (sensor != null && sensor.progressMs() > overdueMs && companion.missedMs <= overdueMs) {
            // After a takeover, only the count of misses tells that scans had passed before.
            companion.missedMs = casualty.missesInARow < MISSES_TO_BE_GONE ? sensor.progressMs() : overdueMs + 1;
        }
        noteOtherCasualty(casualty);
        SplitEcho split = companion.splitEcho;
        if (split != null) {
            if (split.noteNewest(casualty.sight) >= SINGLES_TO_JUDGE
                    || Casualties.isLost(casualty, tracks.clock.nowMs())) {
                companion.splitEcho = null;
                judge(casualty, split);
            }
        } else if (!casualty.doubts.isSecondPlace
                && casualty.isSeenAt(casualty.timeMs)
                && !casualty.isFlying()
                && Casualties.isLost(casualty, tracks.clock.nowMs())) {
            seek(casualty);
        }
    }

    /** Two casualties that come alongside give one plot. If their tracks were merged, one of them would leave with no alarm. */
    private void noteOtherCasualty(Track casualty) {
        if (casualty.doubts.isOneOfTwo || casualty.isBeacon() || !casualty.isSeenAt(tracks.clock.nowMs())) {
            return;
        }
        for (Track other : tracks.vicinity.of(casualty, COMPANION_M)) {
            if (other.isInDistress()
                    && Gaps.metresAt(casualty.timeMs, casualty, other) > AWAY_M
                    && tracks.detections.timesResolved(casualty, other, Tuning.SETTLED_HITS) >= Tuning.CONVERGED_HITS) {
                casualty.doubts.isOneOfTwo = true;
                changes.touch(casualty);
            }
        }
    }

    private void judge(Track casualty, SplitEcho split) {
        // Her own reports say which of the two she is.
        long heardMs = Math.max(casualty.transponder.heardMs, casualty.companion().signalledMs);
        if (!split.wasSteady()
                || heardMs > split.lastMiddle().timeMs() - HEARD_MS
                || casualty.companion().timesShared >= MOST_SHARED) {
            return;
        }
        Track other = otherHalfOf(casualty, split);
        if (other == null
                && !casualty.hasCompany
                && !Casualties.isLost(casualty, tracks.clock.nowMs())
                && split.chanceOfSinking() > LEAST_CHANCE) {
            share(casualty, startAt(split.lastMiddle()));
        } else if (other != null && split.chanceOfBeing(Gaps.wayAt(other.timeMs, casualty, other)) > LEAST_CHANCE) {
            share(casualty, other);
        }
    }

    /** The nearest track that began during the split, and is still seen. */
    private @Nullable Track otherHalfOf(Track casualty, SplitEcho split) {
        Track nearest = null;
        for (Track other : tracks.vicinity.of(casualty, COMPANION_M)) {
            if (mayBeHers(other)
                    && other.birthMs >= split.beganMs()
                    && other.birthMs <= split.lastMiddle().timeMs() + other.overdueMs()
                    && (nearest == null || Gaps.metres(casualty, other) < Gaps.metres(casualty, nearest))) {
                nearest = other;
            }
        }
        return nearest;
    }

    /** The track that may be hers gets the alarm once it is away from her last place, so that an echo which fades now and then raises none. */
    private void seek(Track casualty) {
        Companion companion = casualty.companion();
        Track heir = tracks.withId(companion.heirId);
        if (heir == null || heir.birthMs <= casualty.timeMs || !mayBeHers(heir)) {
            heir = heirOf(casualty);
            companion.heirId = heir == null ? companion.heirId : heir.id;
        }
        if (heir != null && Gaps.metres(casualty, heir) > AWAY_M) {
            casualty.doubts.isSecondPlace = true;
            share(casualty, heir);
        }
    }

    /** A new track on her course, or else the nearest that began within her reach, unless that may be a boat's which was known. */
    private @Nullable Track heirOf(Track casualty) {
        long nowMs = tracks.clock.nowMs();
        if (tracks.clock.awakeMs() - casualty.heardAwakeMs > SOUGHT_MS) {
            return null;
        }
        MadeGood before = MadeGood.of(casualty);
        Track nearest = null;
        for (Track found : tracks.vicinity.at(casualty.latE7, casualty.lonE7, nowMs, Voyage.reachM(casualty, nowMs))) {
            if (!mayBeHers(found)
                    || found.birthMs <= casualty.timeMs
                    || !MissingBoats.wasSurelyReal(found)
                    || found.spanMs() > NEW_MS) {
                continue;
            }
            if (Tracing.isUnderWay(casualty)
                    && (!casualty.hasCompany || beganAsScansResumed(found, casualty))
                    && voyage.hasHeldCourse(casualty, before, found, MadeGood.of(found))) {
                return found;
            }
            if (!casualty.hasCompany
                    && casualty.companion().rivalledMs < casualty.timeMs
                    && !found.isMasked()
                    && Voyage.mayHaveBegun(casualty, found)
                    && (nearest == null || Gaps.metres(casualty, found) < Gaps.metres(casualty, nearest))) {
                nearest = found;
            }
        }
        return nearest;
    }

    private boolean mayBeHers(Track track) {
        return !track.isGhost()
                && track.isOnScreen()
                && Tracing.isOnlyAPlace(track)
                && tracks.clock.nowMs() - track.timeMs < 2 * track.overdueMs();
    }

    /** Once scans have looked for her in vain, a new track is her companion's. */
    private boolean beganAsScansResumed(Track track, Track casualty) {
        long missedMs = casualty.companion().missedMs;
        return missedMs - casualty.timeMs > casualty.overdueMs() + Blindness.DOUBTFUL_MS
                && track.birthMs - missedMs < FOUND_WITHIN_MS + casualty.overdueMs();
    }

    private Track startAt(Course place) {
        Track track = tracks.add();
        track.begin(place.timeMs(), tracks.clock.awakeAt(place.timeMs()));
        track.latE7 = place.latE7();
        track.lonE7 = place.lonE7();
        track.lastErrorM = place.errM();
        track.hits = Tuning.SETTLED_HITS;
        track.score = (float) Score.TO_SHOW;
        track.doubts.isSecondPlace = true;
        tracks.rota.enter(track);
        var error = new Measurement().spread(square(place.errM()), 0, square(place.errM()));
        tracks.filters.start(
                track, new Gaussian().start(error, 0, 0, square(Tuning.AT_REST_MPS)), Filters.USUAL_AGILITY, 1);
        tracks.index.follow(track);
        return track;
    }

    private void share(Track casualty, Track other) {
        casualty.companion().timesShared++;
        other.companion().sharedFromId = casualty.id;
        changes.passDistress(casualty, other);
        other.distressMs = tracks.clock.nowMs();
        changes.touch(casualty);
    }
}
