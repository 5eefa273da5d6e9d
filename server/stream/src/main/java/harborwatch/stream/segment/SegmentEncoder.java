package harborwatch.stream.segment;

import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.PlotBlock;
import harborwatch.model.Slots;
import harborwatch.model.Squares;
import harborwatch.model.TrackedObservations;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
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
    /** Only a finished one is archived. */
    private static final long FULL_MS = 180_000;
    /** Of any release. */
    public static final long LONGEST_MS = 300_000;
    /** Numbers in a lane are held plus one, so that this is what tables start with. */
    private static final int NEW = 0;

    /** Without the texts, and with room for the last varint to overshoot. */
    private static final int MAX_OBSERVATION_BYTES = 20 * ByteWriter.MAX_VARINT_BYTES;

    /** The nearest cache holds the tables for so many. */
    private static final int ROWS_PREFETCHED = 64;

    /** Fewer plots of a sensor would make blocks that are mostly headers. */
    private static final int FEWEST_FOR_BLOCKS = 96;

    private final Lane[] lanes =
            Stream.generate(Lane::new).limit(Lanes.DATA_LANES).toArray(Lane[]::new);
    private final ByteWriter[] added = Lanes.empty();
    private final Map<String, Sensor> sensors = new HashMap<>();
    private final SegmentTracks tracks = new SegmentTracks();
    private final long[] values = new long[Fields.KIND_SHIFT];
    private final ByteWriter part = new ByteWriter();
    private final PlotBlock block = new PlotBlock();
    private final Slots tracksInBlocks = new Slots();
    private final LongSet squares = new LongOpenHashSet();
    private int[] shapes = {};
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
        boolean begins =
                restored.length > 0 || bytes >= FULL_BYTES || (bytes > 0 && Math.abs(logTime - startedAt) >= FULL_MS);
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
        tracksInBlocks.clear();
        squares.clear();
        bytes = 0;
    }

    private Span addAll(TrackedObservations batch) {
        Observations rows = batch.rows();
        long[] trackIds = batch.tracks().elements();
        // Also brings the lanes back into the cache, all at once.
        for (ByteWriter lane : added) {
            lane.room(MAX_OBSERVATION_BYTES);
        }
        shapes = IntArrays.grow(shapes, rows.size(), 0);
        for (int from = 0, to; from < rows.size(); from = to) {
            to = endOfRun(rows, from);
            Sensor sensor = sensors.computeIfAbsent(rows.sensor[from], name -> new Sensor(name, sensors.size()));
            if (to - from >= FEWEST_FOR_BLOCKS && block.prepare(rows, from, to)) {
                addBlocks(batch, sensor, from, to);
            } else {
                addSingly(rows, trackIds, sensor, from, to);
            }
        }
        indexSquares(rows);
        return Span.of(rows.time, rows.size());
    }

    private void indexSquares(Observations rows) {
        long last = -1;
        for (int row = 0; row < rows.size(); row++) {
            long square = Squares.at(rows.latE7[row], rows.lonE7[row]);
            if (square != last && squares.add(square)) {
                Lanes.addSquare(added, square);
            }
            last = square;
        }
    }

    private static int endOfRun(Observations rows, int from) {
        int to = from + 1;
        while (to < rows.size() && rows.sensor[to].equals(rows.sensor[from])) {
            to++;
        }
        return to;
    }

    private void addBlocks(TrackedObservations batch, Sensor sensor, int from, int to) {
        long[] ids = Arrays.copyOfRange(batch.tracks().elements(), from, to);
        int[] slots = new int[ids.length];
        tracksInBlocks.of(ids, ids.length, slots);
        int[] counts = new int[Lanes.BLOCK_LANES];
        int[] rowsByLane = new int[Lanes.BLOCK_LANES * ids.length];
        for (int i = 0; i < ids.length; i++) {
            int lane = Lanes.blockLane(ids[i]);
            rowsByLane[lane * ids.length + counts[lane]++] = from + i;
            if (slots[i] == Slots.ABSENT) {
                tracksInBlocks.add(ids[i]);
                index(ids[i], lane);
            }
        }
        for (int lane = 0; lane < Lanes.BLOCK_LANES; lane++) {
            for (int done = 0, count; done < counts[lane]; done += count) {
                int left = counts[lane] - done;
                count = Math.ceilDiv(left, Math.ceilDiv(left, PlotBlock.ROWS));
                added[lane].putVarint((long) lanes[lane].sensors + Fields.BLOCK_MARK);
                writeSensor(lane, sensor);
                block.write(added[lane], batch, rowsByLane, lane * ids.length + done, count);
            }
        }
    }

    private void addSingly(Observations rows, long[] trackIds, Sensor sensor, int from, int to) {
        Fields.findShapes(rows, from, to, shapes);
        tracks.reserve(to - from);
        for (int row = from; row < to; row++) {
            if ((row - from) % ROWS_PREFETCHED == 0) {
                prefetch(sensor, trackIds, shapes[row], row, Math.min(to, row + ROWS_PREFETCHED));
            }
            add(rows, row, shapes[row], sensor, trackIds[row]);
        }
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
        if (rows.hasSignalAge(row)) {
            added[lane].putVarint(rows.signalAgeMs[row]);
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
