package harborwatch.tracking.track;

import harborwatch.tracking.sensor.SteadyDelay;
import org.jspecify.annotations.Nullable;

/** What late reports have added to a {@link Track}. It is kept by {@code LateReports}. */
public final class Backlog {
    /** When one last came. */
    public long lateAwakeMs = Long.MIN_VALUE;

    /** How much they have added to its trail since that was refiltered. */
    public float trailGain;

    /** They have added waypoints that users lack, which this step must publish. */
    public boolean fillsAGap;

    /** The track's newest waypoint, as of the last of them that moved it on. */
    public int waypointMs;

    /** What they say for its object having been there, as log odds. */
    public float lateEvidence;

    /** That of its transponder, while the fixes that move it on are late. */
    public @Nullable SteadyDelay fixDelay;
}
