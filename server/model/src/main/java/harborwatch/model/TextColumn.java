package harborwatch.model;

import java.util.Arrays;
import java.util.HashMap;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Encodings for columns of strings. */
final class TextColumn {
    private TextColumn() {}

    /** For a column in which few values repeat in runs: (run length, dictionary index, the text if it is new). */
    static void writeRuns(ByteWriter out, String[] column, int rows) {
        // Senders choose the names, and HashMap stays quick if they all have one hash code.
        var dictionary = new HashMap<String, Integer>();
        int row = 0;
        while (row < rows) {
            String value = column[row];
            int start = row;
            while (row < rows && value.equals(column[row])) {
                row++;
            }
            int known = dictionary.size();
            int index = dictionary.getOrDefault(value, known);
            out.putVarint(row - start).putVarint(index);
            if (index == known) {
                dictionary.put(value, index);
                out.putString(value);
            }
        }
    }

    interface Runs {
        void accept(String value, int from, int to);
    }

    static void readRuns(ByteReader in, String[] column, int rows) {
        readRuns(in, rows, (value, from, to) -> Arrays.fill(column, from, to, value));
    }

    static void readRuns(ByteReader in, int rows, Runs runs) {
        String[] dictionary = new String[16];
        int known = 0;
        int row = 0;
        while (row < rows) {
            int length = in.getVarintAsInt();
            int index = in.getVarintAsInt();
            if (length < 1 || length > rows - row || index < 0 || index > known) {
                throw new FormatException("a run of sensor names does not fit the batch, at row " + (row + 1));
            }
            if (index == known) {
                dictionary = known < dictionary.length ? dictionary : Arrays.copyOf(dictionary, known * 2);
                dictionary[known++] = in.getString();
            }
            runs.accept(dictionary[index], row, row + length);
            row += length;
        }
    }

    /** For a column that is mostly null: (row + 1, text) for each value, then 0. */
    static void writeSparse(ByteWriter out, IntFunction<@Nullable String> column, int rows) {
        for (int row = 0; row < rows; row++) {
            String value = column.apply(row);
            if (value != null) {
                out.putVarint(row + 1).putString(value);
            }
        }
        out.putVarint(0);
    }

    static void readSparse(ByteReader in, int rows, ObjIntConsumer<String> column) {
        for (int line = in.getVarintAsInt(); line != 0; line = in.getVarintAsInt()) {
            if (line < 0 || line > rows) {
                throw new FormatException("an identity names row " + line + " of " + rows);
            }
            column.accept(in.getString(), line - 1);
        }
    }
}
