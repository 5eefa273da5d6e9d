package harborwatch.feeds.ais;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.Fields;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A table's optional numbers, which a spreadsheet may have written with marks between their thousands. */
final class CsvNumbers {
    private static final Pattern GROUPED = Pattern.compile("-?[1-9]\\d{0,2}([.,'’\\h])\\d{3}(\\1\\d{3})*+([.,]\\d+)?");

    private CsvNumbers() {}

    /** In the column's unit, or NaN. A cell with a digit, such as "12 kn", was meant as a value, so the user is told. */
    static double of(CsvColumns header, Column column, Fields row, Decoding out) {
        int field = header.field(column);
        double value = row.number(field);
        if (row.isEmpty(field) || (!Double.isNaN(value) && row.end(field) - row.start(field) < "1,000".length())) {
            return value;
        }
        String cell = row.text(field);
        Matcher grouped = GROUPED.matcher(cell);
        if (grouped.matches() && (Double.isNaN(value) || isNoDecimalMark(grouped.group(1), header, row))) {
            byte[] plain = cell.replace(grouped.group(1), "").getBytes(UTF_8);
            value = Ascii.decimal(plain, 0, plain.length);
        } else if (grouped.matches() && column == Column.ALTITUDE && mayBeEither(grouped.group(1), header, row)) {
            // In other columns, a thousand is too much to be meant.
            out.assume("a height such as 12,500 is left out where the row's position does not show the decimal mark");
            return Double.NaN;
        }
        if (Double.isNaN(value) && cell.chars().anyMatch(Character::isDigit)) {
            out.assume("cells under " + AisCsvDecoder.shown(header.heading(column))
                    + " that are not plain numbers are left out; put any unit in the heading");
        }
        return value;
    }

    private static boolean mayBeEither(String mark, CsvColumns header, Fields row) {
        return !positionIn(header, row).contains(mark) && (mark.equals(",") || header.separator() != ',');
    }

    private static String positionIn(CsvColumns header, Fields row) {
        return row.text(header.field(Column.LAT)) + row.text(header.field(Column.LON));
    }

    /** The row's position shows which mark the table has for decimals. */
    private static boolean isNoDecimalMark(String mark, CsvColumns header, Fields row) {
        String position = positionIn(header, row);
        return !position.contains(mark) && position.contains(mark.equals(",") ? "." : ",");
    }
}
