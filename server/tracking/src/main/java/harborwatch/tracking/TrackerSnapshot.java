package harborwatch.tracking;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.sensor.SensorSnapshot;
import harborwatch.tracking.state.Outage;

/** What a tracker leaves for its successor, besides its rows: the last outage, and a {@link SensorSnapshot}. */
record TrackerSnapshot(Outage outage, byte[] sensors) {
    /** Format 1 is a {@link SensorSnapshot} alone. It serves until there has been an outage. */
    private static final int FORMAT = 2;

    byte[] toBytes() {
        return outage.equals(Outage.NONE)
                ? sensors
                : new ByteWriter()
                        .putByte(FORMAT)
                        .putLong(outage.fromMs())
                        .putLong(outage.untilMs())
                        .putBlob(sensors)
                        .toBytes();
    }

    static TrackerSnapshot of(byte[] bytes) {
        var in = new ByteReader(bytes);
        return bytes.length > 0 && in.getVersion("what was learnt about sensors", FORMAT) == FORMAT
                ? new TrackerSnapshot(new Outage(in.getLong(), in.getLong()), in.getBlob())
                : new TrackerSnapshot(Outage.NONE, bytes);
    }
}
