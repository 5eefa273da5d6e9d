package harborwatch.stream.segment;

import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Writes one worker's observations as {@link Lanes} and {@link Fields} describe. Each part depends on the earlier ones
 * of its segment, which the fence guarantees to be in the log before it.
 */
public final class SegmentEncoder {
    // Longer segments compress better, but the open one is in every checkpoint, and a read starts at a segment's start.
    private static final int FULL_BYTES = 4 << 20;
    private static final long LONGEST_MS = 300_000;
    /** Numbers in a lane are held plus one, so that this is what tables start with. */
    private static final int NEW = 0;

    /** Without the texts, and with room for the last varint to overshoot. */
    private static final int MAX_OBSERVATION_BYTES = 20 * ByteWriter.MAX_VARINT_BYTES;

    private static final int LONGEST_RUN = 64;

    private final Lane[] lanes =
            Stream.generate(Lane::new).limit(Lanes.DATA_LANES).toArray(Lane[]::new);
    private final ByteWriter[] added = Lanes.empty();
    private final Map<String, Sensor> sensors = new HashMap<>();
    private final SegmentTracks tracks = new SegmentTracks();
    private final long[] values = new long[Fields.KIND_SHIFT];
    private final ByteWriter part = new ByteWriter();
    private long[] ofSensors = new long[Fields.SENSOR_WORDS];
    private int sensorWords;
    private long bytes = FULL_BYTES;
    private long startedAt;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the early reads.
    private long prefetched;

    private static final class Lane {
        int sensors;
        int tracks;
        long newestTrack;
        long position;
    }

    /**
     * @param keyIfNoTrack its observations without a track count as one track, which spreads them over the lanes
     * @param placeByLane where its last values in each lane are
     */
    private record Sensor(String name, long keyIfNoTrack, int[] numberByLane, int[] placeByLane) {
        Sensor(String name, int number) {
            this(name, -1L - number, new int[Lanes.DATA_LANES], new int[Lanes.DATA_LANES]);
        }
    }

    /** An encoded {@link SegmentPart}, or nothing if there is no news. Valid until the next call. */
    public ByteBuffer encode(TrackedObservations batch, long logTime) {
        return encode(batch, logTime, new byte[0]);
    }

    /** The same, with {@link SegmentPart#restored}. */
    public ByteBuffer encode(TrackedObservations batch, long logTime, byte[] restored) {
        boolean begins = restored.length > 0
                || bytes >= FULL_BYTES
                || (bytes > 0 && Math.abs(logTime - startedAt) >= LONGEST_MS);
        if (begins) {
            beginSegment();
        }
        startedAt = bytes == 0 ? logTime : startedAt;
        part.clear();
        if (begins || batch.size() > 0) {
            SegmentPart.write(part, begins, addAll(batch), restored, added);
            bytes += batch.size() > 0 ? part.size() : 0;
        }
        return part.view();
    }

    private void beginSegment() {
        Arrays.setAll(lanes, _ -> new Lane());
        sensors.clear();
        Arrays.fill(ofSensors, 0, sensorWords, 0);
        sensorWords = 0;
        tracks.clear();
        bytes = 0;
    }

    private Span addAll(TrackedObservations batch) {
        Observations rows = batch.rows();
        long[] trackIds = batch.tracks().elements();
        int[] shapes = new int[rows.size()];
        Fields.findShapes(rows, shapes);
        tracks.reserve(rows.size());
        // Also brings the lanes back into the cache, all at once.
        for (ByteWriter lane : added) {
            lane.room(MAX_OBSERVATION_BYTES);
        }
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int from = 0, to; from < shapes.length; from = to) {
            to = endOfRun(rows, from);
            Sensor sensor = sensors.computeIfAbsent(rows.sensor[from], name -> new Sensor(name, sensors.size()));
            prefetch(sensor, trackIds, shapes[from], from, to);
            for (int row = from; row < to; row++) {
                add(rows, row, shapes[row], sensor, trackIds[row]);
                earliest = Math.min(earliest, rows.time[row]);
                latest = Math.max(latest, rows.time[row]);
            }
        }
        return new Span(earliest, latest);
    }

    /** Of one sensor's rows, and no more of them than the nearest cache holds the tables for. */
    private static int endOfRun(Observations rows, int from) {
        int limit = Math.min(rows.size(), from + LONGEST_RUN);
        int to = from + 1;
        while (to < limit && rows.sensor[to].equals(rows.sensor[from])) {
            to++;
        }
        return to;
    }

    /** The tables have left the cache since the last step. Reading them in a short loop first overlaps the misses. */
    private void prefetch(Sensor sensor, long[] trackIds, int firstShape, int from, int to) {
        int lastWord = (firstShape & Fields.OF_TRACK) == 0 ? Fields.TRACK_POSITION : Fields.TRACK_WORDS - 1;
        long[] ofTracks = tracks.words;
        long[] ofSensor = ofSensors;
        long sum = 0;
        for (int row = from; row < to; row++) {
            int track = tracks.home(trackIds[row]);
            int inLane = sensor.placeByLane[Lanes.dataLane(trackIds[row])];
            sum += ofTracks[track] + ofTracks[track + lastWord];
            sum += ofSensor[inLane] + ofSensor[inLane + Fields.SENSOR_WORDS - 1];
        }
        prefetched = sum;
    }

    private void add(Observations rows, int row, int shape, Sensor source, long trackId) {
        long key = trackId == TrackedObservations.NO_TRACK ? source.keyIfNoTrack : trackId;
        int lane = Lanes.dataLane(key);
        int track = tracks.find(key);
        writeSensor(lane, source);
        writeTrack(lane, track, trackId);

        int sensor = source.placeByLane[lane];
        long[] ofSensor = ofSensors;
        long[] ofTrack = tracks.words;
        int changed =
                changedOfSensor(rows, row, shape, ofSensor, sensor) | changedOfTrack(rows, row, shape, ofTrack, track);
        byte[] out = added[lane].room(MAX_OBSERVATION_BYTES);
        int at = ByteWriter.putVarint(out, added[lane].size(), changed);
        at = writeWhole(out, at, ofSensor, sensor + Fields.SENSOR_SEQ, rows.seq[row]);
        at = writeWhole(out, at, ofSensor, sensor + Fields.SENSOR_TIME, rows.time[row]);
        long before = ofTrack[track + Fields.TRACK_POSITION];
        at = ByteWriter.putVarint(out, at, ByteWriter.zigzag((long) rows.latE7[row] - Fields.latE7(before)));
        at = ByteWriter.putVarint(out, at, ByteWriter.zigzag((long) rows.lonE7[row] - Fields.lonE7(before)));
        long position = Fields.position(rows.latE7[row], rows.lonE7[row]);
        ofTrack[track + Fields.TRACK_POSITION] = position;
        lanes[lane].position = position;
        at = writeFields(out, at, changed & Fields.OF_SENSOR, ofSensor, sensor);
        added[lane].extendTo(writeFields(out, at, changed & Fields.OF_TRACK, ofTrack, track));
        if (((changed >> Fields.IDENTITY) & 1) != 0) {
            index(rows.identity[row], lane);
            if (Identity.needsText(rows.identity[row])) {
                added[lane].putString(Objects.requireNonNull(rows.identityText[row]));
            }
        }
    }

    private int changedOfSensor(Observations rows, int row, int shape, long[] last, int at) {
        int differing = take(Fields.ERR, Float.floatToRawIntBits(rows.errM[row]), last, at)
                | take(Fields.ERR_AXIS, Float.floatToRawIntBits(rows.errAxisDeg[row]), last, at)
                | take(Fields.ERR_MINOR, Float.floatToRawIntBits(rows.errMinorM[row]), last, at)
                | take(Fields.ERR_ALT, Float.floatToRawIntBits(rows.errAltM[row]), last, at)
                | take(Fields.SCAN, rows.scan[row], last, at);
        return (differing & shape) | take(Fields.SHAPE, shape, last, at);
    }

    private int changedOfTrack(Observations rows, int row, int shape, long[] last, int at) {
        if ((shape & Fields.OF_TRACK) == 0) {
            return 0;
        }
        return shape
                & (take(Fields.SPEED, Float.floatToRawIntBits(rows.speedMps[row]), last, at)
                        | take(Fields.COURSE, Float.floatToRawIntBits(rows.courseDeg[row]), last, at)
                        | take(Fields.ALT, Float.floatToRawIntBits(rows.altM[row]), last, at)
                        | take(Fields.CONDITION, Fields.condition(rows, row), last, at)
                        | take(Fields.IDENTITY, rows.identity[row], last, at));
    }

    /** Notes a field's value, and returns its bit if that differs from the last. */
    private int take(int field, long value, long[] last, int at) {
        values[field] = value;
        long difference = value ^ last[at + Fields.word(field)];
        return (int) ((difference | -difference) >>> 63) << field;
    }

    private int writeFields(byte[] out, int at, int fields, long[] last, int start) {
        for (int left = fields; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            int place = start + Fields.word(field);
            at = Fields.write(out, at, field, last[place], values[field]);
            last[place] = values[field];
        }
        return at;
    }

    private static int writeWhole(byte[] out, int at, long[] last, int place, long value) {
        long difference = value - last[place];
        last[place] = value;
        return ByteWriter.putVarint(out, at, ByteWriter.zigzag(difference));
    }

    private void writeSensor(int lane, Sensor sensor) {
        if (sensor.numberByLane[lane] == NEW) {
            introduceSensor(lane, sensor);
        } else {
            added[lane].putVarint(sensor.numberByLane[lane] - 1);
        }
    }

    private void introduceSensor(int lane, Sensor sensor) {
        added[lane].putVarint(lanes[lane].sensors).putString(sensor.name);
        sensor.numberByLane[lane] = ++lanes[lane].sensors;
        sensor.placeByLane[lane] = sensorWords;
        sensorWords += Fields.SENSOR_WORDS;
        ofSensors = LongArrays.grow(ofSensors, sensorWords);
    }

    private void writeTrack(int lane, int track, long id) {
        long known = tracks.words[track + SegmentTracks.NUMBER];
        if (known == NEW) {
            introduceTrack(lane, track, id);
        } else {
            added[lane].putVarint(known - 1);
        }
    }

    private void introduceTrack(int laneNumber, int track, long id) {
        Lane lane = lanes[laneNumber];
        added[laneNumber].putVarint(lane.tracks++).putSignedVarint(id - lane.newestTrack);
        tracks.words[track + SegmentTracks.NUMBER] = lane.tracks;
        tracks.words[track + Fields.TRACK_POSITION] = lane.position;
        lane.newestTrack = id;
        index(id, laneNumber);
    }

    private void index(long key, int dataLane) {
        Lanes.addToIndex(added[Lanes.indexLane(key)], key, dataLane);
    }
}
