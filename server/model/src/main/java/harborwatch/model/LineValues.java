package harborwatch.model;

import java.util.Arrays;

/** What one line of JSON says, by field. Each value has its field's form, but may yet be out of range. */
final class LineValues {
    /** By field. A number that need not be whole is held as its bits, and a choice as its ordinal. */
    final long[] values = new long[ObservationField.ALL.length];

    final String[] texts = new String[ObservationField.ALL.length];

    /** Has the {@link ObservationField#bit} of each field that is given. The others' values are stale. */
    int given;

    LineValues() {
        Arrays.fill(texts, "");
    }

    boolean has(ObservationField field) {
        return (given & field.bit()) != 0;
    }

    /** NaN if it is not given. */
    double number(ObservationField field) {
        return has(field) ? Double.longBitsToDouble(values[field.ordinal()]) : Double.NaN;
    }

    long whole(ObservationField field, long otherwise) {
        return has(field) ? values[field.ordinal()] : otherwise;
    }

    /** Empty if it is not given. */
    String text(ObservationField field) {
        return has(field) ? texts[field.ordinal()] : "";
    }
}
