package harborwatch.tracking.track;

/** How a {@link Track} stands to the other shards. Only the {@code edges} package changes this. */
public final class Custody {
    public static final int[] NOBODY = {};

    /** The trackers in whose cells its reports could fall, and when they were found. */
    public int[] neighbours = NOBODY;

    public long surveyedMs = Long.MIN_VALUE;

    public int surveyedHits;

    /** For how long after its last review its reports cannot fall in a neighbour's cell. */
    public int inlandMs;
    /** Its course leads into a neighbour's cell within a few seconds, so it does not rest. */
    public boolean isLeaving;

    /** The neighbours that have its ghost, and when they are next to hear of it, or for a ghost when we are. */
    public int[] shownTo = NOBODY;

    public long renewalAwakeMs;

    public boolean isAnnounced;

    /** Until when it is not handed on. */
    public long stayAwakeMs;

    /** The stopped shard from whose water it may have come, if any; see {@code StoppedShards}. */
    public int cameFrom = Track.NONE;
}
