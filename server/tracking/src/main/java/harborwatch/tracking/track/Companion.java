package harborwatch.tracking.track;

import harborwatch.tracking.geometry.Measurement;
import org.jspecify.annotations.Nullable;

/** What scans have shown of a second object close to a casualty. It is kept by {@code Company}. */
public final class Companion {
    /** That object's track, and when scans last saw both. */
    public long id;

    public long togetherMs;

    /** The way to the companion then, and when a scan last plainly saw the casualty alone. */
    public @Nullable Measurement way;

    public long seenAloneMs;

    /** The log odds, by the scans since both were seen, that it is the companion which has gone. */
    public float aloneOdds;

    /** Set once scans have given the casualty two plots. */
    public @Nullable SecondPlot secondPlot;
}
