package harborwatch.tracking.identity;

import harborwatch.tracking.state.Course;

/** What has become of a named track's echo, while scans miss that track; see {@link Partings}. */
final class LostEcho {
    /** The nameless track that has it, or zero if that has lost it too. */
    long trackId;
    /** That track as it was last known here. */
    Course course;

    boolean wasLive;
    /** When scans last saw the echo, and not the named track. */
    long missedMs;
    /** It has kept a course that the fixes have left. */
    boolean hasKeptCourse;

    LostEcho(Course course) {
        this.course = course;
    }
}
