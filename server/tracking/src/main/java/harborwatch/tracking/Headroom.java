package harborwatch.tracking;

/** The memory that a tracker shares with others. Calls come on the tracker's thread, and must not block. */
public interface Headroom {
    Headroom AMPLE = (_, _) -> true;

    /** Hears what the tracker holds in each step. If this gives false, that step starts a track only for distress. */
    boolean allowsMore(int owned, int ghosts);
}
