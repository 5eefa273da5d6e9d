package harborwatch.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A growing batch of observations, one array a field. Absent floats are NaN. Growing replaces the arrays, so
 * read a column again after an add.
 */
public final class Observations {
    public static final long NO_SCAN = -1;

    /** A feed rounds a plot's time to this if it took that from the arrival, so another feed's copy may be a step off. */
    public static final long ARRIVAL_STEP_MS = 250;

    public static final int NO_SIGNAL_AGE = -1;
    public static final int MOST_SIGNAL_AGE_MS = 3_600_000;

    /** Fewer rows than this are copied sooner one by one. */
    private static final int FEWEST_FOR_COLUMNS = 8;

    public String[] sensor;
    public long[] seq;
    /** Milliseconds since 1970. */
    public long[] time;

    public int[] latE7;
    public int[] lonE7;
    /** One standard deviation, along the major axis if the next two are given. */
    public float[] errM;

    public float[] errMinorM;
    public float[] errAxisDeg;
    public float[] altM;
    public float[] errAltM;
    public float[] speedMps;
    public float[] courseDeg;
    public long[] scan;
    /** {@link Kind} codes. */
    public byte[] kind;
    /** Packed as {@link Condition} says. */
    public char[] condition;
    /** Packed as {@link Outline} says. */
    public int[] outline;
    /** How long before the row's time its distress call, or its cancellation, was made. */
    public int[] signalAgeMs;
    /** {@link Identity} keys. */
    public long[] identity;
    /** Set only where {@link Identity#needsText} holds. */
    public @Nullable String[] identityText;

    private int size;

    public Observations() {
        this(16);
    }

    public Observations(int capacity) {
        sensor = new String[capacity];
        seq = new long[capacity];
        time = new long[capacity];
        latE7 = new int[capacity];
        lonE7 = new int[capacity];
        errM = new float[capacity];
        errMinorM = new float[capacity];
        errAxisDeg = new float[capacity];
        altM = new float[capacity];
        errAltM = new float[capacity];
        speedMps = new float[capacity];
        courseDeg = new float[capacity];
        scan = new long[capacity];
        kind = new byte[capacity];
        condition = new char[capacity];
        outline = new int[capacity];
        signalAgeMs = new int[capacity];
        identity = new long[capacity];
        identityText = new String[capacity];
    }

    public int size() {
        return size;
    }

    /** Adds an observation with no optional field set, and returns its row. */
    public int add(String sensorName, long sequence, long timeMs, int latitudeE7, int longitudeE7) {
        int row = nextRow();
        sensor[row] = sensorName;
        seq[row] = sequence;
        time[row] = timeMs;
        latE7[row] = latitudeE7;
        lonE7[row] = longitudeE7;
        errM[row] = Float.NaN;
        errMinorM[row] = Float.NaN;
        errAxisDeg[row] = Float.NaN;
        altM[row] = Float.NaN;
        errAltM[row] = Float.NaN;
        speedMps[row] = Float.NaN;
        courseDeg[row] = Float.NaN;
        scan[row] = NO_SCAN;
        kind[row] = Kind.UNKNOWN.code();
        condition[row] = Condition.NONE;
        outline[row] = Outline.NONE;
        signalAgeMs[row] = NO_SIGNAL_AGE;
        identity[row] = Identity.NONE;
        identityText[row] = null;
        return row;
    }

    /** Adds a copy of another batch's row, and returns the new row. */
    public int add(Observations source, int sourceRow) {
        int row = nextRow();
        sensor[row] = source.sensor[sourceRow];
        seq[row] = source.seq[sourceRow];
        time[row] = source.time[sourceRow];
        latE7[row] = source.latE7[sourceRow];
        lonE7[row] = source.lonE7[sourceRow];
        errM[row] = source.errM[sourceRow];
        errMinorM[row] = source.errMinorM[sourceRow];
        errAxisDeg[row] = source.errAxisDeg[sourceRow];
        altM[row] = source.altM[sourceRow];
        errAltM[row] = source.errAltM[sourceRow];
        speedMps[row] = source.speedMps[sourceRow];
        courseDeg[row] = source.courseDeg[sourceRow];
        scan[row] = source.scan[sourceRow];
        kind[row] = source.kind[sourceRow];
        condition[row] = source.condition[sourceRow];
        outline[row] = source.outline[sourceRow];
        signalAgeMs[row] = source.signalAgeMs[sourceRow];
        identity[row] = source.identity[sourceRow];
        identityText[row] = source.identityText[sourceRow];
        return row;
    }

    public void addAll(Observations source) {
        addAll(source, 0, source.size);
    }

    /** Adds copies of the rows {@code [from, to)}. */
    public void addAll(Observations source, int from, int to) {
        int count = to - from;
        if (count < FEWEST_FOR_COLUMNS) {
            for (int row = from; row < to; row++) {
                add(source, row);
            }
            return;
        }
        reserve(size + count);
        System.arraycopy(source.sensor, from, sensor, size, count);
        System.arraycopy(source.seq, from, seq, size, count);
        System.arraycopy(source.time, from, time, size, count);
        System.arraycopy(source.latE7, from, latE7, size, count);
        System.arraycopy(source.lonE7, from, lonE7, size, count);
        System.arraycopy(source.errM, from, errM, size, count);
        System.arraycopy(source.errMinorM, from, errMinorM, size, count);
        System.arraycopy(source.errAxisDeg, from, errAxisDeg, size, count);
        System.arraycopy(source.altM, from, altM, size, count);
        System.arraycopy(source.errAltM, from, errAltM, size, count);
        System.arraycopy(source.speedMps, from, speedMps, size, count);
        System.arraycopy(source.courseDeg, from, courseDeg, size, count);
        System.arraycopy(source.scan, from, scan, size, count);
        System.arraycopy(source.kind, from, kind, size, count);
        System.arraycopy(source.condition, from, condition, size, count);
        System.arraycopy(source.outline, from, outline, size, count);
        System.arraycopy(source.signalAgeMs, from, signalAgeMs, size, count);
        System.arraycopy(source.identity, from, identity, size, count);
        System.arraycopy(source.identityText, from, identityText, size, count);
        size += count;
    }

    /** A copy of these rows, made column by column. */
    public Observations pick(int[] rows) {
        var picked = new Observations(rows.length);
        picked.size = rows.length;
        pick(seq, rows, picked.seq);
        pick(time, rows, picked.time);
        pick(scan, rows, picked.scan);
        pick(identity, rows, picked.identity);
        pick(latE7, rows, picked.latE7);
        pick(lonE7, rows, picked.lonE7);
        pick(outline, rows, picked.outline);
        pick(signalAgeMs, rows, picked.signalAgeMs);
        pick(errM, rows, picked.errM);
        pick(errMinorM, rows, picked.errMinorM);
        pick(errAxisDeg, rows, picked.errAxisDeg);
        pick(altM, rows, picked.altM);
        pick(errAltM, rows, picked.errAltM);
        pick(speedMps, rows, picked.speedMps);
        pick(courseDeg, rows, picked.courseDeg);
        for (int i = 0; i < rows.length; i++) {
            picked.sensor[i] = sensor[rows[i]];
            picked.kind[i] = kind[rows[i]];
            picked.condition[i] = condition[rows[i]];
            if (identityText[rows[i]] != null) {
                picked.identityText[i] = identityText[rows[i]];
            }
        }
        return picked;
    }

    private static void pick(long[] column, int[] rows, long[] into) {
        for (int i = 0; i < rows.length; i++) {
            into[i] = column[rows[i]];
        }
    }

    private static void pick(int[] column, int[] rows, int[] into) {
        for (int i = 0; i < rows.length; i++) {
            into[i] = column[rows[i]];
        }
    }

    private static void pick(float[] column, int[] rows, float[] into) {
        for (int i = 0; i < rows.length; i++) {
            into[i] = column[rows[i]];
        }
    }

    /** It is put into {@linkplain TypedIdentity#inOneForm its one form}. */
    public void setIdentity(int row, String text) {
        long key = Identity.keyOf(text);
        String form = null;
        if (Identity.needsText(key)) {
            form = TypedIdentity.inOneForm(text);
            key = form.equals(text) ? key : Identity.keyOf(form);
        }
        identity[row] = key;
        identityText[row] = Identity.needsText(key) ? form : null;
    }

    public boolean hasSignalAge(int row) {
        return signalAgeMs[row] != NO_SIGNAL_AGE;
    }

    /** When the row's distress call, or its cancellation, was made. */
    public long signalTime(int row) {
        return time[row] - Math.max(0, signalAgeMs[row]);
    }

    public void setSignalTime(int row, long timeMs) {
        signalAgeMs[row] = Math.clamp(time[row] - timeMs, 0, MOST_SIGNAL_AGE_MS);
    }

    /** Sets the number of rows. The caller fills every column of any rows that this adds. */
    public void resize(int rows) {
        reserve(rows);
        size = rows;
    }

    public void clear() {
        size = 0;
    }

    private int nextRow() {
        reserve(size + 1);
        return size++;
    }

    public void reserve(int rows) {
        if (rows > seq.length) {
            grow(Math.max(rows, seq.length * 2));
        }
    }

    private void grow(int capacity) {
        sensor = Arrays.copyOf(sensor, capacity);
        seq = Arrays.copyOf(seq, capacity);
        time = Arrays.copyOf(time, capacity);
        latE7 = Arrays.copyOf(latE7, capacity);
        lonE7 = Arrays.copyOf(lonE7, capacity);
        errM = Arrays.copyOf(errM, capacity);
        errMinorM = Arrays.copyOf(errMinorM, capacity);
        errAxisDeg = Arrays.copyOf(errAxisDeg, capacity);
        altM = Arrays.copyOf(altM, capacity);
        errAltM = Arrays.copyOf(errAltM, capacity);
        speedMps = Arrays.copyOf(speedMps, capacity);
        courseDeg = Arrays.copyOf(courseDeg, capacity);
        scan = Arrays.copyOf(scan, capacity);
        kind = Arrays.copyOf(kind, capacity);
        condition = Arrays.copyOf(condition, capacity);
        outline = Arrays.copyOf(outline, capacity);
        signalAgeMs = Arrays.copyOf(signalAgeMs, capacity);
        identity = Arrays.copyOf(identity, capacity);
        identityText = Arrays.copyOf(identityText, capacity);
    }
}
