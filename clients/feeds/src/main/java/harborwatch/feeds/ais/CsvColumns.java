package harborwatch.feeds.ais;

import harborwatch.feeds.text.Fields;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which field of an AIS export holds what, as its header row says. */
final class CsvColumns {
    /** Each with its usual headings, best first, in lower case and without punctuation or a unit in brackets. */
    enum Column {
        LAT("lat latitude latdeg latitudedeg latitudedegrees y"),
        LON("lon longitude long lng londeg longitudedeg longitudedegrees x"),
        MMSI("mmsi mmsinumber userid ssvid"),
        TIME("basedatetime timestamp timestamputc datetimeutc datetime msgtime tstamp positiontime dtposutc timeutc"
                + " time utc epoch unixtime ts t"),
        DATE("date dateutc day"),
        SPEED("sog speedoverground speed speedknots speedkn sogknots sogkn speedknotsx10"),
        COURSE("cog courseoverground course coursedeg cogdeg"),
        NAME("vesselname shipname name"),
        CALLSIGN("callsign"),
        HEADING("heading trueheading hdg"),
        STATUS("navigationalstatus navigationstatus navstatus navstat status"),
        SHIP_TYPE("vesseltype shiptype"),
        LENGTH("length"),
        BEAM("width beam"),
        STATION_TYPE("typeofmobile");

        private final String headings;

        Column(String headings) {
            this.headings = headings;
        }
    }

    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final Pattern UNIT = Pattern.compile("[(\\[][^(\\[]*+");
    private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9]");

    private final int[] fieldOf = new int[Column.values().length];
    private final List<String> headings;
    private final char separator;

    private CsvColumns(Fields header, char separator) {
        String[] texts = new String[header.count()];
        Arrays.setAll(texts, field -> header.text(field).toLowerCase(Locale.ROOT));
        this.headings = List.of(texts);
        this.separator = separator;
        List<String> plain = headings.stream()
                .map(text ->
                        PUNCTUATION.matcher(UNIT.matcher(text).replaceAll("")).replaceAll(""))
                .toList();
        for (Column column : Column.values()) {
            fieldOf[column.ordinal()] = Arrays.stream(column.headings.split(" "))
                    .mapToInt(plain::indexOf)
                    .filter(field -> field >= 0)
                    .findFirst()
                    .orElse(-1);
        }
    }

    /** Null unless the line names a latitude and a longitude. */
    static @Nullable CsvColumns ofHeader(Fields fields, byte[] bytes, int from, int to) {
        for (char separator : SEPARATORS) {
            fields.split(bytes, from, to, separator);
            if (fields.count() > 1) {
                var columns = new CsvColumns(fields, separator);
                if (columns.has(Column.LAT) && columns.has(Column.LON)) {
                    return columns;
                }
            }
        }
        return null;
    }

    char separator() {
        return separator;
    }

    List<String> headings() {
        return headings;
    }

    boolean has(Column column) {
        return field(column) >= 0;
    }

    /** -1 if the file has no such column. */
    int field(Column column) {
        return fieldOf[column.ordinal()];
    }

    /** True if a row with this many fields lacks some, and its last is one whose first digits could mislead. */
    boolean isCutInsideAValue(int fields) {
        return fields < headings.size()
                && Stream.of(Column.LAT, Column.LON, Column.MMSI, Column.TIME)
                        .anyMatch(column -> field(column) >= fields - 1);
    }

    /** What the speed column's values are multiplied by to give knots. */
    double knotsPerUnit() {
        String heading = has(Column.SPEED) ? headings.get(field(Column.SPEED)) : "";
        if (heading.contains("x10")) {
            return 0.1;
        }
        if (heading.contains("km")) {
            return 1 / 1.852;
        }
        return heading.contains("m/s") ? 3.6 / 1.852 : 1;
    }
}
