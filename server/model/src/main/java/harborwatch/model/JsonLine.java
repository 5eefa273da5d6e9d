package harborwatch.model;

import org.jspecify.annotations.Nullable;

/** The values of one line's object, in their order. Each method throws {@link FormatException} at what it cannot read. */
sealed interface JsonLine permits AnyJsonLine, PlainJsonLine {
    /** Moves to the next field that has a value, which one of the other methods must then read. Null at the line's end. */
    @Nullable
    ObservationField next();

    String text();

    double number();

    long wholeNumber();

    boolean isNumber();

    /** The refusal of the value that was just read. */
    FormatException mustBe(String expected);
}
