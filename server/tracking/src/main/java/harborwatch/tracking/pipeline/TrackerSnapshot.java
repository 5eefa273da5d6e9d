package harborwatch.tracking.pipeline;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.sensor.Outage;

/**
 * What a tracker leaves for its successor, besides its rows: the last outage, a {@code SensorSnapshot}, its {@link
 * RadarCover}, the areas that overload has lately closed, and the sensors' links.
 */
record TrackerSnapshot(Outage outage, byte[] sensors, byte[] cover, byte[] closed, byte[] links) {
    /** Format 1 is a {@code SensorSnapshot} alone. It serves while there is nothing else to say. Format 2 lacks the areas. An empty blob comes before the links, where 0.13.0 lists lost ships. */
    private static final int FORMAT = 3;

    byte[] toBytes() {
        return outage.equals(Outage.NONE) && cover.length + closed.length + links.length == 0
                ? sensors
                : new ByteWriter()
                        .putByte(FORMAT)
                        .putLong(outage.fromMs())
                        .putLong(outage.untilMs())
                        .putBlob(sensors)
                        .putBlob(cover)
                        .putBlob(closed)
                        .putBlob(new byte[0])
                        .putLastBlob(links)
                        .toBytes();
    }

    static TrackerSnapshot of(byte[] bytes) {
        var in = new ByteReader(bytes);
        if (bytes.length == 0 || in.getVersion("what was learnt about sensors", FORMAT) <= 1) {
            return new TrackerSnapshot(Outage.NONE, bytes, new byte[0], new byte[0], new byte[0]);
        }
        var outage = new Outage(in.getLong(), in.getLong());
        byte[] sensors = in.getBlob();
        byte[] cover = in.getLastBlob();
        byte[] closed = in.getLastBlob();
        in.getLastBlob();
        return new TrackerSnapshot(outage, sensors, cover, closed, in.getLastBlob());
    }
}
