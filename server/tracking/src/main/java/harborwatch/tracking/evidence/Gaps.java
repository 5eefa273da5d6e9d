package harborwatch.tracking.evidence;

import static harborwatch.tracking.geometry.Numbers.square;

import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.track.Course;
import harborwatch.tracking.track.Track;

/** How two tracks lie and move, if each holds its course. {@code Pair} goes by their trails and their errors too. */
public final class Gaps {
    private Gaps() {}

    /** From the first to the second. */
    public static Offset wayAt(long timeMs, Track track, Track other) {
        double ownS = (timeMs - track.timeMs) * 1e-3;
        double otherS = (timeMs - other.timeMs) * 1e-3;
        Offset way = new Offset().between(track.latE7, track.lonE7, other.latE7, other.lonE7);
        way.east += other.eastMps * otherS - track.eastMps * ownS;
        way.north += other.northMps * otherS - track.northMps * ownS;
        return way;
    }

    public static double metresAt(long timeMs, Track track, Track other) {
        return wayAt(timeMs, track, other).length();
    }

    /** Between where each was last reported. */
    public static double metres(Track track, Track other) {
        return metres(track, other.latE7, other.lonE7);
    }

    public static double metres(Track track, int latE7, int lonE7) {
        return new Offset().between(track.latE7, track.lonE7, latE7, lonE7).length();
    }

    /** The difference of their velocities. */
    public static double partingMps(Track track, Track other) {
        return Math.sqrt(square(track.eastMps - other.eastMps) + square(track.northMps - other.northMps));
    }

    public static double partingMps(Course course, Course other) {
        return Math.sqrt(square(course.eastMps() - other.eastMps()) + square(course.northMps() - other.northMps()));
    }
}
