package harborwatch.tracking.track;

import harborwatch.tracking.sensor.Report;
import org.jspecify.annotations.Nullable;

/** What the {@code Census} has found of one track in a crowded area. */
public abstract class Mooring {
    /** It has lately been put on a berth, and its ship is not known to have left. */
    public boolean holds;

    /** It has lately had no berth. */
    public boolean isSpare;

    /** The berth that its last fix names has been seen to empty. */
    public boolean hasLeftItsBerth;

    /** As {@code Berth.absence}. */
    public double absence;

    /** Another ship's fixes name its berth too. */
    public boolean isRafted;

    public abstract boolean sharesABerthWith(@Nullable Mooring other);

    /** Call it for each of the track's fixes. */
    public abstract void hear(Report fix);
}
