package harborwatch.model;

import com.google.common.base.Strings;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.UnexpectedEndOfInputException;

/** Reads observations from their lines of JSON, one at a time. {@link ObservationLines} finds the lines in a stream. */
public final class ObservationReader {
    static final String TIME_FORMS = "milliseconds since 1970, or RFC 3339 as in 2027-01-04T22:15:03.120Z";

    private static final Kind[] KINDS = Kind.values();
    private static final NavStatus[] NAV_STATUSES = NavStatus.values();
    private static final Emergency[] EMERGENCIES = Emergency.values();
    /** One bit for each field up to the last required one. */
    private static final int REQUIRED = (2 << ObservationField.LON.ordinal()) - 1;

    /** A busy gateway goes by the first of each that it finds. */
    private static final int ID = 1 << ObservationField.SENSOR.ordinal() | 1 << ObservationField.SEQ.ordinal();

    /** A line that is not plain is seldom alone, and finding that out takes time. */
    private static final int LINES_UNTIL_NEXT_TRY = 16;

    private final PlainJsonLine plain = new PlainJsonLine();
    private final ObservationRules rules = new ObservationRules();
    private final UnknownKeys unknown;
    private int untilNextTry;
    private Kind lastKind = Kind.UNKNOWN;
    private String lastKindLabel = lastKind.name();

    /** For lines that this program has written. */
    public ObservationReader() {
        this(new UnknownKeys());
    }

    public ObservationReader(UnknownKeys unknown) {
        this.unknown = unknown;
    }

    /**
     * Adds the observation in {@code bytes[from, to)} to a batch, under {@link ObservationRules}.
     *
     * @throws FormatException with a detail for the sender; the batch is then unchanged
     */
    public void read(byte[] bytes, int from, int to, Observations into) {
        if (untilNextTry > 0) {
            untilNextTry--;
        } else if (readPlain(bytes, from, to, into)) {
            return;
        } else {
            untilNextTry = LINES_UNTIL_NEXT_TRY;
        }
        readAny(bytes, from, to, into);
    }

    /** False, with the batch unchanged, unless the line is both plain and valid. */
    boolean readPlain(byte[] bytes, int from, int to, Observations into) {
        if (!plain.start(bytes, from, to)) {
            return false;
        }
        int row = into.add("", 0, 0, 0, 0);
        try {
            readObject(plain, into, row);
            return true;
        } catch (FormatException e) {
            into.resize(row);
            return false;
        }
    }

    void readAny(byte[] bytes, int from, int to, Observations into) {
        int row = into.add("", 0, 0, 0, 0);
        try (JsonParser in = ObservationJson.JSON.createParser(ObjectReadContext.empty(), bytes, from, to - from)) {
            readObject(new AnyJsonLine(in, unknown), into, row);
        } catch (FormatException e) {
            into.resize(row);
            throw e;
        } catch (JacksonException e) {
            into.resize(row);
            throw new FormatException(
                    e instanceof UnexpectedEndOfInputException
                            ? "the line ends in the middle of its JSON; each observation must be on one line"
                            : "not valid JSON: " + e.getOriginalMessage());
        }
    }

    private void readObject(JsonLine in, Observations into, int row) {
        int present = 0;
        float bearingDeg = Float.NaN;
        float errDeg = Float.NaN;
        for (ObservationField field = in.next(); field != null; field = in.next()) {
            switch (field) {
                case SENSOR -> into.sensor[row] = sensor(in.text(), into, row);
                case SEQ -> into.seq[row] = in.wholeNumber();
                case TIME -> into.time[row] = time(in);
                case LAT -> into.latE7[row] = Degrees.toE7(within(ObservationRules.LAT, in.number()));
                case LON -> into.lonE7[row] = Degrees.toE7(within(ObservationRules.LON, in.number()));
                case ERR_M -> into.errM[row] = (float) in.number();
                case ERR_MINOR_M -> into.errMinorM[row] = (float) in.number();
                case ERR_AXIS_DEG -> into.errAxisDeg[row] = (float) in.number();
                case ALT_M -> into.altM[row] = (float) in.number();
                case ERR_ALT_M -> into.errAltM[row] = (float) in.number();
                case SPEED_MPS -> into.speedMps[row] = (float) in.number();
                case COURSE_DEG -> into.courseDeg[row] = (float) in.number();
                case SCAN -> into.scan[row] = scan(in);
                case KIND -> into.kind[row] = kind(in).code();
                case IDENTITY -> into.identityText[row] = Strings.emptyToNull(in.text());
                case HEADING_DEG ->
                    into.condition[row] =
                            Condition.withHeading(into.condition[row], within(ObservationRules.HEADING, in.number()));
                case NAV_STATUS ->
                    into.condition[row] = Condition.with(into.condition[row], choice(in, in.text(), NAV_STATUSES));
                case EMERGENCY ->
                    into.condition[row] = Condition.with(into.condition[row], choice(in, in.text(), EMERGENCIES));
                case TO_BOW_M, TO_STERN_M, TO_PORT_M, TO_STARBOARD_M ->
                    into.outline[row] = withDistance(into.outline[row], field, in.number());
                case SIGNAL_AGE_MS -> into.signalAgeMs[row] = signalAgeMs(in);
                case BEARING_DEG -> bearingDeg = (float) in.number();
                case ERR_DEG -> errDeg = (float) in.number();
            }
            if ((present & ID & 1 << field.ordinal()) != 0) {
                throw new FormatException(field.label + " is given twice");
            }
            present |= 1 << field.ordinal();
        }
        if ((present & REQUIRED) != REQUIRED) {
            throw new FormatException(
                    ObservationField.ALL[Integer.numberOfTrailingZeros(~present)].label + " is missing");
        }
        if (!Float.isNaN(bearingDeg)) {
            UntrackedReport.setBearing(into, row, bearingDeg, errDeg);
        }
        rules.enforceNext(into, row);
    }

    /** A run of one sensor shares one string, which later stages hash and compare once. */
    private static String sensor(String name, Observations batch, int row) {
        return row > 0 && batch.sensor[row - 1].equals(name) ? batch.sensor[row - 1] : name;
    }

    private static int signalAgeMs(JsonLine in) {
        long ageMs = in.wholeNumber();
        ObservationRules.SIGNAL_AGE.check(ageMs);
        return (int) ageMs;
    }

    private static int withDistance(int outline, ObservationField side, double metres) {
        new ObservationRules.Range(side.label, 0, Hull.MAX_METRES).check(metres);
        int whole = (int) Math.round(metres);
        return Outline.of(
                side == ObservationField.TO_BOW_M ? whole : Outline.toBowM(outline),
                side == ObservationField.TO_STERN_M ? whole : Outline.toSternM(outline),
                side == ObservationField.TO_PORT_M ? whole : Outline.toPortM(outline),
                side == ObservationField.TO_STARBOARD_M ? whole : Outline.toStarboardM(outline));
    }

    /** Checked here, where -1 is a value and not yet the mark of an absent one. */
    private static long scan(JsonLine in) {
        long scan = in.wholeNumber();
        ObservationRules.SCAN.check(scan);
        return scan;
    }

    private static double within(ObservationRules.Range range, double value) {
        range.check(value);
        return value;
    }

    private static long time(JsonLine in) {
        if (in.isNumber()) {
            return Math.round(in.number());
        }
        try {
            return Rfc3339.toMillis(in.text().replace(' ', 'T'));
        } catch (DateTimeParseException | ArithmeticException e) {
            throw in.mustBe(TIME_FORMS);
        }
    }

    private Kind kind(JsonLine in) {
        String label = in.text();
        if (!label.equals(lastKindLabel)) {
            lastKind = choice(in, label, KINDS);
            lastKindLabel = label;
        }
        return lastKind;
    }

    private static <E extends Enum<E>> E choice(JsonLine in, String label, E[] choices) {
        for (E choice : choices) {
            if (choice.name().equalsIgnoreCase(label)) {
                return choice;
            }
        }
        throw in.mustBe(oneOf(choices));
    }

    /** The first of the choices stands for an absent value, so a refusal does not offer it. */
    private static String oneOf(Enum<?>[] choices) {
        List<String> labels = Arrays.stream(choices)
                .skip(1)
                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                .toList();
        return String.join(", ", labels.subList(0, labels.size() - 1)) + " or " + labels.getLast();
    }
}
