package harborwatch.feeds.ais;

import static harborwatch.feeds.ais.CsvUnit.DEGREES;
import static harborwatch.feeds.ais.CsvUnit.KNOTS;
import static harborwatch.feeds.ais.CsvUnit.METRES;
import static harborwatch.feeds.ais.CsvUnit.NONE;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import harborwatch.feeds.text.Fields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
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
        private final ImmutableList<String> usual;

        Column(CsvUnit unit, String names) {
            this.unit = unit;
            usual = ImmutableList.copyOf(names.split(" "));
        }

        private boolean fits(String name, String heading) {
            if (!heading.startsWith(name)) {
                return false;
            }
            String suffix = heading.substring(name.length());
            boolean isUnit = (this == TIME || this == DATE)
                    ? (name.length() > 2 && TIME_UNIT.matcher(suffix).matches())
                    : (name.length() > 1 && !Double.isNaN(unit.factor(suffix)));
            return suffix.isEmpty() || isUnit;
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

    /** A row has one time, and an emergency must sound whoever has it. */
    private static final ImmutableSet<Column> ALWAYS_READ =
            ImmutableSet.of(Column.TIME, Column.DATE, Column.SQUAWK, Column.EMERGENCY);

    /** Read only for lack of a better heading, since they may as well hold an account or a type of aircraft. */
    private static final ImmutableMap<Column, String> VAGUE_IDENTITIES =
            ImmutableMap.of(Column.MMSI, "userid", Column.ICAO, "icao");

    private static final Pattern IDENTITY_ONWARDS =
            Pattern.compile("(mmsi|maritime|userid|ssvid|icao|modes|hex|addr).*");
    private static final Pattern KEY_ENDING = Pattern.compile(".*(lat(itude)?|lon(g|gitude)?|lng|mmsi)|userid|icao");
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
    /** The headings without brackets, in lower case and without punctuation. */
    private final List<String> names;
    /** What the headings of the place begin with, if the row has another's too. */
    private String onlyOwner = "";

    private final char separator;
    private final Supplier<CsvAngle> latitude = Suppliers.memoize(() -> angle(Column.LAT));
    private final Supplier<CsvAngle> longitude = Suppliers.memoize(() -> angle(Column.LON));

    private CsvColumns(Fields header, char separator) {
        this.headings =
                IntStream.range(0, header.count()).mapToObj(header::text).toList();
        this.separator = separator;
        names = headings.stream()
                .map(text -> plain(BRACKETS.matcher(text).replaceAll("")))
                .toList();
        Arrays.fill(fieldOf, -1);
        // Most lines that are tried are no header.
        if (fieldsLike(Column.LAT).findAny().isEmpty()) {
            return;
        }
        VAGUE_IDENTITIES.forEach(this::findIdentity);
        String subject = IDENTITY_ONWARDS
                .matcher(plain(heading(has(Column.MMSI) ? Column.MMSI : Column.ICAO)))
                .replaceFirst("");
        onlyOwner = isGivenTwice(Column.LAT, subject) ? subject : "";
        // A ship's log of what she hears has her own place and speed beside each target's.
        boolean hasTwoCraft = !onlyOwner.isEmpty()
                && (subject.equals("target")
                        || isGivenTwice(Column.SPEED, subject)
                        || isGivenTwice(Column.COURSE, subject));
        Predicate<Column> mayBeAnothers = column -> hasTwoCraft && !ALWAYS_READ.contains(column);
        for (Column column : Column.values()) {
            if (!VAGUE_IDENTITIES.containsKey(column)) {
                if (column != Column.TIME && column != Column.DATE) {
                    find(
                            column,
                            name -> name.startsWith(subject) && isTelling(name) && !subject.isEmpty()
                                    ? name.substring(subject.length())
                                    : "");
                }
                if (!mayBeAnothers.test(column)) {
                    find(column, name -> name);
                    find(column, CsvColumns::withoutOwner);
                }
            }
        }
        Function<Column, String> owned = column -> mayBeAnothers.test(column) ? "(?=" + subject + ")" : "";
        for (Column column : List.of(Column.SQUAWK, Column.EMERGENCY, Column.STATUS)) {
            findCode(column, owned.apply(column) + codeForm(column));
        }
        findCode(Column.STATUS, owned.apply(Column.STATUS) + SHIPS_STATUS);
        // In a table of ships, that would be a track's number.
        if (isOfAircraft()) {
            findCode(Column.COURSE, owned.apply(Column.COURSE) + "(ground)?track(angle)?(deg|degrees)?(true)?");
        }
    }

    private void findIdentity(Column column, String vague) {
        find(column, name -> name.equals(vague) ? "" : name);
        find(column, name -> withoutOwner(name).equals(vague) ? "" : withoutOwner(name));
        findCode(column, "(?!" + WHOSE + vague + "$)" + codeForm(column));
        find(column, name -> name);
        find(column, CsvColumns::withoutOwner);
        findCode(column, codeForm(column));
    }

    /** Whether both the owner and another have it. */
    private boolean isGivenTwice(Column column, String owner) {
        return fieldsLike(column)
                        .mapToObj(names::get)
                        .filter(CsvColumns::isTelling)
                        .map(name -> name.startsWith(owner))
                        .distinct()
                        .count()
                > 1;
    }

    /** Beside a latitude and a longitude, X and Y are a map's projection. */
    private static boolean isTelling(String name) {
        return withoutOwner(name).length() > 1;
    }

    private void findCode(Column column, String form) {
        if (!has(column)) {
            fieldOf[column.ordinal()] = freeField(form);
            factorOf[column.ordinal()] = 1;
        }
    }

    private static String codeForm(Column column) {
        return WHOSE + "(" + CODES.get(column) + ")" + CODE;
    }

    private static String withoutOwner(String name) {
        return OWNER.matcher(name).replaceAll("");
    }

    /** Takes the best heading whose unit is known, or else one with brackets that are not understood. */
    private void find(Column column, UnaryOperator<String> spelling) {
        if (has(column)) {
            return;
        }
        for (String name : column.usual) {
            for (int field = 0; field < names.size(); field++) {
                String spelt = spelling.apply(names.get(field));
                if (column.fits(name, spelt)) {
                    double factor = factor(column, field, spelt.substring(name.length()));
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

    private double factor(Column column, int field, String suffix) {
        Matcher brackets = BRACKETS.matcher(headings.get(field));
        String remark = brackets.find() ? plain(brackets.group()) : "";
        return column.unit == NONE
                ? 1
                : column.unit.factor(column.usual.contains(remark) || !suffix.isEmpty() ? suffix : remark);
    }

    /** Those whose headings could be the column's, whoever they belong to. */
    private IntStream fieldsLike(Column column) {
        return IntStream.range(0, names.size())
                .filter(field -> column.usual.stream()
                                .anyMatch(name -> column.fits(name, names.get(field))
                                        || column.fits(name, withoutOwner(names.get(field))))
                        || (CODES.containsKey(column) && names.get(field).matches(codeForm(column))));
    }

    /** The unread fields that could as well be the column's, since nothing shows that they are another craft's. */
    int[] rivals(Column column) {
        return fieldsLike(column)
                .filter(field -> has(column) && isUnread(field))
                .filter(field -> names.get(field).startsWith(onlyOwner) && isTelling(names.get(field)))
                .toArray();
    }

    /** The unread headings that are of another craft, or give another place or identity than the one that is read. */
    List<String> passedOver() {
        IntStream others = IntStream.range(0, names.size())
                .filter(field -> KEY_ENDING.matcher(names.get(field)).matches());
        IntStream ofOtherOwners = Arrays.stream(Column.values())
                .filter(column -> column != Column.TIME && column != Column.DATE)
                .flatMapToInt(column -> fieldsLike(column)
                        .filter(field -> !has(column) || !ownerOf(field).equals(ownerOf(field(column)))));
        return IntStream.concat(others, ofOtherOwners)
                .filter(this::isUnread)
                .distinct()
                .sorted()
                .mapToObj(headings::get)
                .toList();
    }

    private String ownerOf(int field) {
        Matcher owner = OWNER.matcher(names.get(field));
        return owner.find() ? owner.group() : "";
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
                field -> isFree(field) && names.get(field).startsWith(onlyOwner));
    }

    private boolean isFree(int field) {
        return Arrays.stream(fieldOf).noneMatch(used -> used == field);
    }

    private boolean isUnread(int field) {
        return isFree(field) && !latitude().reads(field) && !longitude().reads(field);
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
                .filter(field -> isFree(field) && names.get(field).matches(form))
                .findFirst()
                .orElse(-1);
    }

    static boolean isLikeAnIdentity(String cell) {
        return LIKE_AN_IDENTITY.matcher(cell.strip()).matches();
    }

    /** In a table that has no column of identities, a field that seems to be one all the same; or -1. */
    int likelyIdentity(Fields row) {
        return has(Column.MMSI) || has(Column.ICAO)
                ? -1
                : IntStream.range(0, headings.size())
                        .filter(field -> isFree(field) && isLikeAnIdentity(row.text(field)))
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
                var like = Pattern.compile(column == Column.STATUS ? "status|navstat" : String.join("|", column.usual));
                unread().stream()
                        .filter(heading -> like.matcher(plain(heading)).find())
                        .forEach(unread::add);
            }
        }
        return unread;
    }
}
