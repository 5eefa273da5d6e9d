package harborwatch.model;

import static harborwatch.model.ObservationField.ALT_M;
import static harborwatch.model.ObservationField.BEARING_DEG;
import static harborwatch.model.ObservationField.COURSE_DEG;
import static harborwatch.model.ObservationField.EMERGENCY;
import static harborwatch.model.ObservationField.ERR_ALT_M;
import static harborwatch.model.ObservationField.ERR_AXIS_DEG;
import static harborwatch.model.ObservationField.ERR_DEG;
import static harborwatch.model.ObservationField.ERR_M;
import static harborwatch.model.ObservationField.ERR_MINOR_M;
import static harborwatch.model.ObservationField.HEADING_DEG;
import static harborwatch.model.ObservationField.IDENTITY;
import static harborwatch.model.ObservationField.KIND;
import static harborwatch.model.ObservationField.LAT;
import static harborwatch.model.ObservationField.LON;
import static harborwatch.model.ObservationField.NAV_STATUS;
import static harborwatch.model.ObservationField.SCAN;
import static harborwatch.model.ObservationField.SENSOR;
import static harborwatch.model.ObservationField.SEQ;
import static harborwatch.model.ObservationField.SIGNAL_AGE_MS;
import static harborwatch.model.ObservationField.SPEED_MPS;
import static harborwatch.model.ObservationField.TIME;
import static harborwatch.model.ObservationField.TO_BOW_M;
import static harborwatch.model.ObservationField.TO_PORT_M;
import static harborwatch.model.ObservationField.TO_STARBOARD_M;
import static harborwatch.model.ObservationField.TO_STERN_M;

import com.google.common.base.Strings;

/** Reads observations from their lines of JSON, one at a time. {@link ObservationLines} finds the lines in a stream. */
public final class ObservationReader {
    private static final Kind[] KINDS = Kind.values();
    private static final NavStatus[] NAV_STATUSES = NavStatus.values();
    private static final Emergency[] EMERGENCIES = Emergency.values();
    /** One bit for each field up to the last required one. */
    private static final int REQUIRED = 2 * LON.bit() - 1;

    /** The same for the fields after the identity, which most lines lack. */
    private static final int RARE = -2 * IDENTITY.bit();

    private final LineValues line = new LineValues();
    private final ObservationRules rules = new ObservationRules();
    private final UnknownKeys unknown;
    private final PlainJsonLine plain;
    private byte[] padded = {};

    /** For lines that this program has written. */
    public ObservationReader() {
        this(new UnknownKeys());
    }

    public ObservationReader(UnknownKeys unknown) {
        this.unknown = unknown;
        plain = new PlainJsonLine(line, unknown);
    }

    /**
     * Adds the observation in {@code bytes[from, to)} to a batch, under {@link ObservationRules}.
     *
     * @throws FormatException with a detail for the sender; the batch is then unchanged
     */
    public void read(byte[] bytes, int from, int to, Observations into) {
        if (!scanPlain(bytes, from, to)) {
            scanAny(bytes, from, to);
        }
        addScanned(into);
    }

    /** See {@link PlainJsonLine#read}. */
    int scanPlain(byte[] bytes, int from) {
        return plain.read(bytes, from);
    }

    boolean scanPlain(byte[] bytes, int from, int to) {
        int length = to - from;
        if (padded.length <= length + PlainJsonLine.PADDING) {
            padded = new byte[2 * (length + PlainJsonLine.PADDING)];
        }
        System.arraycopy(bytes, from, padded, 0, length);
        padded[length] = '\n';
        return plain.read(padded, 0) > length;
    }

    void scanAny(byte[] bytes, int from, int to) {
        AnyJsonLine.read(bytes, from, to, line, unknown);
    }

    /** The one that the last line named before it went wrong, or else empty. */
    String sensor() {
        return line.text(SENSOR);
    }

    /** As {@link #read}, for the line that has just been scanned. */
    void addScanned(Observations into) {
        if ((line.given & REQUIRED) != REQUIRED) {
            throw new FormatException(
                    ObservationField.ALL[Integer.numberOfTrailingZeros(~line.given)].label + " is missing");
        }
        int row = into.add(
                sensorAfter(into),
                line.whole(SEQ, 0),
                line.whole(TIME, 0),
                Degrees.toE7(number(LAT, ObservationRules.LAT)),
                Degrees.toE7(number(LON, ObservationRules.LON)));
        try {
            setOptional(into, row);
            rules.enforceNext(into, row);
        } catch (FormatException e) {
            into.resize(row);
            throw e;
        }
    }

    /** A run of one sensor shares one string, which later stages hash and compare once. */
    private String sensorAfter(Observations batch) {
        String name = sensor();
        return batch.size() > 0 && batch.sensor[batch.size() - 1].equals(name) ? batch.sensor[batch.size() - 1] : name;
    }

    private void setOptional(Observations into, int row) {
        into.errM[row] = (float) line.number(ERR_M);
        into.errMinorM[row] = (float) line.number(ERR_MINOR_M);
        into.errAxisDeg[row] = (float) line.number(ERR_AXIS_DEG);
        into.altM[row] = (float) line.number(ALT_M);
        into.errAltM[row] = (float) line.number(ERR_ALT_M);
        into.speedMps[row] = (float) line.number(SPEED_MPS);
        into.courseDeg[row] = (float) line.number(COURSE_DEG);
        into.kind[row] = KINDS[(int) line.whole(KIND, 0)].code();
        if (line.has(SCAN)) {
            into.scan[row] = whole(SCAN, ObservationRules.SCAN);
        }
        if (line.has(IDENTITY)) {
            into.identityText[row] = Strings.emptyToNull(line.text(IDENTITY));
        }
        if ((line.given & RARE) != 0) {
            setRare(into, row);
        }
    }

    private void setRare(Observations into, int row) {
        into.condition[row] = Condition.of(
                EMERGENCIES[(int) line.whole(EMERGENCY, 0)],
                NAV_STATUSES[(int) line.whole(NAV_STATUS, 0)],
                number(HEADING_DEG, ObservationRules.HEADING));
        into.outline[row] = Outline.of(metres(TO_BOW_M), metres(TO_STERN_M), metres(TO_PORT_M), metres(TO_STARBOARD_M));
        if (line.has(SIGNAL_AGE_MS)) {
            into.signalAgeMs[row] = (int) whole(SIGNAL_AGE_MS, ObservationRules.SIGNAL_AGE);
        }
        if (line.has(BEARING_DEG)) {
            UntrackedReport.setBearing(into, row, (float) line.number(BEARING_DEG), (float) line.number(ERR_DEG));
        }
    }

    private int metres(ObservationField side) {
        return line.has(side)
                ? (int) Math.round(number(side, new ObservationRules.Range(side.label, 0, Hull.MAX_METRES)))
                : 0;
    }

    /** Checked here, before it is rounded. */
    private double number(ObservationField field, ObservationRules.Range range) {
        double value = line.number(field);
        range.check(value);
        return value;
    }

    /** Checked here, where -1 is a value and not yet the mark of an absent one. */
    private long whole(ObservationField field, ObservationRules.Range range) {
        long value = line.whole(field, 0);
        range.check(value);
        return value;
    }
}
