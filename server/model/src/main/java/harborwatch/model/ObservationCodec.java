package harborwatch.model;

import java.util.Arrays;

/**
 * The binary form of a batch of observations, used by clients and between nodes. Reading checks the structure;
 * it does not check the values.
 */
public final class ObservationCodec {
    private static final int PLAIN = 1;
    private static final int WITH_CONDITIONS = 2;
    private static final int WITH_OUTLINES = 3;
    private static final int WITH_SIGNAL_AGES = 4;
    private static final int REQUIRED_BYTES_PER_ROW = 24;

    private ObservationCodec() {}

    public static void write(ByteWriter out, Observations batch) {
        int rows = batch.size();
        boolean ages = hasOtherThan(Observations.NO_SIGNAL_AGE, batch.signalAgeMs, rows);
        boolean outlines = ages || hasOtherThan(Outline.NONE, batch.outline, rows);
        boolean conditions = outlines || hasCondition(batch.condition, rows);
        out.putByte(ages ? WITH_SIGNAL_AGES : outlines ? WITH_OUTLINES : conditions ? WITH_CONDITIONS : PLAIN)
                .putVarint(rows);
        TextColumn.writeRuns(out, batch.sensor, rows);
        out.putLongs(batch.seq, rows).putLongs(batch.time, rows);
        out.putInts(batch.latE7, rows).putInts(batch.lonE7, rows);
        for (float[] column : floatColumns(batch)) {
            boolean present = hasValue(column, rows);
            out.putByte(present ? 1 : 0).putFloats(column, present ? rows : 0);
        }
        writeOptional(out, batch.scan, rows, Observations.NO_SCAN);
        out.putBytes(batch.kind, rows);
        writeOptional(out, batch.identity, rows, Identity.NONE);
        TextColumn.writeSparse(out, row -> batch.identityText[row], rows);
        out.putChars(batch.condition, conditions ? rows : 0).putInts(batch.outline, outlines ? rows : 0);
        out.putInts(batch.signalAgeMs, ages ? rows : 0);
    }

    public static Observations read(ByteReader in) {
        int version = in.getVersion("the batch of observations", WITH_SIGNAL_AGES);
        int rows = in.getCount();
        if (rows > in.remaining() / REQUIRED_BYTES_PER_ROW) {
            throw new FormatException("the data is too short for " + rows + " observations");
        }
        var batch = new Observations(rows);
        batch.resize(rows);
        TextColumn.readRuns(in, batch.sensor, rows);
        in.getLongs(batch.seq, rows);
        in.getLongs(batch.time, rows);
        in.getInts(batch.latE7, rows);
        in.getInts(batch.lonE7, rows);
        for (float[] column : floatColumns(batch)) {
            if (in.getByte() == 0) {
                Arrays.fill(column, Float.NaN);
            } else {
                in.getFloats(column, rows);
            }
        }
        readOptional(in, batch.scan, Observations.NO_SCAN);
        in.getBytes(batch.kind, rows);
        readOptional(in, batch.identity, Identity.NONE);
        TextColumn.readSparse(in, rows, (text, row) -> batch.identityText[row] = text);
        in.getChars(batch.condition, version == PLAIN ? 0 : rows);
        in.getInts(batch.outline, version >= WITH_OUTLINES ? rows : 0);
        if (version >= WITH_SIGNAL_AGES) {
            in.getInts(batch.signalAgeMs, rows);
        } else {
            Arrays.fill(batch.signalAgeMs, Observations.NO_SIGNAL_AGE);
        }
        return batch;
    }

    private static float[][] floatColumns(Observations batch) {
        return new float[][] {
            batch.errM, batch.errMinorM, batch.errAxisDeg, batch.altM, batch.errAltM, batch.speedMps, batch.courseDeg
        };
    }

    private static boolean hasValue(float[] column, int rows) {
        for (int row = 0; row < rows; row++) {
            if (!Float.isNaN(column[row])) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasCondition(char[] column, int rows) {
        int any = Condition.NONE;
        for (int row = 0; row < rows; row++) {
            any |= column[row];
        }
        return any != Condition.NONE;
    }

    private static boolean hasOtherThan(int absent, int[] column, int rows) {
        int any = 0;
        for (int row = 0; row < rows; row++) {
            any |= column[row] ^ absent;
        }
        return any != 0;
    }

    private static void writeOptional(ByteWriter out, long[] column, int rows, long absent) {
        int row = 0;
        while (row < rows && column[row] == absent) {
            row++;
        }
        boolean present = row < rows;
        out.putByte(present ? 1 : 0).putLongs(column, present ? rows : 0);
    }

    private static void readOptional(ByteReader in, long[] column, long absent) {
        if (in.getByte() == 0) {
            Arrays.fill(column, absent);
        } else {
            in.getLongs(column, column.length);
        }
    }
}
