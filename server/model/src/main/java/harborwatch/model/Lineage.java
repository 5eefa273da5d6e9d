package harborwatch.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;

/** Which observations went into which rows of a {@link TrackRows}, in the order that they were applied. */
public final class Lineage {
    private int[] trackRow;
    private String[] sensor;
    private long[] seq;
    private int size;

    public interface RunVisitor {
        /** The entries {@code [from, to)} are all of one sensor. */
        void accept(String sensor, int[] trackRows, int from, int to);
    }

    public Lineage() {
        this(16);
    }

    private Lineage(int capacity) {
        trackRow = new int[capacity];
        sensor = new String[capacity];
        seq = new long[capacity];
    }

    public void add(int row, String sensorName, long sequence) {
        if (size == seq.length) {
            int capacity = Math.max(16, size * 2);
            trackRow = Arrays.copyOf(trackRow, capacity);
            sensor = Arrays.copyOf(sensor, capacity);
            seq = Arrays.copyOf(seq, capacity);
        }
        trackRow[size] = row;
        sensor[size] = sensorName;
        seq[size++] = sequence;
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public int trackRow(int entry) {
        return trackRow[entry];
    }

    public String sensor(int entry) {
        return sensor[entry];
    }

    public long seq(int entry) {
        return seq[entry];
    }

    public void write(ByteWriter out) {
        out.putVarint(size);
        TextColumn.writeRuns(out, sensor, size);
        int previousRow = 0;
        long previousSeq = 0;
        byte[] bytes = out.room(2 * ByteWriter.MAX_VARINT_BYTES * size);
        int at = out.size();
        for (int entry = 0; entry < size; entry++) {
            long rowCode = ByteWriter.zigzag(trackRow[entry] - previousRow);
            long seqCode = ByteWriter.zigzag(seq[entry] - previousSeq);
            // Both mostly go up by one, and take a byte each.
            if ((rowCode | seqCode) >>> 7 == 0) {
                bytes[at++] = (byte) rowCode;
                bytes[at++] = (byte) seqCode;
            } else {
                at = ByteWriter.putVarint(bytes, ByteWriter.putVarint(bytes, at, rowCode), seqCode);
            }
            previousRow = trackRow[entry];
            previousSeq = seq[entry];
        }
        out.extendTo(at);
    }

    /** What {@link #write} writes. */
    public ByteBuffer encode() {
        var out = new ByteWriter();
        write(out);
        return out.view();
    }

    /** Goes through what {@link #write} wrote, for a reader that needs no sequence numbers. */
    public static void forEachRun(ByteBuffer encoded, RunVisitor visitor) {
        var in = new ByteReader(encoded);
        int[] trackRows = new int[in.getCount()];
        var sensors = new ArrayList<String>();
        var ends = new IntArrayList();
        TextColumn.readRuns(in, trackRows.length, (sensor, _, to) -> {
            sensors.add(sensor);
            ends.add(to);
        });
        for (int entry = 0, row = 0; entry < trackRows.length; entry++) {
            row += (int) ByteReader.unzigzag(in.getFirstOfTwoVarints());
            trackRows[entry] = row;
        }
        for (int run = 0; run < ends.size(); run++) {
            visitor.accept(sensors.get(run), trackRows, run == 0 ? 0 : ends.getInt(run - 1), ends.getInt(run));
        }
    }

    public static Lineage read(ByteReader in) {
        int size = in.getCount();
        var lineage = new Lineage(size);
        lineage.size = size;
        TextColumn.readRuns(in, lineage.sensor, size);
        int row = 0;
        long sequence = 0;
        for (int entry = 0; entry < size; entry++) {
            row += (int) in.getSignedVarint();
            sequence += in.getSignedVarint();
            lineage.trackRow[entry] = row;
            lineage.seq[entry] = sequence;
        }
        return lineage;
    }
}
