package harborwatch.model.alert;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.Degrees;

/** A position, with one standard deviation of its error. */
public record Place(int latE7, int lonE7, float errM) {
    public double metresTo(Place other) {
        return Degrees.metresBetween(latE7, lonE7, other.latE7, other.lonE7);
    }

    public long leaf() {
        return Cells.leafAt(latE7, lonE7);
    }

    public void write(ByteWriter out) {
        out.putInt(latE7).putInt(lonE7).putFloat(errM);
    }

    public static Place read(ByteReader in) {
        return new Place(in.getInt(), in.getInt(), in.getFloat());
    }
}
