package harborwatch.feeds.ais;

import static harborwatch.feeds.ais.CsvUnit.DEGREES;
import static harborwatch.feeds.ais.CsvUnit.KNOTS;
import static harborwatch.feeds.ais.CsvUnit.METRES;
import static harborwatch.feeds.ais.CsvUnit.NONE;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import harborwatch.feeds.text.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which field of an AIS export holds what, as its header row says. */
final class CsvColumns {
    /** Each with its usual names, best first, in lower case and without punctuation. A unit may follow the name. */
    enum Column {
        LAT(DEGREES, "lat latitude y"),
        LON(DEGREES, "lon longitude long lng x"),
        MMSI(NONE, "mmsi mmsinumber userid ssvid"),
        ICAO(NONE, "icao24 icaoaddress icaohex hexident hexid modes icao hex"),
        SQUAWK(NONE, "squawk"),
        EMERGENCY(NONE, "emergency"),
        TIME(
                NONE,
                "lastposupdate timeposition basedatetime timestamp datetime msgtime tstamp positiontime dtpos time utc epoch unixtime ts t"),
        DATE(NONE, "date day"),
        SPEED(KNOTS, "sog speedoverground groundspeed speed spd velocity gs"),
        COURSE(DEGREES, "cog courseoverground course crs truetrack"),
        NAME(NONE, "vesselname shipname name"),
        CALLSIGN(NONE, "callsign"),
        IMO(NONE, "imo imonumber"),
        DRAUGHT(METRES, "draught draft"),
        DESTINATION(NONE, "destination"),
        HEADING(DEGREES, "heading trueheading hdg"),
        ALTITUDE(
                METRES,
                "altitude alt baroaltitude geoaltitude altbaro altgeom pressurealtitude barometricaltitude geometricaltitude"),
        STATUS(NONE, "navigationalstatus navigationstatus navstatus navstat"),
        SHIP_TYPE(NONE, "vesseltype shiptype"),
        LENGTH(METRES, "length loa"),
        BEAM(METRES, "width beam breadth"),
        TO_BOW(METRES, "tobow dimbow dimensiontobow dima sizea a"),
        TO_STERN(METRES, "tostern dimstern dimensiontostern dimb sizeb b"),
        TO_PORT(METRES, "toport dimport dimensiontoport dimc sizec c"),
        TO_STARBOARD(METRES, "tostarboard dimstarboard dimensiontostarboard dimd sized d"),
        STATION_TYPE(NONE, "typeofmobile"),
        MESSAGE_TYPE(NONE, "messagetype msgtype"),
        TEXT(NONE, "safetytext messagetext text");

        private final CsvUnit unit;
        private final String names;

        Column(CsvUnit unit, String names) {
            this.unit = unit;
            this.names = names;
        }
    }

    /** Those whose absence changes the picture, so that a heading which is only like theirs is worth a word. */
    private static final ImmutableSet<Column> MISSED = ImmutableSet.of(
            Column.MMSI,
            Column.ICAO,
            Column.SQUAWK,
            Column.EMERGENCY,
            Column.STATUS,
            Column.SPEED,
            Column.COURSE,
            Column.HEADING,
            Column.ALTITUDE);

    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final Pattern BRACKETS = Pattern.compile("[(\\[（［].*");
    private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9]");
    private static final Pattern OWNER =
            Pattern.compile("^(ais|adsb|vessel|ship|aircraft|target|gps|gnss|position|properties|reported)");
    private static final Pattern TIME_UNIT =
            Pattern.compile("(iso|iso8601|unix|epoch)?(s|sec|seconds|ms|millis|us|ns)?(utc|gmt|z|local)?");

    /** Words that say whose a code is, or that it is one, as in "Aircraft Mode S address (hex)". They change no meaning. */
    private static final String WHOSE =
            "(ais|adsb|vessel|ships?|aircraft|target|source|src|sender|transponder|24bit|n|no|nume?ro)*";

    private static final String CODE =
            "(code|id|ident|identifier|identity|no|nr|num|number|nummer|addr|address|hex|24|bit)*";
    private static final ImmutableMap<Column, String> CODES = ImmutableMap.of(
            Column.MMSI, "mmsi|maritimemobileservice",
            Column.ICAO, "icao|modes|hex|(aircraft|transponder|adsb|24bit)addr(ess)?",
            Column.SQUAWK, "squawk|sqw?k|ssr|mode3?a|(transponder|xpdr|beacon)code",
            Column.EMERGENCY, "emergency(status|state|type)?",
            Column.STATUS, "nav(igation|igational)?(status|state?)(text|name|description)?");

    /** A radar's target and a GPS have a status too, whose 14 is no distress. */
    private static final String SHIPS_STATUS =
            "(ais|vessel|ships?|properties|reported)*status(text|name|description)?" + CODE;

    private static final Pattern LIKE_AN_IDENTITY =
            Pattern.compile("(?i)(mmsi:|icao:).+|[2-79]\\d{8}(\\.0)?|(0x|~)?(?=.*[a-f])(?=.*\\d)\\p{XDigit}{6}");

    private final int[] fieldOf = new int[Column.values().length];
    private final double[] factorOf = new double[Column.values().length];
    private final List<String> headings;
    private final char separator;
    private final Supplier<CsvAngle> latitude = Suppliers.memoize(() -> angle(Column.LAT));
    private final Supplier<CsvAngle> longitude = Suppliers.memoize(() -> angle(Column.LON));

    private CsvColumns(Fields header, char separator) {
        this.headings =
                IntStream.range(0, header.count()).mapToObj(header::text).toList();
        this.separator = separator;
        List<String> names = headings.stream()
                .map(text -> plain(BRACKETS.matcher(text).replaceAll("")))
                .toList();
        Arrays.fill(fieldOf, -1);
        for (Column column : Column.values()) {
            find(column, names);
            if (!has(column)) {
                find(
                        column,
                        names.stream()
                                .map(name -> OWNER.matcher(name).replaceAll(""))
                                .toList());
            }
            // Most lines that are tried are no header.
            if (!has(Column.LAT)) {
                return;
            }
        }
        CODES.forEach((column, form) -> {
            if (!has(column)) {
                fieldOf[column.ordinal()] = freeField(WHOSE + "(" + form + ")" + CODE);
                factorOf[column.ordinal()] = 1;
            }
        });
        if (!has(Column.STATUS)) {
            fieldOf[Column.STATUS.ordinal()] = freeField(SHIPS_STATUS);
        }
        // In a table of ships, that would be a track's number.
        if (isOfAircraft() && !has(Column.COURSE)) {
            fieldOf[Column.COURSE.ordinal()] = freeField("(ground)?track(angle)?(deg|degrees)?(true)?");
            factorOf[Column.COURSE.ordinal()] = 1;
        }
    }

    /** Takes the best heading whose unit is known, or else one with brackets that are not understood. */
    private void find(Column column, List<String> names) {
        List<String> usual = List.of(column.names.split(" "));
        for (String name : usual) {
            for (int field = 0; field < names.size(); field++) {
                if (!names.get(field).startsWith(name)) {
                    continue;
                }
                String suffix = names.get(field).substring(name.length());
                boolean fits = (column == Column.TIME || column == Column.DATE)
                        ? suffix.isEmpty()
                                || (name.length() > 2
                                        && TIME_UNIT.matcher(suffix).matches())
                        : suffix.isEmpty() || (name.length() > 1 && !Double.isNaN(column.unit.factor(suffix)));
                if (fits) {
                    Matcher brackets = BRACKETS.matcher(headings.get(field));
                    String remark = brackets.find() ? plain(brackets.group()) : "";
                    double factor = column.unit == NONE
                            ? 1
                            : column.unit.factor(usual.contains(remark) || !suffix.isEmpty() ? suffix : remark);
                    if (!has(column) || !Double.isNaN(factor)) {
                        fieldOf[column.ordinal()] = field;
                        factorOf[column.ordinal()] = factor;
                    }
                    if (!Double.isNaN(factor)) {
                        return;
                    }
                }
            }
        }
        // A position that is not in degrees shows itself by being off the Earth.
        if (column == Column.LAT || column == Column.LON) {
            factorOf[column.ordinal()] = 1;
        }
    }

    static String plain(String text) {
        return PUNCTUATION
                .matcher(text.toLowerCase(Locale.ROOT).replace('×', 'x').replace('*', 'x'))
                .replaceAll("");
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

    CsvAngle latitude() {
        return latitude.get();
    }

    CsvAngle longitude() {
        return longitude.get();
    }

    private CsvAngle angle(Column column) {
        return new CsvAngle(
                column == Column.LAT,
                field(column),
                heading(column),
                headings.stream().map(CsvColumns::plain).toList(),
                this::isFree);
    }

    private boolean isFree(int field) {
        return Arrays.stream(fieldOf).noneMatch(used -> used == field);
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

    /** What the column's values are multiplied by to give degrees, knots or metres; NaN if its unit is not known. */
    double factor(Column column) {
        return factorOf[column.ordinal()];
    }

    String heading(Column column) {
        return has(column) ? headings.get(field(column)) : "";
    }

    boolean isOfAircraft() {
        return has(Column.ICAO)
                || has(Column.SQUAWK)
                || plain(heading(Column.ALTITUDE)).contains("baro");
    }

    boolean hasOutline() {
        return has(Column.TO_BOW) && has(Column.TO_STERN) && has(Column.TO_PORT) && has(Column.TO_STARBOARD);
    }

    /** The first field with no other meaning whose heading, in lower case and without punctuation or brackets, has that form; or -1. */
    int freeField(String form) {
        return IntStream.range(0, headings.size())
                .filter(field -> isFree(field)
                        && plain(BRACKETS.matcher(headings.get(field)).replaceAll(""))
                                .matches(form))
                .findFirst()
                .orElse(-1);
    }

    /** In a table that has no column of identities, a field that seems to be one all the same; or -1. */
    int likelyIdentity(Fields row) {
        return has(Column.MMSI) || has(Column.ICAO)
                ? -1
                : IntStream.range(0, headings.size())
                        .filter(field -> isFree(field)
                                && LIKE_AN_IDENTITY
                                        .matcher(row.text(field).strip())
                                        .matches())
                        .findFirst()
                        .orElse(-1);
    }

    /** The headings that nothing is read from. */
    List<String> unread() {
        return IntStream.range(0, headings.size())
                .filter(this::isFree)
                .mapToObj(headings::get)
                .filter(heading -> !heading.isBlank())
                .toList();
    }

    /** The headings that seem to be of a value that is wanted, but whose name or unit is not understood. */
    List<String> notUnderstood() {
        List<String> unread = new ArrayList<>();
        for (Column column : Column.values()) {
            if (has(column) && Double.isNaN(factor(column))) {
                unread.add(heading(column));
            } else if (!has(column) && MISSED.contains(column)) {
                var like = Pattern.compile(column == Column.STATUS ? "status|navstat" : column.names.replace(' ', '|'));
                unread().stream()
                        .filter(heading -> like.matcher(plain(heading)).find())
                        .forEach(unread::add);
            }
        }
        return unread;
    }
}
