package harborwatch.tracking.existence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.edges.Edges;
import harborwatch.tracking.estimation.Gaussian;
import harborwatch.tracking.estimation.Motion;
import harborwatch.tracking.evidence.Gaps;
import harborwatch.tracking.evidence.Identities;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.state.Tracks;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.MadeGood;
import harborwatch.tracking.track.Masking;
import harborwatch.tracking.track.Track;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shown track may go on with a car or stay on a turbine, and leave its boat to a masked track. No track is then silent, so {@link
 * MissingBoats} misses nothing. This shows a masked track that has met a shown one, and now moves more as that one did.
 */
public final class Exchanges {
    private static final long EVERY_MS = 2_000;
    private static final long[] BACK_MS = {12_000, 20_000, 30_000};
    private static final long LEG_MS = 8_000;
    private static final long UNSEEN_MS = 20_000;
    private static final double SEARCH_M = 500;
    private static final double MET_M = 70;
    private static final double LEFT_M = 45;
    /** Less may be the noise of a trail. */
    private static final double CHANGED_MPS = 2.5;

    private final Tracks tracks;
    private final Edges edges;
    private final List<Track> due = new ArrayList<>();
    private final Gaussian one = new Gaussian();
    private final Gaussian other = new Gaussian();
    private final Offset gap = new Offset();

    Exchanges(Tracks tracks, Edges edges) {
        this.tracks = tracks;
        this.edges = edges;
    }

    /** Call it for each report that has moved one of our tracks on. */
    void noteReport(Track track) {
        Masking masking = track.masking;
        if (masking != null && track.isMasked() && track.timeMs - masking.comparedMs >= EVERY_MS) {
            masking.comparedMs = track.timeMs;
            due.add(track);
        }
    }

    /** Call it once a step, after the reports. */
    public void work() {
        for (Track track : due) {
            if (tracks.holds(track)
                    && !track.isGhost()
                    && track.isMasked()
                    && track.hits >= Tuning.CONVERGED_HITS
                    && hasTakenOverABoat(track)) {
                edges.masks.raise(
                        track,
                        Masking.Standing.UNSURE,
                        track.speedMps() < MissingBoats.SLOW_MPS ? 1 : Masking.MOST_GUESSES);
            }
        }
        due.clear();
    }

    private boolean hasTakenOverABoat(Track masked) {
        MadeGood now = velocityAt(masked, masked.timeMs);
        for (long backMs : BACK_MS) {
            long thenMs = masked.timeMs - backMs;
            MadeGood then = velocityAt(masked, thenMs);
            boolean isNew = masked.birthMs > thenMs - LEG_MS;
            if (now == null || !(isNew || (then != null && then.differsByMps(now) > CHANGED_MPS))) {
                continue;
            }
            for (Track shown : tracks.vicinity.of(masked, SEARCH_M)) {
                MadeGood before = mayHaveStrayed(shown, masked) ? velocityAt(shown, thenMs) : null;
                MadeGood after = before == null ? null : velocityAt(shown, shown.timeMs);
                if (before == null || after == null) {
                    continue;
                }
                // A boat that lay at a turbine or a pier gave one plot with it, and either track can leave with her.
                if (Math.max(before.speedMps(), after.speedMps()) < Motion.ANCHORED_MPS) {
                    if ((isNew || (then != null && then.speedMps() < Motion.ANCHORED_MPS))
                            && hasLeft(masked, shown, thenMs)) {
                        return true;
                    }
                } else if (isNew && wasSureAt(shown, thenMs) && hasPartedFrom(masked, shown, now, after)) {
                    return true;
                } else if (wasSureAt(shown, thenMs)
                        && (shown.isOverdue(tracks.clock.awakeMs() - LEG_MS)
                                ? hasSpeedOf(now, before)
                                : movesMoreAs(before, now, after))
                        && haveMet(masked, shown, thenMs)) {
                    edges.masks.doubt(shown);
                    return true;
                }
            }
        }
        return false;
    }

    /** What is only perhaps a boat does not pass that on, or a mask's cars would inherit it from each other for ever. */
    private static boolean wasSureAt(Track shown, long thenMs) {
        return shown.masking == null
                || shown.maskStanding() == Masking.Standing.CLEAR
                || shown.masking.sureUntilMs > thenMs;
    }

    private boolean mayHaveStrayed(Track shown, Track masked) {
        return shown.wasEverShown
                && shown.wasEverLive
                && !shown.isWithheld()
                && MissingBoats.wasSurelyReal(shown)
                && !masked.differsInNatureFrom(shown)
                && !Identities.isLedByItsFixes(shown, tracks.clock.nowMs());
    }

    /** Until she is well clear, her plots may pass for those of the berth's far end. */
    private static boolean hasLeft(Track masked, Track berth, long sinceMs) {
        MadeGood run = MadeGood.of(masked);
        var way =
                new Course(masked.timeMs, masked.latE7, masked.lonE7, (float) run.eastMps(), (float) run.northMps(), 0);
        double nearestM = Double.MAX_VALUE;
        for (long atMs = Math.max(sinceMs, masked.birthMs) - UNSEEN_MS; atMs <= masked.timeMs; atMs += EVERY_MS) {
            nearestM = Math.min(nearestM, way.distanceTo(atMs, berth.latE7, berth.lonE7));
        }
        return MadeGood.ofFilter(berth).mayBecome(run)
                && nearestM < LEFT_M
                && Gaps.metres(masked, berth) > nearestM + LEFT_M;
    }

    /** Two boats in close company give one plot, and come to have one track. */
    private boolean hasPartedFrom(Track masked, Track shown, MadeGood its, MadeGood hers) {
        return hasSpeedOf(its, hers) && hers.mayBecome(its) && gapM(masked, shown, masked.birthMs) < MET_M;
    }

    /** True if the one has kept more of a boat's old velocity than the other. She may have turned as the tracks changed places. */
    private static boolean movesMoreAs(MadeGood old, MadeGood one, MadeGood other) {
        return (old.mayBecome(one) && old.differsByMps(one) + CHANGED_MPS < old.differsByMps(other))
                || (hasSpeedOf(one, old) && !hasSpeedOf(other, old));
    }

    private static boolean hasSpeedOf(MadeGood later, MadeGood earlier) {
        return Math.abs(later.speedMps() - earlier.speedMps()) < CHANGED_MPS;
    }

    private boolean haveMet(Track masked, Track shown, long sinceMs) {
        for (long atMs = Math.max(sinceMs, masked.birthMs - LEG_MS / 2); atMs <= masked.timeMs; atMs += EVERY_MS) {
            if (gapM(masked, shown, atMs) < MET_M) {
                return true;
            }
        }
        return false;
    }

    private double gapM(Track first, Track second, long atMs) {
        tracks.locate(first, atMs, one);
        tracks.locate(second, atMs, other);
        gap.between(first.latE7, first.lonE7, second.latE7, second.lonE7);
        return Math.hypot(gap.east + other.x - one.x, gap.north + other.y - one.y);
    }

    /** Over the leg that ends at a time, or null if its trail is too short. A filter's own velocity is too noisy. */
    private @Nullable MadeGood velocityAt(Track track, long atMs) {
        if (!tracks.trails.locate(track, atMs - LEG_MS, track.stillness, one)) {
            return null;
        }
        tracks.locate(track, atMs, other);
        double seconds = LEG_MS * 1e-3;
        return new MadeGood((other.x - one.x) / seconds, (other.y - one.y) / seconds, 0);
    }
}
