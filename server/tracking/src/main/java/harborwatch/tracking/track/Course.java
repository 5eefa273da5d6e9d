package harborwatch.tracking.track;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;
import harborwatch.tracking.sensor.Report;

/** Where a track was at one time, and how it was moving. */
public record Course(long timeMs, int latE7, int lonE7, float eastMps, float northMps, float errM) {

    public static final Course NOWHERE = new Course(0, 0, 0, 0, 0, 0);

    public static Course of(Track track) {
        return new Course(track.timeMs, track.latE7, track.lonE7, track.eastMps, track.northMps, track.errM);
    }

    /** A fix's own, with its track's velocity if it has none. */
    public static Course of(Report fix, Track track) {
        boolean isStated = fix.hasVelocity() && track.believesVelocities();
        return new Course(
                fix.timeMs,
                fix.position.latE7,
                fix.position.lonE7,
                isStated ? (float) fix.velocity.east : track.eastMps,
                isStated ? (float) fix.velocity.north : track.northMps,
                (float) Math.sqrt(fix.error.ee));
    }

    /** Writes this, or reads another, by how it differs from a track's own. */
    public Course keep(Track track, Fields fields) {
        return new Course(
                fields.whole(timeMs, track.timeMs),
                (int) fields.whole(latE7, track.latE7),
                (int) fields.whole(lonE7, track.lonE7),
                fields.real(eastMps, 0),
                fields.real(northMps, 0),
                fields.real(errM, 0));
    }

    /** The same course, as of another time. */
    public Course at(long atMs) {
        double seconds = (atMs - timeMs) * 1e-3;
        Position then = new Position().set(latE7, lonE7).move(eastMps * seconds, northMps * seconds);
        return new Course(atMs, then.latE7, then.lonE7, eastMps, northMps, errM);
    }

    public double speedMps() {
        return Math.sqrt(eastMps * eastMps + northMps * northMps);
    }

    /** How far a track is from where this course leads. */
    public double distanceTo(Track track) {
        return distanceTo(track.timeMs, track.latE7, track.lonE7);
    }

    public double distanceTo(long atMs, int toLatE7, int toLonE7) {
        double seconds = (atMs - timeMs) * 1e-3;
        Offset offset = new Offset().between(latE7, lonE7, toLatE7, toLonE7);
        offset.east -= eastMps * seconds;
        offset.north -= northMps * seconds;
        return offset.length();
    }

    /** Speeds are in 1/64 m/s, and the error in 1/4 m. */
    public void write(Course base, ByteWriter out) {
        out.putSignedVarint(timeMs - base.timeMs())
                .putSignedVarint(latE7 - base.latE7())
                .putSignedVarint(lonE7 - base.lonE7())
                .putSignedVarint(Math.round(64 * eastMps))
                .putSignedVarint(Math.round(64 * northMps))
                .putVarint(Math.round(4 * errM));
    }

    public static Course read(Course base, ByteReader in) {
        return new Course(
                base.timeMs() + in.getSignedVarint(),
                base.latE7() + (int) in.getSignedVarint(),
                base.lonE7() + (int) in.getSignedVarint(),
                in.getSignedVarint() / 64f,
                in.getSignedVarint() / 64f,
                in.getVarint() / 4f);
    }
}
