package harborwatch.tracking;

/** The memory that a tracker shares with others. Calls come on the tracker's thread, and must not block. */
public interface Headroom {
    Headroom AMPLE = (_, _) -> true;

    /** Hears what the tracker holds after each step. If this gives false, the tracker is full: see {@link Tracking#hasRoomFor}. */
    boolean allowsMore(int owned, int ghosts);
}
