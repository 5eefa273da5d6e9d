package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Units;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The units that a heading may name, in lower case and without punctuation, as multiples of the unit that AIS uses. */
@SuppressWarnings("ImmutableEnumChecker") // The tables are never changed.
enum CsvUnit {
    NONE(Map.of()),
    DEGREES(Map.of(
            "deg degs degree degrees decimaldegrees decdeg dd decimal t true degt degtrue degreestrue truedeg wgs84"
                    + " degwgs84 wgs84deg n e degn dege north east degreesnorth degreeseast",
            1.0,
            "rad rads radian radians",
            180 / Math.PI,
            "cdeg centidegrees",
            0.01)),
    KNOTS(Map.of(
            "kn kns kt kts knt knts knot knots nmh nmph",
            1.0,
            "ms mps ms1 msec mpers meterspersecond metrespersecond meterpersecond meterssecond",
            1 / Units.KNOT,
            "cms cmps",
            0.01 / Units.KNOT,
            "kmh kph kmph kmhr kmh1 kmperh kmperhour kilometersperhour kilometresperhour",
            1000 / Units.NAUTICAL_MILE,
            "mph mih milesperhour",
            5280 * Units.FOOT / Units.NAUTICAL_MILE,
            "fps fts feetpersecond",
            Units.FOOT / Units.KNOT)),
    METRES(Map.of("m meter meters metre metres", 1.0, "ft feet foot", Units.FOOT, "dm", 0.1, "cm", 0.01, "km", 1000.0));

    /** Whole numbers of tenths and the like, as in "knots x10", "0.1 kn", "1/10 knot" and "deg E7". */
    private static final Pattern SCALED = Pattern.compile("(01|110|tenths(?:ofa?)?)?(.*?)(?:x1(0+)|1?e([1-7]))?");

    /** As in "ft MSL". A height above the ground is no altitude. */
    private static final Pattern DATUM = Pattern.compile("(?<=.)(?<!^a)(above)?(a?msl|asl|baro|hae|wgs84|gps)$");

    private final Map<String, Double> factors = new HashMap<>();

    CsvUnit(Map<String, Double> spellings) {
        factors.put("", 1.0);
        spellings.forEach(
                (names, factor) -> Arrays.stream(names.split(" ")).forEach(name -> factors.put(name, factor)));
    }

    /** What values in that unit are multiplied by; NaN if it is not known. */
    double factor(String text) {
        String unit = text.startsWith("in") ? text.substring(2) : text;
        Matcher parts = SCALED.matcher(this == METRES ? DATUM.matcher(unit).replaceFirst("") : unit);
        if (!parts.matches()) {
            return Double.NaN;
        }
        int digits = (parts.group(1) == null ? 0 : 1)
                + (parts.group(3) == null ? 0 : parts.group(3).length())
                + (parts.group(4) == null ? 0 : Integer.parseInt(parts.group(4)));
        return this == NONE && digits > 0
                ? Double.NaN
                : factors.getOrDefault(parts.group(2), Double.NaN) / Math.pow(10, digits);
    }
}
