package harborwatch.stream.segment;

import harborwatch.model.ByteReader;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Steps through a data lane from its start. See {@link Fields}. */
public final class LaneReader {
    private final ByteReader in;
    // By number in the lane.
    private final List<String> sensorNames = new ArrayList<>();
    private final LongArrayList trackIds = new LongArrayList();
    private final List<String> identityTexts = new ArrayList<>();
    private long[] last = {};
    private int sensorNumber;
    private int trackNumber;
    private int sensor;
    private int track;
    private int latE7;
    private int lonE7;

    public LaneReader(ByteBuffer lane) {
        in = new ByteReader(lane);
    }

    /** Moves to the next observation. False at the end. */
    public boolean next() {
        if (in.remaining() == 0) {
            return false;
        }
        readSensor();
        readTrack();
        int changed = in.getVarintAsInt();
        last[sensor + Fields.SENSOR_SEQ] += in.getSignedVarint();
        last[sensor + Fields.SENSOR_TIME] += in.getSignedVarint();
        last[track + Fields.TRACK_LAT] += in.getSignedVarint();
        last[track + Fields.TRACK_LON] += in.getSignedVarint();
        latE7 = (int) last[track + Fields.TRACK_LAT];
        lonE7 = (int) last[track + Fields.TRACK_LON];
        for (int left = changed; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            int place = Fields.place(field, sensor, track);
            last[place] = Fields.read(in, field, last[place]);
        }
        if (((changed >> Fields.IDENTITY) & 1) != 0 && Identity.needsText(value(Fields.IDENTITY))) {
            identityTexts.set(trackNumber, in.getString());
        }
        return true;
    }

    public String sensor() {
        return sensorNames.get(sensorNumber);
    }

    public long seq() {
        return last[sensor + Fields.SENSOR_SEQ];
    }

    public long time() {
        return last[sensor + Fields.SENSOR_TIME];
    }

    public int latE7() {
        return latE7;
    }

    public int lonE7() {
        return lonE7;
    }

    public long track() {
        return trackIds.getLong(trackNumber);
    }

    public long identity() {
        return ((value(Fields.SHAPE) >> Fields.IDENTITY) & 1) == 0 ? Identity.NONE : value(Fields.IDENTITY);
    }

    public void addTo(TrackedObservations batch) {
        Observations rows = batch.rows();
        int row = rows.add(sensor(), seq(), time(), latE7, lonE7);
        for (int left = (int) value(Fields.SHAPE); left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            Fields.set(rows, row, field, value(field));
        }
        if (Identity.needsText(identity())) {
            rows.identityText[row] = identityTexts.get(trackNumber);
        }
        batch.tracks().add(track());
    }

    private long value(int field) {
        return last[Fields.place(field, sensor, track)];
    }

    private void readSensor() {
        sensorNumber = in.getVarintAsInt();
        if (sensorNumber == sensorNames.size()) {
            sensorNames.add(in.getString());
            last = Fields.withRoom(last, sensorNumber);
        }
        sensor = Fields.ofSensor(Objects.checkIndex(sensorNumber, sensorNames.size()));
    }

    private void readTrack() {
        trackNumber = in.getVarintAsInt();
        if (trackNumber == trackIds.size()) {
            trackIds.add((trackIds.isEmpty() ? 0 : trackIds.topLong()) + in.getSignedVarint());
            identityTexts.add("");
            last = Fields.withRoom(last, trackNumber);
            last[Fields.ofTrack(trackNumber) + Fields.TRACK_LAT] = latE7;
            last[Fields.ofTrack(trackNumber) + Fields.TRACK_LON] = lonE7;
        }
        track = Fields.ofTrack(Objects.checkIndex(trackNumber, trackIds.size()));
    }
}
