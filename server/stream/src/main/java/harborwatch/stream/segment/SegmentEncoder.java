package harborwatch.stream.segment;

import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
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

    private final Lane[] lanes =
            Stream.generate(Lane::new).limit(Lanes.DATA_LANES).toArray(Lane[]::new);
    private final ByteWriter[] added = Lanes.empty();
    private final Map<String, Sensor> sensors = new HashMap<>();
    private final Long2IntOpenHashMap trackNumbers = new Long2IntOpenHashMap(16, 0.5f);
    private final long[] values = new long[Fields.COUNT];
    private final ByteWriter part = new ByteWriter();
    private long bytes = FULL_BYTES;
    private long startedAt;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the early reads.
    private long prefetched;

    private static final class Lane {
        long[] last = {};
        int sensors;
        int tracks;
        long newestTrack;
        int latE7;
        int lonE7;
    }

    /** Its observations without a track count as one track, which spreads them over the lanes */
    private record Sensor(String name, long keyIfNoTrack, int[] numberByLane) {}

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
        trackNumbers.clear();
        bytes = 0;
    }

    private Span addAll(TrackedObservations batch) {
        Observations rows = batch.rows();
        // The tables have left the cache since the last step. Reading them in short loops first overlaps the misses.
        int[] trackOfRow = new int[batch.size()];
        for (int row = 0; row < trackOfRow.length; row++) {
            trackOfRow[row] = trackNumbers.get(batch.track(row));
        }
        long sum = 0;
        for (int row = 0; row < trackOfRow.length; row++) {
            if (trackOfRow[row] != NEW) {
                long[] last = lanes[Lanes.dataLane(batch.track(row))].last;
                int track = Fields.ofTrack(trackOfRow[row] - 1);
                sum += last[track] + last[Fields.place(Fields.KIND, 0, track)];
            }
        }
        prefetched = sum;

        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        Sensor sensor = null;
        for (int row = 0; row < trackOfRow.length; row++) {
            if (sensor == null || !rows.sensor[row].equals(rows.sensor[row - 1])) {
                sensor = sensors.computeIfAbsent(
                        rows.sensor[row], name -> new Sensor(name, -1L - sensors.size(), new int[Lanes.DATA_LANES]));
            }
            add(rows, row, sensor, batch.track(row), trackOfRow[row]);
            earliest = Math.min(earliest, rows.time[row]);
            latest = Math.max(latest, rows.time[row]);
        }
        return new Span(earliest, latest);
    }

    private void add(Observations rows, int row, Sensor source, long trackId, int knownNumber) {
        long trackKey = trackId == TrackedObservations.NO_TRACK ? source.keyIfNoTrack : trackId;
        int laneNumber = Lanes.dataLane(trackKey);
        Lane lane = lanes[laneNumber];
        int sensor = writeSensor(laneNumber, source);
        int track = writeTrack(laneNumber, trackKey, trackId, knownNumber);
        ByteWriter out = added[laneNumber];
        long[] last = lane.last;

        int shape = Fields.get(rows, row, values);
        values[Fields.SHAPE] = shape;
        int changed = 0;
        for (int left = shape | 1 << Fields.SHAPE; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            changed |= values[field] == last[Fields.place(field, sensor, track)] ? 0 : 1 << field;
        }
        out.putVarint(changed);
        writeDifference(out, last, sensor + Fields.SENSOR_SEQ, rows.seq[row]);
        writeDifference(out, last, sensor + Fields.SENSOR_TIME, rows.time[row]);
        writeDifference(out, last, track + Fields.TRACK_LAT, rows.latE7[row]);
        writeDifference(out, last, track + Fields.TRACK_LON, rows.lonE7[row]);
        lane.latE7 = rows.latE7[row];
        lane.lonE7 = rows.lonE7[row];
        for (int left = changed; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            int place = Fields.place(field, sensor, track);
            Fields.write(out, field, last[place], values[field]);
            last[place] = values[field];
        }
        if (((changed >> Fields.IDENTITY) & 1) != 0) {
            index(rows.identity[row], laneNumber);
            if (Identity.needsText(rows.identity[row])) {
                out.putString(Objects.requireNonNull(rows.identityText[row]));
            }
        }
    }

    /** Returns where its last values are, as does the next. */
    private int writeSensor(int laneNumber, Sensor sensor) {
        Lane lane = lanes[laneNumber];
        int known = sensor.numberByLane[laneNumber];
        int number = known == NEW ? lane.sensors++ : known - 1;
        added[laneNumber].putVarint(number);
        if (known == NEW) {
            sensor.numberByLane[laneNumber] = number + 1;
            lane.last = Fields.withRoom(lane.last, number);
            added[laneNumber].putString(sensor.name);
        }
        return Fields.ofSensor(number);
    }

    private int writeTrack(int laneNumber, long key, long id, int knownBeforeStep) {
        Lane lane = lanes[laneNumber];
        int known = knownBeforeStep == NEW ? trackNumbers.get(key) : knownBeforeStep;
        int number = known == NEW ? lane.tracks++ : known - 1;
        added[laneNumber].putVarint(number);
        if (known == NEW) {
            trackNumbers.put(key, number + 1);
            lane.last = Fields.withRoom(lane.last, number);
            lane.last[Fields.ofTrack(number) + Fields.TRACK_LAT] = lane.latE7;
            lane.last[Fields.ofTrack(number) + Fields.TRACK_LON] = lane.lonE7;
            added[laneNumber].putSignedVarint(id - lane.newestTrack);
            lane.newestTrack = id;
            index(id, laneNumber);
        }
        return Fields.ofTrack(number);
    }

    private static void writeDifference(ByteWriter out, long[] last, int place, long value) {
        out.putSignedVarint(value - last[place]);
        last[place] = value;
    }

    private void index(long key, int dataLane) {
        Lanes.addToIndex(added[Lanes.indexLane(key)], key, dataLane);
    }
}
