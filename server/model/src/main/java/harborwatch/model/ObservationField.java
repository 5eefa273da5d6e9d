package harborwatch.model;

import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The keys of an observation's line of JSON. Those up to {@link #LON} are required. */
@SuppressWarnings("ImmutableEnumChecker") // Its key is a record of numbers, and its choices never change.
enum ObservationField {
    SENSOR(Form.TEXT),
    SEQ(Form.WHOLE),
    TIME(Form.TIME),
    LAT(Form.NUMBER),
    LON(Form.NUMBER),
    ERR_M(Form.NUMBER),
    ERR_MINOR_M(Form.NUMBER),
    ERR_AXIS_DEG(Form.NUMBER),
    ALT_M(Form.NUMBER),
    ERR_ALT_M(Form.NUMBER),
    SPEED_MPS(Form.NUMBER),
    COURSE_DEG(Form.NUMBER),
    SCAN(Form.WHOLE),
    KIND(Form.CHOICE, Kind.values()),
    IDENTITY(Form.TEXT),
    HEADING_DEG(Form.NUMBER),
    NAV_STATUS(Form.CHOICE, NavStatus.values()),
    EMERGENCY(Form.CHOICE, Emergency.values()),
    TO_BOW_M(Form.NUMBER),
    TO_STERN_M(Form.NUMBER),
    TO_PORT_M(Form.NUMBER),
    TO_STARBOARD_M(Form.NUMBER),
    SIGNAL_AGE_MS(Form.WHOLE),
    BEARING_DEG(Form.NUMBER),
    ERR_DEG(Form.NUMBER);

    enum Form {
        NUMBER,
        WHOLE,
        /** A number, or a text. */
        TIME,
        TEXT,
        CHOICE
    }

    static final ObservationField[] ALL = values();

    /** See {@link #valueOfText}. */
    static final long NO_VALUE = Long.MIN_VALUE;

    final String label = name().toLowerCase(Locale.ROOT);
    final Form form;

    /** With all that comes between the value before and its own. */
    final JsonBytes.Words key = JsonBytes.Words.of((ordinal() == 0 ? "{\"" : ",\"") + label + "\":");

    private final List<String> choices;

    ObservationField(Form form, Enum<?>... choices) {
        this.form = form;
        this.choices = Arrays.stream(choices)
                .map(choice -> choice.name().toLowerCase(Locale.ROOT))
                .toList();
    }

    int bit() {
        return 1 << ordinal();
    }

    /** What a text stands for in this field, or {@link #NO_VALUE} if the field does not take it. */
    long valueOfText(String text) {
        return switch (form) {
            case NUMBER, WHOLE -> NO_VALUE;
            case TEXT -> 0;
            case TIME -> timeOf(text);
            case CHOICE -> choiceOf(text);
        };
    }

    /** What it takes, in words for a refusal. The first choice stands for an absent value, and is not offered. */
    String expected() {
        return switch (form) {
            case NUMBER, WHOLE -> "a number";
            case TEXT -> "a string";
            case TIME -> "milliseconds since 1970, or RFC 3339 as in 2027-01-04T22:15:03.120Z";
            case CHOICE -> String.join(", ", choices.subList(1, choices.size() - 1)) + " or " + choices.getLast();
        };
    }

    private static long timeOf(String text) {
        try {
            return Rfc3339.toMillis(text.replace(' ', 'T'));
        } catch (DateTimeParseException | ArithmeticException e) {
            return NO_VALUE;
        }
    }

    private long choiceOf(String text) {
        for (int choice = 0; choice < choices.size(); choice++) {
            if (choices.get(choice).equalsIgnoreCase(text)) {
                return choice;
            }
        }
        return NO_VALUE;
    }
}
