package harborwatch.tracking.evidence;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.sensor.Patch;
import harborwatch.tracking.sensor.Report;
import harborwatch.tracking.track.Track;

/**
 * Holds a track to the pace of the settled tracks around it. Sensors that have never met a track charge it no misses,
 * so a phantom could live on a false plot now and then. Each track keeps a fading count of its plots, and each patch
 * the count of its leaner tracks. The two fade alike in a silence.
 */
public final class Pace {
    /** A track that has had no plot for this long may have left its patch, and a new tracker could not find that one. */
    public static final long KEPT_MS = 30_000;

    private static final double MEMORY_MS = 6_000;
    private static final long PATCH_MS = 3_000;

    private static final double RISE = 0.05;
    private static final double FALL = 0.15;
    private static final double USUAL_SHARE = 0.85;
    private static final double LEAN_SHARE = 0.66;

    private Pace() {}

    public static void count(Track track, Report plot, long awakeMs) {
        track.plots = (float) (recentPlots(track, awakeMs) + 1);
        track.plotAwakeMs = awakeMs;
        // Storing a reference makes the collector work, and any patch that is being fed will do.
        if (!track.isAtEase || awakeMs - track.patchAwakeMs > PATCH_MS) {
            track.patch = plot.patch;
            track.patchAwakeMs = awakeMs;
        }
        track.isLean = track.plots < LEAN_SHARE * plot.patch.plots;
        if (track.isLive() && track.hits >= Tuning.CONVERGED_HITS && !track.isFlying()) {
            Patch patch = plot.patch;
            double more = track.plots - patch.plots;
            // The gain is RISE or FALL, with no branch.
            patch.plots += (RISE + FALL) / 2 * more + (RISE - FALL) / 2 * Math.abs(more);
            patch.plotAwakeMs = awakeMs;
            plot.sensor.plots = patch.plots;
        }
    }

    /** The plots that two tracks have had were one object's. */
    public static void merge(Track merged, Track survivor, long awakeMs) {
        survivor.plots = (float) Math.max(recentPlots(merged, awakeMs), recentPlots(survivor, awakeMs));
        survivor.plotAwakeMs = awakeMs;
    }

    public static double recentPlots(Track track, long awakeMs) {
        return track.plots * fading(awakeMs - track.plotAwakeMs);
    }

    /** How many plots it lacks, of those that its neighbours have had. */
    static double shortfall(Track track, long awakeMs) {
        return Math.max(0, USUAL_SHARE * usualPlots(track, awakeMs) - recentPlots(track, awakeMs));
    }

    /** True if it has had under half as many plots as its neighbours, by more than chance. */
    public static boolean isStarved(Track track, long awakeMs) {
        return 2 * (recentPlots(track, awakeMs) + 1) < usualPlots(track, awakeMs);
    }

    private static double usualPlots(Track track, long awakeMs) {
        Patch patch = track.patch;
        if (patch == null || awakeMs - track.plotAwakeMs >= KEPT_MS) {
            return 0;
        }
        return patch.plots * fading(awakeMs - patch.plotAwakeMs) * (1 - fading(awakeMs - track.doubts.countedAwakeMs));
    }

    /** How many plots its neighbours have had since its last. */
    public static double missedPlots(Track track) {
        Patch patch = track.patch;
        return patch == null ? 0 : patch.plots * (patch.plotAwakeMs - track.plotAwakeMs) / MEMORY_MS;
    }

    /** Close to an exponential decay, and cheaper. */
    private static double fading(long ageMs) {
        double age = ageMs * (1 / MEMORY_MS);
        return 1 / (1 + age * (1 + age * (0.5 + age * (1.0 / 6))));
    }
}
