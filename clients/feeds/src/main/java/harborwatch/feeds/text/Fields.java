package harborwatch.feeds.text;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The fields of one delimited line, trimmed and unquoted, without copying. A field that is not there is empty. */
public final class Fields {
    private static final int MAX_FIELDS = 512;

    private final int[] starts = new int[MAX_FIELDS];
    private final int[] ends = new int[MAX_FIELDS];
    private byte[] bytes = new byte[0];
    private int count;

    /** Returns false if a quote is left open. */
    public boolean split(byte[] line, int from, int to, char separator) {
        bytes = line;
        count = 0;
        for (int at = from; at <= to && count < MAX_FIELDS; at++) {
            while (at < to && line[at] == ' ') {
                at++;
            }
            int start = at;
            int closingQuote = -1;
            if (at < to && line[at] == '"') {
                closingQuote = closingQuote(++start, to);
                at = closingQuote;
            }
            while (at < to && line[at] != separator) {
                at++;
            }
            add(start, closingQuote < 0 ? at : closingQuote);
            if (closingQuote == to) {
                return false;
            }
        }
        return true;
    }

    public int count() {
        return count;
    }

    public int start(int field) {
        return field >= 0 && field < count ? starts[field] : 0;
    }

    public int end(int field) {
        return field >= 0 && field < count ? ends[field] : 0;
    }

    public boolean isEmpty(int field) {
        return start(field) == end(field);
    }

    public boolean isBlankRow() {
        for (int field = 0; field < count; field++) {
            if (!isEmpty(field)) {
                return false;
            }
        }
        return true;
    }

    public String text(int field) {
        return isEmpty(field)
                ? ""
                : new String(bytes, start(field), end(field) - start(field), UTF_8).replace("\"\"", "\"");
    }

    /** NaN if the field is not a number. */
    public double number(int field) {
        return Ascii.decimal(bytes, start(field), end(field));
    }

    private int closingQuote(int from, int to) {
        int at = from;
        while (at < to && (bytes[at] != '"' || (at + 1 < to && bytes[at + 1] == '"'))) {
            at += bytes[at] == '"' ? 2 : 1;
        }
        return at;
    }

    private void add(int from, int to) {
        int start = from;
        int end = to;
        while (start < end && isBlank(bytes[start])) {
            start++;
        }
        while (start < end && isBlank(bytes[end - 1])) {
            end--;
        }
        starts[count] = start;
        ends[count++] = end;
    }

    private static boolean isBlank(byte character) {
        return character == ' ' || character == '\t';
    }
}
