package harborwatch.tracking.pipeline;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.tracking.sensor.Outage;

/**
 * What a tracker leaves for its successor, besides its rows: the last outage, a {@code SensorSnapshot}, its {@link
 * RadarCover}, the areas that overload has lately closed, its {@code Losses}, and the sensors' links.
 */
record TrackerSnapshot(Outage outage, byte[] sensors, byte[] cover, byte[] closed, byte[] losses, byte[] links) {
    /** Format 1 is a {@code SensorSnapshot} alone. It serves while there is nothing else to say. Format 2 lacks the areas. Releases up to 0.12.0 pass over the losses and the links. */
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
                        .putBlob(losses)
                        .putLastBlob(links)
                        .toBytes();
    }

    static TrackerSnapshot of(byte[] bytes) {
        var in = new ByteReader(bytes);
        return bytes.length > 0 && in.getVersion("what was learnt about sensors", FORMAT) > 1
                ? new TrackerSnapshot(
                        new Outage(in.getLong(), in.getLong()),
                        in.getBlob(),
                        in.getLastBlob(),
                        in.getLastBlob(),
                        in.getLastBlob(),
                        in.getLastBlob())
                : new TrackerSnapshot(Outage.NONE, bytes, new byte[0], new byte[0], new byte[0], new byte[0]);
    }
}
