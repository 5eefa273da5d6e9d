package harborwatch.stream.segment;

import harborwatch.model.ByteWriter;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
    private static final int NEW = -1;

    private final Lane[] lanes = Stream.generate(Lane::new).limit(Lanes.COUNT).toArray(Lane[]::new);
    private final Object2IntOpenHashMap<String> sensorNumbers = new Object2IntOpenHashMap<>();
    // Each sensor in a lane, and each track, has a slot in the arrays below.
    private final Long2IntOpenHashMap sensorSlots = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap trackSlots = new Long2IntOpenHashMap(16, 0.5f);
    private final long[] values = new long[Fields.COUNT];
    private final ByteWriter part = new ByteWriter();
    private long[] last = new long[Fields.WORDS];
    private int[] numberInLane = new int[1];
    private int slots;
    private long bytes = FULL_BYTES;
    private long startedAt;

    private static final class Lane {
        final ByteWriter added = new ByteWriter();
        int sensors;
        int tracks;
        long newestTrack;
        int latE7;
        int lonE7;
    }

    public SegmentEncoder() {
        sensorSlots.defaultReturnValue(NEW);
        trackSlots.defaultReturnValue(NEW);
    }

    /** An encoded {@link SegmentPart}, or nothing if there is no news. Valid until the next call. */
    public ByteBuffer encode(TrackedObservations batch, long logTime) {
        boolean begins = bytes >= FULL_BYTES || (bytes > 0 && Math.abs(logTime - startedAt) >= LONGEST_MS);
        if (begins) {
            beginSegment();
        }
        startedAt = bytes == 0 ? logTime : startedAt;
        part.clear();
        if (begins || batch.size() > 0) {
            Span span = addAll(batch);
            ByteBuffer[] added = new ByteBuffer[Lanes.COUNT];
            Arrays.setAll(added, lane -> lanes[lane].added.view());
            new SegmentPart(begins, span, added).write(part);
            Arrays.stream(lanes).forEach(lane -> lane.added.clear());
            bytes += batch.size() > 0 ? part.size() : 0;
        }
        return part.view();
    }

    private void beginSegment() {
        Arrays.setAll(lanes, _ -> new Lane());
        sensorNumbers.clear();
        sensorSlots.clear();
        trackSlots.clear();
        Arrays.fill(last, 0, slots * Fields.WORDS, 0);
        slots = 0;
        bytes = 0;
    }

    private Span addAll(TrackedObservations batch) {
        Observations rows = batch.rows();
        // Looking all tracks up first lets the processor wait for many cache misses at once.
        int[] slotOfRow = new int[batch.size()];
        Arrays.setAll(slotOfRow, row -> trackSlots.get(batch.track(row)));
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        int sensor = 0;
        for (int row = 0; row < slotOfRow.length; row++) {
            if (row == 0 || !rows.sensor[row].equals(rows.sensor[row - 1])) {
                sensor = sensorNumbers.computeIfAbsent(rows.sensor[row], _ -> sensorNumbers.size());
            }
            add(rows, row, sensor, batch.track(row), slotOfRow[row]);
            earliest = Math.min(earliest, rows.time[row]);
            latest = Math.max(latest, rows.time[row]);
        }
        return new Span(earliest, latest);
    }

    private void add(Observations rows, int row, int sensorNumber, long trackId, int knownSlot) {
        // Observations without a track are spread by sensor, and each sensor's count as one track.
        long trackKey = trackId == TrackedObservations.NO_TRACK ? -1L - sensorNumber : trackId;
        int laneNumber = Lanes.dataLane(trackKey);
        Lane lane = lanes[laneNumber];
        ByteWriter out = lane.added;
        int sensor = writeSensor(lane, (long) sensorNumber * Lanes.DATA_LANES + laneNumber, rows.sensor[row]);
        int track = writeTrack(laneNumber, trackKey, trackId, knownSlot);

        int shape = Fields.get(rows, row, values);
        values[Fields.SHAPE] = shape;
        int changed = 0;
        for (int left = shape | 1 << Fields.SHAPE; left != 0; left &= left - 1) {
            int field = Integer.numberOfTrailingZeros(left);
            changed |= values[field] == last[Fields.place(field, sensor, track)] ? 0 : 1 << field;
        }
        out.putVarint(changed);
        writeDifference(out, sensor + Fields.SENSOR_SEQ, rows.seq[row]);
        writeDifference(out, sensor + Fields.SENSOR_TIME, rows.time[row]);
        writeDifference(out, track + Fields.TRACK_LAT, rows.latE7[row]);
        writeDifference(out, track + Fields.TRACK_LON, rows.lonE7[row]);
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

    private int writeSensor(Lane lane, long key, String name) {
        int slot = sensorSlots.get(key);
        if (slot == NEW) {
            slot = newSlot(lane.sensors);
            sensorSlots.put(key, slot);
            lane.added.putVarint(lane.sensors++).putString(name);
        } else {
            lane.added.putVarint(numberInLane[slot]);
        }
        return slot * Fields.WORDS;
    }

    private int writeTrack(int laneNumber, long key, long id, int knownSlot) {
        Lane lane = lanes[laneNumber];
        int slot = knownSlot == NEW ? trackSlots.get(key) : knownSlot;
        if (slot == NEW) {
            slot = newSlot(lane.tracks);
            trackSlots.put(key, slot);
            lane.added.putVarint(lane.tracks++).putSignedVarint(id - lane.newestTrack);
            lane.newestTrack = id;
            last[slot * Fields.WORDS + Fields.TRACK_LAT] = lane.latE7;
            last[slot * Fields.WORDS + Fields.TRACK_LON] = lane.lonE7;
            index(id, laneNumber);
        } else {
            lane.added.putVarint(numberInLane[slot]);
        }
        return slot * Fields.WORDS;
    }

    private int newSlot(int number) {
        if (slots == numberInLane.length) {
            numberInLane = Arrays.copyOf(numberInLane, 2 * slots);
            last = Arrays.copyOf(last, 2 * slots * Fields.WORDS);
        }
        numberInLane[slots] = number;
        return slots++;
    }

    private void writeDifference(ByteWriter out, int place, long value) {
        out.putSignedVarint(value - last[place]);
        last[place] = value;
    }

    private void index(long key, int dataLane) {
        Lanes.addToIndex(lanes[Lanes.indexLane(key)].added, key, dataLane);
    }
}
