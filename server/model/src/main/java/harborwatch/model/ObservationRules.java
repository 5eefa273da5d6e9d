package harborwatch.model;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Which values an observation may hold, however it arrived. Nothing that fails these rules reaches a worker. */
public final class ObservationRules {
    /** The longest sensor name or identity, in UTF-16 units. */
    public static final int MAX_TEXT_LENGTH = 128;

    static final Range LAT = new Range("lat", -90, 90);
    static final Range LON = new Range("lon", -180, 180);
    static final Range HEADING = new Range("heading_deg", -360, 360);
    static final Range SCAN = new Range("scan", 0, 1L << 53);
    static final Range SIGNAL_AGE = new Range("signal_age_ms", 0, Observations.MOST_SIGNAL_AGE_MS);

    private static final Range SEQ = new Range("seq", 0, 1L << 53);
    // Up to the end of the year 9999.
    private static final Range TIME = new Range("time", 0, 253_402_300_799_999L);
    private static final Range ERR = new Range("err_m", 0, 1_000_000);
    private static final Range ERR_MINOR = new Range("err_minor_m", 0, 1_000_000);
    private static final Range ERR_AXIS = new Range("err_axis_deg", -360, 360);
    private static final Range BEARING = new Range("bearing_deg", -360, 360);
    private static final Range ERR_DEG = new Range("err_deg", 0, 90);
    private static final Range ALT = new Range("alt_m", -12_000, 1_000_000);
    private static final Range ERR_ALT = new Range("err_alt_m", 0, 1_000_000);
    private static final Range SPEED = new Range("speed_mps", 0, 10_000);
    private static final Range COURSE = new Range("course_deg", -360, 360);
    private static final long E7 = 10_000_000;
    private static final int KINDS = Kind.values().length;

    record Range(String field, long min, long max) {
        /** NaN, which stands for an absent value, passes. */
        void check(double value) {
            if (value < min || value > max) {
                throw outside(plain(Double.toString(value)));
            }
        }

        void check(float value) {
            if (value < min || value > max) {
                throw outside(plain(Float.toString(value)));
            }
        }

        void check(long value) {
            if (value < min || value > max) {
                throw outside(Long.toString(value));
            }
        }

        /** Without a division. */
        void checkE7(int value) {
            if (value < min * E7 || value > max * E7) {
                check(Degrees.fromE7(value));
            }
        }

        private FormatException outside(String value) {
            return new FormatException(field + " " + value + " is outside " + min + ".." + max);
        }

        private static String plain(String number) {
            return number.endsWith("Infinity") || number.contains("E")
                    ? number
                    : new BigDecimal(number).stripTrailingZeros().toPlainString();
        }
    }

    private @Nullable String validSensor;

    /**
     * Checks a row and puts it in its normal form: an error ellipse is whole or absent, and an identity's key
     * matches its text.
     *
     * @throws FormatException with a detail for the sender, if the row is invalid
     */
    public static void enforce(Observations batch, int row) {
        checkSensor(batch.sensor[row]);
        enforceValues(batch, row);
    }

    /** The same, for one row after another. A run of one sensor has its name checked once. */
    public void enforceNext(Observations batch, int row) {
        if (!batch.sensor[row].equals(validSensor)) {
            checkSensor(batch.sensor[row]);
            validSensor = batch.sensor[row];
        }
        enforceValues(batch, row);
    }

    private static void checkSensor(String name) {
        checkText("sensor", name);
        if (name.startsWith(Correction.SENSOR_PREFIX)) {
            throw new FormatException("sensor must not begin with " + Correction.SENSOR_PREFIX);
        }
    }

    private static void enforceValues(Observations batch, int row) {
        SEQ.check(batch.seq[row]);
        TIME.check(batch.time[row]);
        LAT.checkE7(batch.latE7[row]);
        LON.checkE7(batch.lonE7[row]);
        ERR.check(batch.errM[row]);
        if (UntrackedReport.isBearing(batch, row)) {
            checkBearing(batch, row);
        } else {
            enforceEllipse(batch, row);
        }
        ALT.check(batch.altM[row]);
        ERR_ALT.check(batch.errAltM[row]);
        SPEED.check(batch.speedMps[row]);
        COURSE.check(batch.courseDeg[row]);
        if (batch.scan[row] != Observations.NO_SCAN) {
            SCAN.check(batch.scan[row]);
        }
        if (batch.hasSignalAge(row)) {
            SIGNAL_AGE.check((long) batch.signalAgeMs[row]);
        }
        if (batch.kind[row] < 0 || (batch.kind[row] & ~UntrackedReport.BEARING) >= KINDS) {
            throw new FormatException("kind code " + batch.kind[row] + " is not known");
        }
        if (!Condition.isValid(batch.condition[row])) {
            throw new FormatException("condition code " + (int) batch.condition[row] + " is not known");
        }
        if (batch.outline[row] >>> Outline.BITS != 0) {
            throw new FormatException("outline code " + batch.outline[row] + " is not known");
        }
        enforceIdentity(batch, row, batch.identityText[row]);
    }

    private static void checkBearing(Observations batch, int row) {
        if (Float.isNaN(UntrackedReport.bearingDeg(batch, row))) {
            throw new FormatException("bearing_deg is missing");
        }
        BEARING.check(UntrackedReport.bearingDeg(batch, row));
        ERR_DEG.check(UntrackedReport.errDeg(batch, row));
        if (Condition.emergency(batch.condition[row]) != Emergency.NONE || Condition.cancels(batch.condition[row])) {
            throw new FormatException(
                    "a bearing does not place a call; send the call to /v1/calls, and the bearing without it");
        }
    }

    private static void enforceEllipse(Observations batch, int row) {
        ERR_MINOR.check(batch.errMinorM[row]);
        ERR_AXIS.check(batch.errAxisDeg[row]);
        if (Float.isNaN(batch.errM[row] + batch.errMinorM[row] + batch.errAxisDeg[row])) {
            batch.errMinorM[row] = Float.NaN;
            batch.errAxisDeg[row] = Float.NaN;
        }
    }

    private static void enforceIdentity(Observations batch, int row, @Nullable String text) {
        long packed = text == null ? Identity.NONE : Identity.packedKeyOf(text);
        if (packed != Identity.NONE) {
            batch.identity[row] = packed;
            batch.identityText[row] = null;
        } else if (text != null) {
            checkText("identity", text);
            batch.setIdentity(row, text);
        } else if (!Identity.isPacked(batch.identity[row])) {
            throw new FormatException("identity key " + batch.identity[row] + " is not an MMSI or an ICAO address");
        }
    }

    /** Throws {@link FormatException} unless {@code text} is fit to be a name. */
    public static void checkText(String field, String text) {
        if (text.isEmpty() || text.length() > MAX_TEXT_LENGTH) {
            throw new FormatException(
                    "%s has %d characters; it must have 1 to %d".formatted(field, text.length(), MAX_TEXT_LENGTH));
        }
        int index = 0;
        while (index < text.length()) {
            int point = text.codePointAt(index);
            if (point == ByteReader.NOT_UTF_8) {
                throw new FormatException(field + " is not UTF-8");
            }
            // Half a surrogate pair has no UTF-8 form, so two different names would be stored as one.
            if (Character.isISOControl(point)
                    || (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
                throw new FormatException(
                        "%s holds U+%04X, which is not a printable character".formatted(field, point));
            }
            index += Character.charCount(point);
        }
    }
}
