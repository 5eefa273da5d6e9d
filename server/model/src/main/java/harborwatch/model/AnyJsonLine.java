package harborwatch.model;

import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;

/** Reads all that JSON allows, and tells the sender what is wrong with the rest. */
final class AnyJsonLine {
    private static final int QUOTED_LENGTH = 40;

    /** A busy gateway goes by the first of each that it finds. */
    private static final int ID = ObservationField.SENSOR.bit() | ObservationField.SEQ.bit();

    private static final PropertyNameMatcher NAMES = ObservationJson.JSON.constructNameMatcher(
            Arrays.stream(ObservationField.ALL)
                    .map(field -> Named.fromString(field.label))
                    .toList(),
            false);

    private AnyJsonLine() {}

    /** @throws FormatException with a detail for the sender */
    static void read(byte[] bytes, int from, int to, LineValues into, UnknownKeys unknown) {
        into.given = 0;
        try (JsonParser in = ObservationJson.JSON.createParser(ObjectReadContext.empty(), bytes, from, to - from)) {
            readObject(in, into, unknown);
        } catch (UnexpectedEndOfInputException e) {
            throw new FormatException("the line ends in the middle of its JSON; each observation must be on one line");
        } catch (JacksonException e) {
            throw new FormatException("not valid JSON: " + e.getOriginalMessage());
        }
    }

    private static void readObject(JsonParser in, LineValues into, UnknownKeys unknown) {
        JsonToken first = in.nextToken();
        if (first != JsonToken.START_OBJECT) {
            throw new FormatException(
                    first == JsonToken.START_ARRAY
                            ? "the line holds a JSON array; send JSON Lines, one object a line"
                            : "the line is not a JSON object");
        }
        for (int match = in.nextNameMatch(NAMES);
                match != PropertyNameMatcher.MATCH_END_OBJECT;
                match = in.nextNameMatch(NAMES)) {
            if (match == PropertyNameMatcher.MATCH_UNKNOWN_NAME) {
                unknown.add(in.currentName());
            }
            if (in.nextToken() == JsonToken.VALUE_NULL || match < 0) {
                in.skipChildren();
                continue;
            }
            ObservationField field = ObservationField.ALL[match];
            into.values[match] = readValue(in, field, into);
            if ((into.given & ID & field.bit()) != 0) {
                throw new FormatException(field.label + " is given twice");
            }
            into.given |= field.bit();
        }
        if (in.nextToken() != null) {
            throw new FormatException("more follows the object; send one object a line");
        }
    }

    private static long readValue(JsonParser in, ObservationField field, LineValues into) {
        return switch (field.form) {
            case NUMBER -> Double.doubleToRawLongBits(number(in, field));
            case WHOLE -> wholeNumber(in, field);
            case TIME -> in.currentToken().isNumeric() ? Math.round(number(in, field)) : text(in, field, into);
            case TEXT, CHOICE -> text(in, field, into);
        };
    }

    private static long text(JsonParser in, ObservationField field, LineValues into) {
        long value =
                in.hasToken(JsonToken.VALUE_STRING) ? field.valueOfText(in.getString()) : ObservationField.NO_VALUE;
        if (value == ObservationField.NO_VALUE) {
            throw mustBe(in, field, field.expected());
        }
        into.texts[field.ordinal()] = in.getString();
        return value;
    }

    private static double number(JsonParser in, ObservationField field) {
        if (!in.currentToken().isNumeric() || Double.isNaN(in.getDoubleValue())) {
            throw mustBe(in, field, "a number");
        }
        return in.getDoubleValue();
    }

    private static long wholeNumber(JsonParser in, ObservationField field) {
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return in.getLongValue();
        }
        // Some writers print every number with a fraction, as in 12.0. Doubles are exact below 2^53.
        double value = number(in, field);
        if (value != Math.rint(value) || Math.abs(value) >= 0x1p53) {
            throw mustBe(in, field, "a whole number from 0 to 2^53");
        }
        return (long) value;
    }

    private static FormatException mustBe(JsonParser in, ObservationField field, String expected) {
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
}
