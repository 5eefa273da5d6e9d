package harborwatch.model;

/**
 * A report that is saved and kept as any other, but does not say where an object is now, so no track follows it. Bits above its
 * {@link Kind} mark it, and its own values borrow columns that it has no other use for. So other reports pay nothing for it.
 */
public final class UntrackedReport {
    /** Its position is its sensor's. */
    public static final int BEARING = 64;

    /** A position that came by the door for late ones. Its time is that of its arrival. */
    public static final int LATE = 32;

    private static final int ANY = BEARING | LATE;

    private UntrackedReport() {}

    public static boolean is(Observations rows, int row) {
        return (rows.kind[row] & ANY) != 0;
    }

    public static boolean isBearing(Observations rows, int row) {
        return (rows.kind[row] & BEARING) != 0;
    }

    public static boolean isLate(Observations rows, int row) {
        return (rows.kind[row] & LATE) != 0;
    }

    public static boolean isAnyIn(Observations rows) {
        int marks = 0;
        for (int row = 0; row < rows.size(); row++) {
            marks |= rows.kind[row];
        }
        return (marks & ANY) != 0;
    }

    /** Of any report. */
    public static Kind kindOf(Observations rows, int row) {
        return Kind.of((byte) (rows.kind[row] & ~ANY));
    }

    /** {@code errDeg} may be NaN. */
    public static void setBearing(Observations rows, int row, float bearingDeg, float errDeg) {
        rows.kind[row] |= BEARING;
        rows.errAxisDeg[row] = bearingDeg;
        rows.errMinorM[row] = errDeg;
    }

    public static float bearingDeg(Observations rows, int row) {
        return rows.errAxisDeg[row];
    }

    public static float errDeg(Observations rows, int row) {
        return rows.errMinorM[row];
    }

    public static void setLate(Observations rows, int row, long arrivalMs) {
        rows.kind[row] |= LATE;
        rows.scan[row] = rows.time[row];
        rows.time[row] = arrivalMs;
    }

    /** Of any report. */
    public static long measuredMs(Observations rows, int row) {
        return isLate(rows, row) ? rows.scan[row] : rows.time[row];
    }
}
