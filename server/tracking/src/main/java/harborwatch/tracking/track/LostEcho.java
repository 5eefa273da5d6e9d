package harborwatch.tracking.track;

/** What has become of a named track's echo, while scans miss that track; see {@code Partings}. */
public final class LostEcho {
    /** The nameless track that has it, or zero if that has lost it too. */
    public long trackId;
    /** That track as it was last known here. */
    public Course course;

    public boolean wasLive;
    /** When scans last saw the echo, and not the named track. */
    public long missedMs;
    /** It has kept a course that the fixes have left. */
    public boolean hasKeptCourse;

    public LostEcho(Course course) {
        this.course = course;
    }
}
