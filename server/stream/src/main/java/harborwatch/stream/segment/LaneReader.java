package harborwatch.stream.segment;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.PlotBlock;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UntrackedReport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Steps through a data lane from its start. See {@link Fields}. */
public final class LaneReader {
    /** Takes the blocks that a reader meets between single observations. */
    public interface Blocks {
        void accept(String sensor, PlotBlock block);
    }

    private static final Interner<String> SENSORS = Interners.newWeakInterner();

    private final PlotBlock block = new PlotBlock();
    private final Blocks blocks;
    private final ByteReader in;
    // By number in the lane.
    private final List<String> sensorNames = new ArrayList<>();
    private final LongArrayList trackIds = new LongArrayList();
    private final List<String> identityTexts = new ArrayList<>();
    private long[] ofSensors = {};
    private long[] ofTracks = {};
    private int sensorNumber;
    private int trackNumber;
    private int sensor;
    private int track;
    private long position;
    private int signalAgeMs;

    /** Everything in a lane. */
    public static TrackedObservations readAll(ByteBuffer lane) {
        return readAll(lane, new TrackedObservations());
    }

    /** The same, added to a batch. */
    public static TrackedObservations readAll(ByteBuffer lane, TrackedObservations all) {
        var reader = new LaneReader(lane, (sensor, block) -> block.addTo(all, sensor, -1, Bbox.WORLD));
        while (reader.next()) {
            reader.addTo(all);
        }
        return all;
    }

    public LaneReader(ByteBuffer lane, Blocks blocks) {
        this.blocks = blocks;
        in = new ByteReader(lane);
    }

    /** Moves to the next single observation. False at the end. */
    public boolean next() {
        while (in.remaining() > 0) {
            int number = in.getVarintAsInt();
            if (number != sensorNames.size() + Fields.BLOCK_MARK) {
                readSensor(number);
                readObservation();
                return true;
            }
            readSensor(in.getVarintAsInt());
            block.open(in);
            blocks.accept(sensor(), block);
        }
        return false;
    }

    private void readObservation() {
        readTrack();
        int changed = in.getVarintAsInt();
        ofSensors[sensor + Fields.SENSOR_SEQ] += in.getSignedVarint();
        ofSensors[sensor + Fields.SENSOR_TIME] += in.getSignedVarint();
        long before = ofTracks[track + Fields.TRACK_POSITION];
        position = Fields.position(
                Fields.latE7(before) + (int) in.getSignedVarint(), Fields.lonE7(before) + (int) in.getSignedVarint());
        ofTracks[track + Fields.TRACK_POSITION] = position;
        readFields(changed & Fields.OF_SENSOR, ofSensors, sensor);
        readFields(changed & Fields.OF_TRACK, ofTracks, track);
        if (((changed >> Fields.IDENTITY) & 1) != 0 && Identity.needsText(value(Fields.IDENTITY))) {
            identityTexts.set(trackNumber, in.getString());
        }
        boolean hasSignalAge = ((value(Fields.SHAPE) >> Fields.CONDITION) & 1) != 0
                && (value(Fields.CONDITION) & Fields.HAS_SIGNAL_AGE) != 0;
        signalAgeMs = hasSignalAge ? in.getVarintAsInt() : Observations.NO_SIGNAL_AGE;
    }

    public String sensor() {
        return sensorNames.get(sensorNumber);
    }

    public long seq() {
        return ofSensors[sensor + Fields.SENSOR_SEQ];
    }

    public long time() {
        return ofSensors[sensor + Fields.SENSOR_TIME];
    }

    public int latE7() {
        return Fields.latE7(position);
    }

    public int lonE7() {
        return Fields.lonE7(position);
    }

    public long track() {
        return trackIds.getLong(trackNumber);
    }

    public long identity() {
        return ((value(Fields.SHAPE) >> Fields.IDENTITY) & 1) == 0 ? Identity.NONE : value(Fields.IDENTITY);
    }

    public boolean isLate() {
        return ((value(Fields.SHAPE) >> Fields.KIND_SHIFT) & UntrackedReport.LATE) != 0;
    }

    public void addTo(TrackedObservations batch) {
        Observations rows = batch.rows();
        int row = rows.add(sensor(), seq(), time(), latE7(), lonE7());
        rows.kind[row] = (byte) (value(Fields.SHAPE) >> Fields.KIND_SHIFT);
        for (int left = (int) value(Fields.SHAPE) & Fields.ALL; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            Fields.set(rows, row, field, value(field));
        }
        if (Identity.needsText(identity())) {
            rows.identityText[row] = identityTexts.get(trackNumber);
        }
        rows.signalAgeMs[row] = signalAgeMs;
        batch.tracks().add(track());
    }

    private long value(int field) {
        return ((Fields.OF_SENSOR >> field) & 1) != 0
                ? ofSensors[sensor + Fields.word(field)]
                : ofTracks[track + Fields.word(field)];
    }

    private void readFields(int fields, long[] last, int start) {
        for (int left = fields; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            last[start + Fields.word(field)] = Fields.read(in, field, last[start + Fields.word(field)]);
        }
    }

    private void readSensor(int number) {
        sensorNumber = number;
        if (sensorNumber == sensorNames.size()) {
            // One string for all lanes, which sorting and grouping then compare at once.
            sensorNames.add(SENSORS.intern(in.getString()));
            ofSensors = LongArrays.grow(ofSensors, sensorNames.size() * Fields.SENSOR_WORDS);
        }
        sensor = Objects.checkIndex(sensorNumber, sensorNames.size()) * Fields.SENSOR_WORDS;
    }

    private void readTrack() {
        trackNumber = in.getVarintAsInt();
        if (trackNumber == trackIds.size()) {
            trackIds.add((trackIds.isEmpty() ? 0 : trackIds.topLong()) + in.getSignedVarint());
            identityTexts.add("");
            ofTracks = LongArrays.grow(ofTracks, trackIds.size() * Fields.TRACK_WORDS);
            ofTracks[trackNumber * Fields.TRACK_WORDS + Fields.TRACK_POSITION] = position;
        }
        track = Objects.checkIndex(trackNumber, trackIds.size()) * Fields.TRACK_WORDS;
    }
}
