package harborwatch.feeds.ais;

import harborwatch.feeds.text.Fields;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The columns beside a latitude or a longitude that complete it: minutes, seconds and a hemisphere. */
final class CsvAngle {
    private static final String MINUTES = "(m|mm|mins?|minutes?|decimalminutes)";
    private static final String SECONDS = "(s|ss|secs?|seconds?)";
    private static final String HEMISPHERE = "(h|hem|hemi|hemisphere|dir|direction|ref|sign|indicator|ns|ew)";
    private static final Pattern NEGATIVE_HEADING = Pattern.compile("(?i)[(\\[°º_ ](S|W|south|west)[)\\]]?$");
    private static final int NEAR = 3;

    private final int degrees;
    private final boolean isHeadedNegative;
    private final int minutes;
    private final int seconds;
    private final int hemisphere;
    private final int[] neighbours;
    private final List<String> sides;

    /**
     * @param heading that of the degrees
     * @param names the headings in lower case, without punctuation
     * @param isFree whether a field has no other meaning
     */
    CsvAngle(boolean isLatitude, int degrees, String heading, List<String> names, IntPredicate isFree) {
        this.degrees = degrees;
        isHeadedNegative = NEGATIVE_HEADING.matcher(heading).find();
        sides = isLatitude ? List.of("N", "NORTH", "S", "SOUTH") : List.of("E", "EAST", "W", "WEST");
        String stem = isLatitude ? ".*lat(itude)?" : ".*(lon|long|longitude|lng)";
        // Beside a maximum, "min" is a minimum.
        boolean isRange = find(names, isFree, stem + "max") >= 0;
        minutes = isRange ? -1 : part(names, isFree, stem, MINUTES, degrees + 1);
        seconds = minutes < 0 ? -1 : part(names, isFree, stem, SECONDS, minutes + 1);
        hemisphere =
                find(names, isFree, stem + HEMISPHERE + (isLatitude ? "|n(or)?s.*|northsouth" : "|e(or)?w.*|eastwest"));
        neighbours = IntStream.rangeClosed(Math.max(0, degrees - 1), Math.min(names.size() - 1, degrees + NEAR))
                .filter(isFree)
                .toArray();
    }

    /** NaN if the minutes or the seconds are not such. */
    double withMinutes(Fields row, double stated) {
        if (minutes < 0 || stated != Math.rint(stated)) {
            return stated;
        }
        double minute = row.number(minutes);
        double second = row.isEmpty(seconds) ? 0 : row.number(seconds);
        if (!(Math.abs(minute) < 60 && Math.abs(second) < 60)) {
            return Double.NaN;
        }
        double size = Math.abs(stated) + Math.abs(minute) / 60 + Math.abs(second) / 3600;
        return row.text(degrees).startsWith("-") || minute < 0 ? -size : size;
    }

    /** By a heading such as "Lon (W)", or a column that is headed as the hemisphere: 1, -1, or 0 if it says nothing. */
    int headedSign(Fields row) {
        return isHeadedNegative && hemisphere < 0 ? -1 : sign(row, hemisphere);
    }

    /** The same, by a neighbouring cell under any heading. */
    int nearbySign(Fields row) {
        for (int field : neighbours) {
            if (sign(row, field) != 0) {
                return sign(row, field);
            }
        }
        return 0;
    }

    private int sign(Fields row, int field) {
        if (row.isEmpty(field) || row.end(field) - row.start(field) > "NORTH".length()) {
            return 0;
        }
        int side = sides.indexOf(row.text(field).toUpperCase(Locale.ROOT));
        return side < 0 ? 0 : side < 2 ? 1 : -1;
    }

    private static int part(List<String> names, IntPredicate isFree, String stem, String unit, int next) {
        boolean follows =
                next < names.size() && isFree.test(next) && names.get(next).matches(unit + "\\d?");
        return follows ? next : find(names, isFree, stem + unit);
    }

    private static int find(List<String> names, IntPredicate isFree, String form) {
        Pattern heading = Pattern.compile(form);
        return IntStream.range(0, names.size())
                .filter(field ->
                        isFree.test(field) && heading.matcher(names.get(field)).matches())
                .findFirst()
                .orElse(-1);
    }
}
