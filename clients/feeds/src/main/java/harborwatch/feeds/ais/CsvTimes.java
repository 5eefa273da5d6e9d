package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Fields;
import harborwatch.feeds.text.Timestamps;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A row's time: from the time column, from the date column, or from the two together. */
final class CsvTimes {
    /** HHMMSS, from which a spreadsheet takes the leading zeros. */
    private static final Pattern PACKED = Pattern.compile("(\\d{1,6})(\\.\\d+)?");

    private static final int LONGEST_PACKED = "235959.999999".length();
    /** A spreadsheet shows up to seven digits of a large number, which is minutes off or more. */
    private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d{0,6})?[Ee]\\+?\\d+");

    private final Decoding out;
    private final Timestamps timestamps;
    private boolean packsSeconds;

    CsvTimes(Decoding out, Timestamps timestamps) {
        this.out = out;
        this.timestamps = timestamps;
    }

    static boolean isRounded(CsvColumns header, Fields row) {
        int field = header.field(header.has(Column.TIME) ? Column.TIME : Column.DATE);
        return isShort(row, field) && ROUNDED.matcher(row.text(field)).matches();
    }

    /** For a row without a position. OpenSky's then has no time of a position either, or that of an earlier one. */
    long ofMessage(CsvColumns header, Fields row, byte[] bytes) {
        int field = header.freeField("lastcontact|time|timestamp");
        long timeMs = row.isEmpty(field) ? NO_TIME : parse(row.text(field));
        timeMs = timeMs == NO_TIME ? of(header, row, bytes) : timeMs;
        return timeMs == NO_TIME ? out.arrivalMs() : timeMs;
    }

    long of(CsvColumns header, Fields row, byte[] bytes) {
        int field = header.field(Column.TIME);
        int dateField = header.field(Column.DATE);

        Matcher packed = PACKED.matcher(isShort(row, field) ? row.text(field) : "");
        if (!packed.matches()) {
            long timeMs = timestamps.parse(bytes, row.start(field), row.end(field));
            return timeMs != NO_TIME || dateField < 0 ? timeMs : parse(row.text(dateField) + " " + row.text(field));
        }
        // Trials are read as UTC, so that they do not count in the order by which a repeated hour is told apart.
        long timeMs = timestamps.parseAsUtc(bytes, row.start(field), row.end(field));
        byte[] noon = (row.text(dateField) + " 12:00").getBytes(UTF_8);
        long noonMs = row.isEmpty(dateField) ? NO_TIME : timestamps.parseAsUtc(noon, 0, noon.length);
        if (noonMs == NO_TIME && timeMs != NO_TIME && packed.group(2) == null) {
            out.assume(
                    "whole numbers of five digits are taken as a spreadsheet's days; if they are HHMMSS, add a Date column");
        }
        // As a spreadsheet's day number, it must agree with the date.
        if (noonMs == NO_TIME || (timeMs != NO_TIME && Math.abs(timeMs - noonMs) <= Units.DAY)) {
            return timestamps.parse(bytes, row.start(field), row.end(field));
        }
        // Four digits could be HHMM.
        packsSeconds |= packed.group(1).length() > 4;
        String digits = "0".repeat(6 - packed.group(1).length()) + packed.group();
        return packsSeconds ? parse(row.text(dateField) + " " + digits.replaceFirst("(..)(..)", "$1:$2:")) : NO_TIME;
    }

    private static boolean isShort(Fields row, int field) {
        return row.end(field) - row.start(field) <= LONGEST_PACKED;
    }

    private long parse(String text) {
        byte[] bytes = text.strip().getBytes(UTF_8);
        return timestamps.parse(bytes, 0, bytes.length);
    }
}
