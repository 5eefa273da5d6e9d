package harborwatch.feeds.ais;

import harborwatch.feeds.text.Fields;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The columns beside a latitude or a longitude that complete it: minutes, seconds and a hemisphere. */
final class CsvAngle {
    private static final String MINUTES = "(dec|decimal)?(m|mm|mins?|minutes?)(dec|decimal)?";
    private static final String SECONDS = "(dec|decimal)?(s|ss|secs?|seconds?)(dec|decimal)?";
    private static final String HEMISPHERE = "(h|hem|hemi|hemisphere|dir|direction|ref|sign|indicator|ns|ew)";
    private static final int NEAR = 3;

    private final int degrees;
    private final CsvSign headed;
    private final int minutes;
    private final int seconds;
    private final int hemisphere;
    private final int[] neighbours;
    private final List<String> sides;
    /** The field after the last part, or -1 if that has another meaning. */
    private final int next;

    /**
     * @param heading that of the degrees
     * @param names the headings in lower case, without punctuation
     * @param isFree whether a field has no other meaning
     */
    CsvAngle(boolean isLatitude, int degrees, String heading, List<String> names, IntPredicate isFree) {
        this.degrees = degrees;
        headed = CsvSign.of(heading);
        String stem = isLatitude ? ".*lat(itude)?" : ".*(lon|long|longitude|lng)";
        // Beside a maximum, "min" is a minimum.
        boolean isRange = find(names, isFree, stem + "max") >= 0;
        minutes = isRange ? -1 : part(names, isFree, stem, MINUTES, degrees + 1);
        seconds = minutes < 0 ? -1 : part(names, isFree, stem, SECONDS, minutes + 1);
        hemisphere = find(
                names,
                isFree,
                stem + HEMISPHERE + (isLatitude ? "|n(or)?s.*|northsouth" : "|e(or)?w.*|eastwest|eo|oe|ow|wo"));
        // O is west in French and Spanish, and east in German and Dutch, so only the heading can tell.
        String pair = hemisphere < 0 ? "" : names.get(hemisphere);
        sides = isLatitude
                ? List.of("N", "NORTH", "S", "SOUTH")
                : List.of("E", pair.matches("ow|wo") ? "O" : "EAST", "W", pair.matches("eo|oe") ? "O" : "WEST");
        int after = (seconds >= 0 ? seconds : minutes >= 0 ? minutes : degrees) + 1;
        next = seconds < 0 && !isRange && after < names.size() && isFree.test(after) ? after : -1;
        neighbours = IntStream.rangeClosed(Math.max(0, degrees - 1), Math.min(names.size() - 1, degrees + NEAR))
                .filter(isFree)
                .toArray();
    }

    boolean reads(int field) {
        return field == minutes || field == seconds || field == hemisphere;
    }

    boolean isHeadingUnderstood() {
        return headed != CsvSign.NOT_UNDERSTOOD && (headed != CsvSign.REVERSED || hemisphere < 0);
    }

    /** NaN if the minutes or the seconds are not such. */
    double of(Fields row, double stated) {
        return headed == CsvSign.REVERSED && hemisphere < 0 ? -withMinutes(row, stated) : withMinutes(row, stated);
    }

    /** True if the last part is whole, and a number that could be its sixtieths follows under a heading that is not known. */
    boolean mayGoOn(Fields row) {
        if (next < 0) {
            return false;
        }
        double last = row.number(next - 1);
        return last == Math.rint(last) && row.number(next) >= 0 && row.number(next) < 60;
    }

    /** The field of a hemisphere that is not understood, or of a lone letter that may be one; or -1. */
    int doubtfulSide(Fields row, int signTaken) {
        if (hemisphere >= 0) {
            return row.isEmpty(hemisphere) || sign(row, hemisphere) != 0 ? -1 : hemisphere;
        }
        for (int field : neighbours) {
            boolean isO = sides.contains("E")
                    && row.end(field) - row.start(field) == 1
                    && row.text(field).equalsIgnoreCase("O");
            if (signTaken == 0 && (isO || sign(row, field) < 0)) {
                return field;
            }
        }
        return -1;
    }

    private double withMinutes(Fields row, double stated) {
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
        return isHeadedNegative() ? -1 : sign(row, hemisphere);
    }

    boolean isHeadedNegative() {
        return headed == CsvSign.NEGATIVE && hemisphere < 0;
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
