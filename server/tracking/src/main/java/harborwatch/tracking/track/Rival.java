package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A ship as it was last seen. It may have gone any way since. */
public record Rival(long id, Course course) {
    /** A ship at rest gets under way, and one under way speeds up. */
    private static final double GAINED_MPS = 2;

    private static final double MOST_GAINED_M = 1_000;

    private static final double ERRORS = 3;
    /** Bounds the work. After a downtime that needs more, a ship's own doubt is as wide. */
    public static final double FURTHEST_M = 6_000;

    public static boolean mayBe(Track track) {
        return track.wasEverLive && !track.isWithheld() && !track.isFlying();
    }

    public static Rival of(Track track) {
        return new Rival(track.id, Course.of(track));
    }

    public static double reachM(Course ship, long timeMs) {
        return reachM(ship, 0, timeMs);
    }

    /** Its last speed may have been misjudged, so it is allowed that of the boat which it is to be told from. */
    private static double reachM(Course ship, double boatMps, long timeMs) {
        double seconds = Math.abs(timeMs - ship.timeMs()) * 1e-3;
        double gainedM = Math.min(GAINED_MPS * seconds, MOST_GAINED_M);
        return Math.min(FURTHEST_M, ERRORS * ship.errM() + Math.max(ship.speedMps(), boatMps) * seconds + gainedM);
    }

    public boolean reaches(Track track) {
        return apartM(Course.of(track)) < reachM(course, track.speedMps(), track.timeMs);
    }

    /** True if it can have come to any place that a boat can. */
    public boolean mayMeet(Course boat, long nowMs) {
        return apartM(boat) < reachM(course, boat.speedMps(), nowMs) + reachM(boat, nowMs);
    }

    /** True if it can have come from any place whence it could have met a boat. */
    public boolean mayHaveLeft(Course boat, long nowMs) {
        return apartM(boat) < 2 * reachM(course, boat.timeMs()) + reachM(boat, nowMs);
    }

    private double apartM(Course boat) {
        return course.distanceTo(course.timeMs(), boat.latE7(), boat.lonE7());
    }

    public void write(ByteWriter out) {
        out.putVarint(id).putVarint(course.timeMs()).putInt(course.latE7()).putInt(course.lonE7());
        out.putFloat(course.eastMps()).putFloat(course.northMps()).putFloat(course.errM());
    }

    public static Rival read(ByteReader in) {
        long id = in.getVarint();
        return new Rival(
                id, new Course(in.getVarint(), in.getInt(), in.getInt(), in.getFloat(), in.getFloat(), in.getFloat()));
    }

    public static void writeAll(Collection<Rival> rivals, ByteWriter out) {
        out.putVarint(rivals.size());
        rivals.forEach(rival -> rival.write(out));
    }

    public static List<Rival> readAll(ByteReader in) {
        var rivals = new ArrayList<Rival>();
        for (int left = in.getCount(); left > 0; left--) {
            rivals.add(read(in));
        }
        return rivals;
    }

    /** True for a new track that may be a boat's, or one of its rivals'. */
    public static boolean isNewAround(Track track, Course boat, long nowMs) {
        return track.birthMs > boat.timeMs()
                && track.hits > 2
                && !track.isFlying()
                && of(track).mayHaveLeft(boat, nowMs);
    }
}
