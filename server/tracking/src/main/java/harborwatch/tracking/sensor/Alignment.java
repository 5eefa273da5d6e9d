package harborwatch.tracking.sensor;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.geometry.Measurement;
import harborwatch.tracking.geometry.Offset;
import harborwatch.tracking.geometry.Position;

/**
 * The turn that puts a radar's plots on the ships that they are of. It is a motion of the whole picture, so nobody needs to
 * know where the radar stands. The {@link ErrorModel} learns what is left.
 *
 * @param rad clockwise, about the origin, after which all is moved east and north
 */
public record Alignment(int originLatE7, int originLonE7, float rad, float eastM, float northM) {
    static final Alignment NONE = new Alignment(0, 0, 0, 0, 0);

    boolean isNone() {
        return rad == 0;
    }

    void correct(Report plot, Offset scratch) {
        Offset way = wayFrom(plot.position, scratch);
        plot.position.move(way.east, way.north);
        Measurement velocity = plot.velocity;
        velocity.at(velocity.east + rad * velocity.north, velocity.north - rad * velocity.east);
    }

    /** This, and after it another. */
    public Alignment then(Alignment next) {
        if (isNone()) {
            return next;
        }
        Offset way = next.wayFrom(new Position().set(originLatE7, originLonE7).move(eastM, northM), new Offset());
        return new Alignment(
                originLatE7, originLonE7, rad + next.rad, eastM + (float) way.east, northM + (float) way.north);
    }

    /** How far it moves a place. */
    public Offset wayFrom(Position place, Offset way) {
        way.between(originLatE7, originLonE7, place.latE7, place.lonE7);
        double sag = rad * rad / 2;
        double east = eastM + rad * way.north - sag * way.east;
        way.north = northM - rad * way.east - sag * way.north;
        way.east = east;
        return way;
    }

    void write(ByteWriter out) {
        out.putInt(originLatE7).putInt(originLonE7);
        out.putFloat(rad).putFloat(eastM).putFloat(northM);
    }

    static Alignment read(ByteReader in) {
        return new Alignment(in.getInt(), in.getInt(), in.getFloat(), in.getFloat(), in.getFloat());
    }
}
