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
    public @Nullable SplitEcho splitEcho;

    /** When its sensor first reported without it, since it was last seen. */
    public long missedMs;

    // While it is lost: the new track that may be its own, and when a boat could last have come to it unseen.
    public long heirId;
    public long rivalledMs;

    /** When one of its own reports last signalled distress. */
    public long signalledMs;

    // See SecondPlaces: how many tracks have been given its alarm, and the track whose alarm it has been given.
    public int timesShared;
    public long sharedFromId;
}
