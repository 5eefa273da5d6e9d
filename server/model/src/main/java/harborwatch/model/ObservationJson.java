package harborwatch.model;

import java.io.OutputStream;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToLongFunction;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.SerializableString;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.core.util.Named;

/** One observation as one line of JSON. {@link ObservationLines} reads many. */
public final class ObservationJson {
    private enum Field {
        SENSOR,
        SEQ,
        TIME,
        LAT,
        LON,
        ERR_M,
        ERR_MINOR_M,
        ERR_AXIS_DEG,
        ALT_M,
        ERR_ALT_M,
        SPEED_MPS,
        COURSE_DEG,
        SCAN,
        KIND,
        IDENTITY,
        HEADING_DEG,
        NAV_STATUS,
        EMERGENCY;

        final String label = name().toLowerCase(Locale.ROOT);

        @SuppressWarnings("ImmutableEnumChecker") // It only caches its own encoding.
        final SerializableString key = new SerializedString(label);
    }

    private static final Field[] FIELDS = Field.values();
    private static final Kind[] KINDS = Kind.values();
    private static final NavStatus[] NAV_STATUSES = NavStatus.values();
    private static final Emergency[] EMERGENCIES = Emergency.values();
    /** One bit for each field up to {@link Field#LON}. */
    private static final int REQUIRED = (2 << Field.LON.ordinal()) - 1;

    private static final int QUOTED_LENGTH = 40;

    private static final JsonFactory JSON = JsonFactory.builder()
            // Each line has a parser of its own, and the default pool is shared between threads.
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            // Python writes NaN. It is read so that the refusal can name the field.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
            .rootValueSeparator("")
            .build();
    private static final PropertyNameMatcher NAMES = JSON.constructNameMatcher(
            Arrays.stream(FIELDS).map(field -> Named.fromString(field.label)).toList(), false);

    private ObservationJson() {}

    /**
     * Adds the observation in {@code bytes[from, to)} to a batch, under {@link ObservationRules}.
     *
     * @throws FormatException with a detail for the sender; the batch is then unchanged
     */
    public static void read(byte[] bytes, int from, int to, Observations into) {
        int row = into.add("", 0, 0, 0, 0);
        try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), bytes, from, to - from)) {
            readObject(in, into, row);
            ObservationRules.enforce(into, row);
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

    /** Writes each row as a line. Neither flushes nor closes the stream. */
    public static void write(Observations batch, OutputStream stream) {
        write(batch, _ -> TrackedObservations.NO_TRACK, stream);
    }

    /** The same, with {@code track} added to each that has one. */
    public static void write(TrackedObservations batch, OutputStream stream) {
        write(batch.rows(), batch::track, stream);
    }

    private static void write(Observations batch, IntToLongFunction tracks, OutputStream stream) {
        try (JsonGenerator out = JSON.createGenerator(ObjectWriteContext.empty(), stream)) {
            for (int row = 0; row < batch.size(); row++) {
                out.writeStartObject();
                writeFields(out, batch, row);
                if (tracks.applyAsLong(row) != TrackedObservations.NO_TRACK) {
                    out.writeStringProperty("track", TrackRows.idText(tracks.applyAsLong(row)));
                }
                out.writeEndObject();
                out.writeRaw('\n');
            }
        }
    }

    private static void readObject(JsonParser in, Observations into, int row) {
        JsonToken first = in.nextToken();
        if (first != JsonToken.START_OBJECT) {
            throw new FormatException(
                    first == JsonToken.START_ARRAY
                            ? "the line holds a JSON array; send JSON Lines, one object a line"
                            : "the line is not a JSON object");
        }
        int present = 0;
        for (int match = in.nextNameMatch(NAMES);
                match != PropertyNameMatcher.MATCH_END_OBJECT;
                match = in.nextNameMatch(NAMES)) {
            if (in.nextToken() == JsonToken.VALUE_NULL || match < 0) {
                in.skipChildren();
            } else {
                readField(in, FIELDS[match], into, row);
                present |= 1 << match;
            }
        }
        if (in.nextToken() != null) {
            throw new FormatException("more follows the object; send one object a line");
        }
        if ((present & REQUIRED) != REQUIRED) {
            throw new FormatException(FIELDS[Integer.numberOfTrailingZeros(~present)].label + " is missing");
        }
    }

    private static void readField(JsonParser in, Field field, Observations into, int row) {
        switch (field) {
            case SENSOR -> into.sensor[row] = sensor(text(in, field), into, row);
            case SEQ -> into.seq[row] = wholeNumber(in, field);
            case TIME -> into.time[row] = time(in);
            case LAT -> into.latE7[row] = degrees(number(in, field), ObservationRules.LAT);
            case LON -> into.lonE7[row] = degrees(number(in, field), ObservationRules.LON);
            case ERR_M -> into.errM[row] = (float) number(in, field);
            case ERR_MINOR_M -> into.errMinorM[row] = (float) number(in, field);
            case ERR_AXIS_DEG -> into.errAxisDeg[row] = (float) number(in, field);
            case ALT_M -> into.altM[row] = (float) number(in, field);
            case ERR_ALT_M -> into.errAltM[row] = (float) number(in, field);
            case SPEED_MPS -> into.speedMps[row] = (float) number(in, field);
            case COURSE_DEG -> into.courseDeg[row] = (float) number(in, field);
            case SCAN -> into.scan[row] = scan(in);
            case KIND -> into.kind[row] = choice(in, field, KINDS).code();
            case IDENTITY -> into.identityText[row] = text(in, field).isEmpty() ? null : in.getString();
            case HEADING_DEG -> into.condition[row] = Condition.withHeading(into.condition[row], heading(in));
            case NAV_STATUS ->
                into.condition[row] = Condition.with(into.condition[row], choice(in, field, NAV_STATUSES));
            case EMERGENCY -> into.condition[row] = Condition.with(into.condition[row], choice(in, field, EMERGENCIES));
        }
    }

    /** A run of one sensor shares one string, which later stages hash and compare once. */
    private static String sensor(String name, Observations batch, int row) {
        return row > 0 && batch.sensor[row - 1].equals(name) ? batch.sensor[row - 1] : name;
    }

    private static String text(JsonParser in, Field field) {
        if (!in.hasToken(JsonToken.VALUE_STRING)) {
            throw wrongValue(in, field, "a string");
        }
        return in.getString();
    }

    private static double number(JsonParser in, Field field) {
        if (!in.currentToken().isNumeric() || Double.isNaN(in.getDoubleValue())) {
            throw wrongValue(in, field, "a number");
        }
        return in.getDoubleValue();
    }

    private static long wholeNumber(JsonParser in, Field field) {
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return in.getLongValue();
        }
        // Some writers print every number with a fraction, as in 12.0. Doubles are exact below 2^53.
        double value = number(in, field);
        if (value != Math.rint(value) || Math.abs(value) >= 0x1p53) {
            throw wrongValue(in, field, "a whole number from 0 to 2^53");
        }
        return (long) value;
    }

    /** Checked here, where -1 is a value and not yet the mark of an absent one. */
    private static long scan(JsonParser in) {
        long scan = wholeNumber(in, Field.SCAN);
        ObservationRules.SCAN.check(scan);
        return scan;
    }

    private static int degrees(double value, ObservationRules.Range range) {
        range.check(value);
        return Degrees.toE7(value);
    }

    private static long time(JsonParser in) {
        if (in.currentToken().isNumeric()) {
            return Math.round(number(in, Field.TIME));
        }
        try {
            return Rfc3339.toMillis(in.getString().replace(' ', 'T'));
        } catch (DateTimeParseException | ArithmeticException e) {
            throw wrongValue(in, Field.TIME, "milliseconds since 1970, or RFC 3339 as in 2027-01-04T22:15:03.120Z");
        }
    }

    private static double heading(JsonParser in) {
        double heading = number(in, Field.HEADING_DEG);
        ObservationRules.HEADING.check(heading);
        return heading;
    }

    /** The first of the choices stands for an absent value, so a refusal does not offer it. */
    private static <E extends Enum<E>> E choice(JsonParser in, Field field, E[] choices) {
        String label = text(in, field);
        for (E choice : choices) {
            if (choice.name().equalsIgnoreCase(label)) {
                return choice;
            }
        }
        List<String> labels = Arrays.stream(choices)
                .skip(1)
                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                .toList();
        throw wrongValue(
                in, field, String.join(", ", labels.subList(0, labels.size() - 1)) + " or " + labels.getLast());
    }

    private static FormatException wrongValue(JsonParser in, Field field, String expected) {
        String text = in.getString();
        String shown = text.length() > QUOTED_LENGTH ? text.substring(0, QUOTED_LENGTH) + "..." : text;
        String found = switch (in.currentToken()) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "the string \"" + shown + "\"";
            default -> shown;
        };
        return new FormatException(field.label + " must be " + expected + ", not " + found);
    }

    private static void writeFields(JsonGenerator out, Observations batch, int row) {
        out.writeName(Field.SENSOR.key).writeString(batch.sensor[row]);
        out.writeName(Field.SEQ.key).writeNumber(batch.seq[row]);
        out.writeName(Field.TIME.key).writeNumber(batch.time[row]);
        out.writeName(Field.LAT.key).writeNumber(Degrees.fromE7(batch.latE7[row]));
        out.writeName(Field.LON.key).writeNumber(Degrees.fromE7(batch.lonE7[row]));
        writeIfPresent(out, Field.ERR_M, batch.errM[row]);
        writeIfPresent(out, Field.ERR_MINOR_M, batch.errMinorM[row]);
        writeIfPresent(out, Field.ERR_AXIS_DEG, batch.errAxisDeg[row]);
        writeIfPresent(out, Field.ALT_M, batch.altM[row]);
        writeIfPresent(out, Field.ERR_ALT_M, batch.errAltM[row]);
        writeIfPresent(out, Field.SPEED_MPS, batch.speedMps[row]);
        writeIfPresent(out, Field.COURSE_DEG, batch.courseDeg[row]);
        if (batch.scan[row] != Observations.NO_SCAN) {
            out.writeName(Field.SCAN.key).writeNumber(batch.scan[row]);
        }
        if (batch.kind[row] != Kind.UNKNOWN.code()) {
            out.writeName(Field.KIND.key).writeString(Kind.of(batch.kind[row]).label());
        }
        String identity = Identity.text(batch.identity[row], batch.identityText[row]);
        if (identity != null) {
            out.writeName(Field.IDENTITY.key).writeString(identity);
        }
        writeCondition(out, batch.condition[row]);
    }

    private static void writeCondition(JsonGenerator out, char condition) {
        if (Condition.headingDeg(condition) >= 0) {
            out.writeName(Field.HEADING_DEG.key).writeNumber(Condition.headingDeg(condition));
        }
        if (Condition.navStatus(condition) != NavStatus.UNKNOWN) {
            out.writeName(Field.NAV_STATUS.key)
                    .writeString(Condition.navStatus(condition).label());
        }
        if (Condition.emergency(condition) != Emergency.NONE) {
            out.writeName(Field.EMERGENCY.key)
                    .writeString(Condition.emergency(condition).label());
        }
    }

    private static void writeIfPresent(JsonGenerator out, Field field, float value) {
        if (!Float.isNaN(value)) {
            out.writeName(field.key).writeNumber(value);
        }
    }
}
