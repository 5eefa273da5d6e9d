package harborwatch.history.observations;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.model.Observations;
import java.util.Base64;

/** A place in the order of observations: by time, then sensor, then sequence number. */
public record Cursor(long time, String sensor, long seq) implements Comparable<Cursor> {
    /** Before every observation of that time. */
    public static Cursor before(long time) {
        return new Cursor(time, "", 0);
    }

    static Cursor at(Observations batch, int row) {
        return new Cursor(batch.time[row], batch.sensor[row], batch.seq[row]);
    }

    public static Cursor parse(String text) {
        try {
            return read(new ByteReader(Base64.getUrlDecoder().decode(text)));
        } catch (IllegalArgumentException | FormatException e) {
            throw new FormatException("after must be the value of next from an earlier reply");
        }
    }

    public String text() {
        var out = new ByteWriter();
        write(out);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    @Override
    public int compareTo(Cursor other) {
        return compareTo(other.time, other.sensor, other.seq);
    }

    int compareTo(long otherTime, String otherSensor, long otherSeq) {
        if (time != otherTime) {
            return Long.compare(time, otherTime);
        }
        int bySensor = sensor.compareTo(otherSensor);
        return bySensor != 0 ? bySensor : Long.compare(seq, otherSeq);
    }

    void write(ByteWriter out) {
        out.putVarint(time).putString(sensor).putVarint(seq);
    }

    static Cursor read(ByteReader in) {
        return new Cursor(in.getVarint(), in.getString(), in.getVarint());
    }
}
