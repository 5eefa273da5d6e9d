package harborwatch.simulator.small;

import org.jspecify.annotations.Nullable;

/**
 * One report, with the truth that only a judge may see. Times are from the start of the run.
 *
 * @param row its place in the world's observations
 * @param usualDelayMs how late its sensor's reports usually are
 * @param body null for clutter and wild fixes
 */
public record Sighting(
        int row,
        long seenMs,
        long sentMs,
        long usualDelayMs,
        @Nullable Body body,
        Worth worth,
        Quality quality) {
    /** What a report can prove. */
    public enum Worth {
        /** A report under an identity that no other craft has. */
        FIX,
        /** One whose identity is shared, or is zero. */
        DOUBTFUL_FIX,
        PLOT,
        /** A plot that holds other craft's echoes too. */
        MERGED_PLOT,
        /** Clutter, a wild fix, a relay's repeat, or the second plot of a hull. */
        NOTHING
    }

    /**
     * How good a report is.
     *
     * @param source the radar or the transponder that made it, whichever receiver heard it
     * @param intervalMs the time until that source's next report is due
     * @param sigmaM one standard deviation of its error, along the major axis
     * @param offM what bias, clocks, rounding and merging add to that, at most
     */
    public record Quality(String source, long intervalMs, double sigmaM, double offM, Velocity velocity) {}

    public enum Velocity {
        TRUE,
        UNSTATED,
        FALSE
    }
}
