package harborwatch.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;

/** Reads all that JSON allows, and tells the sender what is wrong with the rest. */
final class AnyJsonLine implements JsonLine {
    private static final int QUOTED_LENGTH = 40;

    private static final PropertyNameMatcher NAMES = ObservationJson.JSON.constructNameMatcher(
            Arrays.stream(ObservationField.ALL)
                    .map(field -> Named.fromString(field.label))
                    .toList(),
            false);

    private final JsonParser in;
    private final UnknownKeys unknown;
    private ObservationField field = ObservationField.SENSOR;

    AnyJsonLine(JsonParser in, UnknownKeys unknown) {
        this.unknown = unknown;
        this.in = in;
        JsonToken first = in.nextToken();
        if (first != JsonToken.START_OBJECT) {
            throw new FormatException(
                    first == JsonToken.START_ARRAY
                            ? "the line holds a JSON array; send JSON Lines, one object a line"
                            : "the line is not a JSON object");
        }
    }

    @Override
    public @Nullable ObservationField next() {
        for (int match = in.nextNameMatch(NAMES);
                match != PropertyNameMatcher.MATCH_END_OBJECT;
                match = in.nextNameMatch(NAMES)) {
            if (match == PropertyNameMatcher.MATCH_UNKNOWN_NAME) {
                unknown.add(in.currentName());
            }
            if (in.nextToken() != JsonToken.VALUE_NULL && match >= 0) {
                field = ObservationField.ALL[match];
                return field;
            }
            in.skipChildren();
        }
        if (in.nextToken() != null) {
            throw new FormatException("more follows the object; send one object a line");
        }
        return null;
    }

    @Override
    public String text() {
        if (!in.hasToken(JsonToken.VALUE_STRING)) {
            throw mustBe(field == ObservationField.TIME ? ObservationReader.TIME_FORMS : "a string");
        }
        return in.getString();
    }

    @Override
    public double number() {
        if (!isNumber() || Double.isNaN(in.getDoubleValue())) {
            throw mustBe("a number");
        }
        return in.getDoubleValue();
    }

    @Override
    public long wholeNumber() {
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return in.getLongValue();
        }
        // Some writers print every number with a fraction, as in 12.0. Doubles are exact below 2^53.
        double value = number();
        if (value != Math.rint(value) || Math.abs(value) >= 0x1p53) {
            throw mustBe("a whole number from 0 to 2^53");
        }
        return (long) value;
    }

    @Override
    public boolean isNumber() {
        return in.currentToken().isNumeric();
    }

    @Override
    public FormatException mustBe(String expected) {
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
