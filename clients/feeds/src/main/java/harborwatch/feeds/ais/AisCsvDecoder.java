package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.decode.DecodeOptions.DateOrder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.text.Fields;
import harborwatch.feeds.text.LineDecoder;
import harborwatch.feeds.text.Timestamps;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.FormatException;
import harborwatch.model.Hull;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Name;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import harborwatch.model.Voyage;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tables of AIS positions with a header row, such as MarineCadastre's and the Danish Maritime Authority's. */
public final class AisCsvDecoder extends LineDecoder {
    private static final Pattern IMO_NUMBER = Pattern.compile("(?:IMO ?)?([1-9]\\d{6})(?:\\.0)?");

    private static final Pattern BEACON_TEST = Pattern.compile("(SART|MOB|EPIRB) TEST");
    private static final int LAST_TYPE_WITH_STATUS = 3;
    private static final int LONG_RANGE_TYPE = 27;
    private static final int SAMPLED_ROWS = 20;
    private static final int MOST_SHOWN = 20;

    // The most that AIS can state.
    private static final double DEEPEST_DRAUGHT_M = 25.5;
    private static final int DESTINATION_CHARS = 20;

    /** Some exports read the 12 bits of the course as signed, which takes this much off any course over 204.7. */
    private static final double SIGNED_COURSE_WRAP = 409.6;

    private static final double UNKNOWN_KNOTS = 102.3;
    private static final double HIGHEST_SHIP_M = 100;
    private static final double UNKNOWN_ALTITUDE = 4095;
    private static final Skip TITLE = Skip.noPosition("a line above the header");
    private static final Skip NO_POSITION = Skip.noPosition("a row without a position");
    private static final Skip OPEN_QUOTE = Skip.damaged("a quote is not closed");
    private static final Skip SHIFTED = Skip.damaged("the row has more fields than the header");
    private static final Skip CUT_SHORT = Skip.damaged("the file ends in the middle of a row");
    private static final Skip BAD_POSITION = Skip.damaged("the latitude or longitude is not a number");
    private static final Skip ROUNDED_MMSI = Skip.damaged("a spreadsheet has rounded the MMSI, as in 3.67E+08");
    private static final Skip ROUNDED_TIME = Skip.damaged("a spreadsheet has rounded the time, as in 1.71041E+12");
    private static final Skip BAD_TIME = Skip.damaged("the time is not a date with a time of day");
    private static final Skip BAD_MMSI = Skip.damaged("the MMSI is not a whole number of up to nine digits");

    private final Fields fields = new Fields();
    private final Timestamps timestamps = new Timestamps(out, place);
    private final CsvTimes times = new CsvTimes(out, timestamps);
    private final Sensor sensor = out.sensor("ais", "");
    private final ShipSignals shipSignals = new ShipSignals(out);
    private @Nullable CsvColumns columns;
    private @Nullable CsvZones zones;
    private @Nullable CsvAircraft aircraft;
    private @Nullable CsvRivals rivals;
    // The lines so far of a row whose quoted field goes on.
    private final ByteArrayOutputStream unclosed = new ByteArrayOutputStream();
    private String unclosedPlace = "";
    private int rowsToSample;

    public AisCsvDecoder(Decoding out) {
        super(out);
    }

    /** True if the line is a header row that this decoder would accept or explain. */
    public static boolean isHeader(String line) {
        byte[] bytes = line.getBytes(UTF_8);
        return CsvColumns.ofHeader(new Fields(), bytes, 0, bytes.length) != null;
    }

    @Override
    protected void onLine(byte[] bytes, int from, int to) {
        CsvColumns header = columns;
        if (header == null) {
            if (!readHeader(bytes, from, to)) {
                skip(TITLE);
            }
            return;
        }
        if (unclosed.size() > 0 && (unclosed.size() > MAX_LINE_BYTES || isWholeRow(header, bytes, from, to))) {
            abandonUnclosed();
        }
        if (unclosed.size() > 0) {
            unclosed.write(' ');
            unclosed.write(bytes, from, to - from);
            byte[] joined = unclosed.toByteArray();
            if (fields.split(joined, 0, joined.length, header.separator())) {
                unclosed.reset();
                onFields(header, joined, 0, joined.length);
            }
        } else if (fields.split(bytes, from, to, header.separator())) {
            onFields(header, bytes, from, to);
        } else {
            unclosedPlace = place.get();
            unclosed.write(bytes, from, to - from);
        }
    }

    /** Tells a stray quote, which must cost only its own row, from a line break inside a quoted field. */
    private boolean isWholeRow(CsvColumns header, byte[] bytes, int from, int to) {
        return fields.split(bytes, from, to, header.separator())
                && Math.abs(number(header, Column.LAT)) <= 91
                && Math.abs(number(header, Column.LON)) <= 181
                && fields.count() >= header.headings().size();
    }

    private void abandonUnclosed() {
        unclosed.reset();
        out.skip(OPEN_QUOTE, () -> unclosedPlace);
    }

    private void onFields(CsvColumns header, byte[] bytes, int from, int to) {
        double lat = header.latitude().of(fields, number(header, Column.LAT));
        double lon = header.longitude().of(fields, number(header, Column.LON));
        int north = header.latitude().headedSign(fields);
        int east = header.longitude().headedSign(fields);
        // A lone letter under another heading may be anything, but a pair is the hemispheres.
        int anyNorth = north == 0 ? header.latitude().nearbySign(fields) : north;
        int anyEast = east == 0 ? header.longitude().nearbySign(fields) : east;
        boolean isHeaded =
                header.latitude().isHeadedNegative() || header.longitude().isHeadedNegative();
        if (anyNorth != 0 && anyEast != 0 && !isHeaded) {
            north = anyNorth;
            east = anyEast;
        }
        lat = north < 0 ? -Math.abs(lat) : lat;
        lon = east < 0 ? -Math.abs(lon) : lon;
        if (fields.isEmpty(header.headings().size())) {
            Objects.requireNonNull(rivals).check(fields, lat, lon, place);
        }
        if (!Decoding.isPlace(lat, lon) && reportUnplaced(header, bytes)) {
            return;
        }
        if (Double.isNaN(lat + lon)) {
            onRowWithoutPosition(header, bytes, from, to);
        } else if (!fields.isEmpty(header.headings().size())) {
            skip(SHIFTED);
        } else if (!isLineEnded() && header.isCutInsideAValue(fields.count())) {
            skip(CUT_SHORT);
        } else {
            noteSide(header, header.latitude().doubtfulSide(fields, north));
            noteSide(header, header.longitude().doubtfulSide(fields, east));
            if (header.latitude().mayGoOn(fields) && header.longitude().mayGoOn(fields)) {
                out.assume(
                        "the numbers after the latitude and the longitude are not read; if they are minutes or seconds,"
                                + " head them as Lat min and Lat sec");
            }
            onRow(header, bytes, lat, lon);
        }
    }

    private void noteSide(CsvColumns header, int field) {
        if (field >= 0) {
            out.assume("some cells under " + shown(header.headings().get(field))
                    + " are not taken as hemispheres; if they are, write N, S, E or W under N/S and E/W");
        }
    }

    private void noteHeading(CsvAngle angle, String heading) {
        if (!angle.isHeadingUnderstood()) {
            out.assume("the heading " + shown(heading)
                    + " is not understood, so it is taken as degrees, with north and east positive");
        }
    }

    @Override
    public void finish() {
        if (unclosed.size() > 0) {
            abandonUnclosed();
        }
        if (columns == null) {
            throw new FormatException(
                    "found no header row with a latitude and a longitude column, such as LAT and LON");
        }
    }

    /** A craft may signal before it has a fix, and after it has lost one. False unless the row is whole, and does. */
    private boolean reportUnplaced(CsvColumns header, byte[] bytes) {
        if (!fields.isEmpty(header.headings().size())
                || (!isLineEnded() && header.isCutInsideAValue(fields.count()))
                || CsvTimes.isRounded(header, fields)) {
            return false;
        }
        CsvAircraft flights = Objects.requireNonNull(aircraft);
        boolean flies = flights.has(fields);
        double mmsi = fields.number(header.field(Column.MMSI));
        double type = fields.number(header.field(Column.MESSAGE_TYPE));
        String identity = null;
        String text = "";
        Emergency emergency = Emergency.NONE;
        if (flies) {
            emergency = flights.emergency(fields);
            identity = emergency == Emergency.NONE ? null : flights.identity(fields);
        } else if (mmsi == Math.rint(mmsi) && mmsi > 0 && mmsi <= AisValues.MAX_MMSI && !isRounded(header, mmsi)) {
            identity = AisValues.identity((int) mmsi);
            text = safetyText(header, Identity.keyOf(identity));
            // A beacon's other messages do not say whether it is under test.
            emergency = type > LAST_TYPE_WITH_STATUS
                            && type != LONG_RANGE_TYPE
                            && fields.isEmpty(header.field(Column.STATUS))
                    ? Emergency.NONE
                    : Condition.emergency(condition(header, Identity.keyOf(identity)));
        }
        if (identity == null || (emergency == Emergency.NONE && text.isEmpty())) {
            return false;
        }
        timestamps.setZone(Objects.requireNonNull(zones).of(fields));
        long timeMs = times.ofMessage(header, fields, bytes);
        if (timeMs == NO_TIME) {
            skip(BAD_TIME);
            return true;
        }
        if (!text.isEmpty()) {
            shipSignals.onText(sensor, (int) mmsi, text, timeMs, place);
        }
        if (emergency != Emergency.NONE) {
            out.signals().report(flies ? out.sensor("adsb", "") : sensor, identity, emergency, timeMs, place);
        }
        return true;
    }

    /** Empty unless the row is a safety message. In a table without types, only a beacon's text is surely one. */
    private String safetyText(CsvColumns header, long identity) {
        double type = fields.number(header.field(Column.MESSAGE_TYPE));
        return type == 12 || type == 14 || (Double.isNaN(type) && Emergency.ofBeacon(identity) != Emergency.NONE)
                ? fields.text(header.field(Column.TEXT)).toUpperCase(Locale.ROOT)
                : "";
    }

    private boolean isRounded(CsvColumns header, double mmsi) {
        return mmsi % 1_000_000 == 0 && fields.text(header.field(Column.MMSI)).contains("E");
    }

    private char condition(CsvColumns header, long identity) {
        Emergency beacon = CsvCodes.beacon(fields.text(header.field(Column.STATION_TYPE)));
        int status = code(header.field(Column.STATUS), CsvCodes::status);
        if (status == AisValues.NO_STATUS && isWords(header.field(Column.STATUS))) {
            out.assume("some cells under " + shown(header.heading(Column.STATUS))
                    + " are not understood, and are left out; write AIS's numbers, such as 14 for an active beacon");
        }
        if (status == AisValues.NO_STATUS
                && header.has(Column.TEXT)
                && BEACON_TEST.matcher(safetyText(header, identity)).matches()) {
            status = AisValues.UNDEFINED_STATUS;
        }
        char condition = AisValues.condition(identity, status, optionalNumber(header, Column.HEADING));
        if (beacon != Emergency.NONE && status != AisValues.UNDEFINED_STATUS) {
            return Condition.with(condition, beacon);
        }
        return Condition.emergency(condition) == Emergency.NONE
                ? Condition.with(condition, CsvEmergency.of(header, fields, out))
                : condition;
    }

    private boolean isWords(int field) {
        return !fields.isEmpty(field) && Double.isNaN(fields.number(field));
    }

    private void onRowWithoutPosition(CsvColumns header, byte[] bytes, int from, int to) {
        if (fields.isBlankRow()) {
            return;
        }
        if (fields.isEmpty(header.field(Column.LAT)) && fields.isEmpty(header.field(Column.LON))) {
            skip(NO_POSITION);
        } else if (!readHeader(bytes, from, to)) { // Files that were joined have a header each.
            skip(BAD_POSITION);
        }
    }

    private boolean readHeader(byte[] bytes, int from, int to) {
        CsvColumns header = CsvColumns.ofHeader(fields, bytes, from, to);
        if (header == null) {
            return false;
        }
        if (!header.has(Column.TIME) && !header.has(Column.DATE)) {
            throw new FormatException(
                    "the header has no time column; name it BaseDateTime, Timestamp or Time (" + place.get() + ")");
        }
        if (!header.has(Column.MMSI) && !header.has(Column.ICAO)) {
            String unread = shown(header.unread());
            out.assume("the header has no MMSI column, nor one of ICAO addresses, so the positions have no identities"
                    + (unread.isEmpty() ? "" : "; these columns are not read: " + unread));
        }
        rowsToSample = SAMPLED_ROWS;
        if (header.has(Column.STATION_TYPE)) {
            timestamps.expect(DateOrder.DMY); // Only the Danish export has this column.
        }
        columns = header;
        zones = new CsvZones(out, header);
        aircraft = new CsvAircraft(out, header);
        rivals = new CsvRivals(header);
        timestamps.beginTable();
        noteHeading(header.latitude(), header.heading(Column.LAT));
        noteHeading(header.longitude(), header.heading(Column.LON));
        List<String> passedOver = header.passedOver();
        if (!passedOver.isEmpty()) {
            out.assume("these columns are not read, since they repeat others or are of something else: "
                    + shown(passedOver));
        }
        for (String heading : Iterables.filter(header.notUnderstood(), each -> !passedOver.contains(each))) {
            out.assume(
                    "the column " + shown(heading)
                            + " is not understood, and is left out; headings such as MMSI, ICAO, Squawk, Nav status, SOG (kn), Speed (m/s) and COG (deg) are");
        }
        return true;
    }

    private void onRow(CsvColumns header, byte[] bytes, double lat, double lon) {
        if (rowsToSample > 0) {
            rowsToSample--;
            refuseUnreadIdentity(header);
        }
        String stationType = fields.text(header.field(Column.STATION_TYPE));
        double mmsi = fields.isEmpty(header.field(Column.MMSI)) ? 0 : fields.number(header.field(Column.MMSI));
        timestamps.setZone(Objects.requireNonNull(zones).of(fields));
        long timeMs = times.of(header, fields, bytes);
        double messageType = fields.number(header.field(Column.MESSAGE_TYPE));
        Skip fixed = stationType.isEmpty()
                ? AisValues.ofFixedStation((int) mmsi, AisValues.speedMps(number(header, Column.SPEED)))
                : null;
        if (stationType.equalsIgnoreCase("Base Station") || messageType == 4) {
            skip(AisValues.BASE_STATION);
        } else if (stationType.equalsIgnoreCase("AtoN") || messageType == 21) {
            skip(AisValues.AID_TO_NAVIGATION);
        } else if (fixed != null) {
            skip(fixed);
        } else if (AisValues.isNotAvailable(lat, lon)) {
            skip(AisValues.NOT_AVAILABLE);
        } else if (CsvTimes.isRounded(header, fields)) {
            skip(ROUNDED_TIME);
        } else if (timeMs == NO_TIME) {
            skip(BAD_TIME);
        } else if (Objects.requireNonNull(aircraft).has(fields)) {
            aircraft.report(fields, timeMs, lat, lon, place);
        } else if (mmsi != Math.rint(mmsi) || mmsi < 0 || mmsi >= 1 << 30) {
            skip(BAD_MMSI);
        } else if (isRounded(header, mmsi)) {
            skip(ROUNDED_MMSI);
        } else {
            Kind kind = stationType.equalsIgnoreCase("SAR Airborne") || messageType == 9
                    ? Kind.AIRCRAFT
                    : mmsi == 0 && optionalNumber(header, Column.ALTITUDE) > HIGHEST_SHIP_M
                            ? Kind.UNKNOWN
                            : AisValues.kindOf((int) mmsi);
            int row = out.begin(sensor, timeMs, lat, lon, kind, place);
            if (row >= 0) {
                complete(header, row, (int) mmsi, kind);
            }
        }
    }

    /** Without their identities, aircraft would pass for ships, and beacons would raise nothing. */
    private void refuseUnreadIdentity(CsvColumns header) {
        int field = header.likelyIdentity(fields);
        if (field >= 0) {
            throw new FormatException("the column " + shown(header.headings().get(field))
                    + " seems to hold identities; head it MMSI for ships or ICAO for aircraft, or remove it if it holds neither ("
                    + place.get() + ")");
        }
    }

    private void complete(CsvColumns header, int row, int mmsi, Kind kind) {
        Observations batch = out.batch();
        long timeMs = batch.time[row];
        Hull hull = hull(header);
        batch.errM[row] = AisValues.USUAL_ERROR_M;
        batch.speedMps[row] = speedMps(header, kind);
        batch.courseDeg[row] = courseDeg(header);
        if (kind == Kind.VESSEL) {
            int outline = outline(header);
            batch.outline[row] = outline == Outline.NONE ? Outline.of(0, hull.lengthM(), 0, hull.beamM()) : outline;
        } else if (fields.number(header.field(Column.ALTITUDE)) != UNKNOWN_ALTITUDE) {
            batch.altM[row] = (float) optionalNumber(header, Column.ALTITUDE);
        }
        AisValues.setIdentity(batch, row, mmsi);
        batch.condition[row] = condition(header, batch.identity[row]);
        out.commit(place);
        if (mmsi != 0) {
            String callsign = fields.text(header.field(Column.CALLSIGN));
            out.name(
                    AisValues.identity(mmsi),
                    fields.text(header.field(Column.NAME)),
                    callsign.equals("Unknown") ? "" : callsign,
                    hull,
                    voyage(header),
                    timeMs);
        }
    }

    private Voyage voyage(CsvColumns header) {
        Matcher imo = IMO_NUMBER.matcher(fields.text(header.field(Column.IMO)));
        double draughtM = optionalNumber(header, Column.DRAUGHT);
        String destination = Decoding.printable(fields.text(header.field(Column.DESTINATION)), DESTINATION_CHARS);
        return new Voyage(
                        imo.matches() ? Integer.parseInt(imo.group(1)) : 0,
                        draughtM > 0 && draughtM <= DEEPEST_DRAUGHT_M ? (int) Math.round(10 * draughtM) : 0,
                        "",
                        destination == null || destination.equals("Unknown") ? "" : destination)
                .asPart();
    }

    private Hull hull(CsvColumns header) {
        int type = code(header.field(Column.SHIP_TYPE), CsvCodes::shipType);
        return new Hull(
                type >= 0 && type <= Hull.MAX_SHIP_TYPE ? type : 0,
                header.has(Column.LENGTH) ? metres(header, Column.LENGTH) : Outline.lengthM(outline(header)),
                header.has(Column.BEAM) ? metres(header, Column.BEAM) : Outline.beamM(outline(header)));
    }

    private int outline(CsvColumns header) {
        return header.hasOutline()
                ? Outline.of(
                        metres(header, Column.TO_BOW),
                        metres(header, Column.TO_STERN),
                        metres(header, Column.TO_PORT),
                        metres(header, Column.TO_STARBOARD))
                : Outline.NONE;
    }

    private int metres(CsvColumns header, Column column) {
        double metres = optionalNumber(header, column);
        return metres >= 0 && metres <= Hull.MAX_METRES ? (int) Math.round(metres) : 0;
    }

    private int code(int field, ToIntFunction<String> ofWords) {
        double number = fields.number(field);
        return Double.isNaN(number) ? ofWords.applyAsInt(fields.text(field)) : (int) number;
    }

    private float speedMps(CsvColumns header, Kind kind) {
        double knots = optionalNumber(header, Column.SPEED);
        // The mark for an unknown speed may have been converted and rounded, or left as it is under another unit.
        if (Math.abs(knots - UNKNOWN_KNOTS) < 0.07
                || Math.abs(knots / header.factor(Column.SPEED) - UNKNOWN_KNOTS) < 1e-6) {
            return Float.NaN;
        }
        float speed = kind == Kind.VESSEL ? AisValues.speedMps(knots) : AisValues.aircraftSpeedMps(knots);
        if (Float.isNaN(speed) && knots > UNKNOWN_KNOTS + 0.2 && knots != 1023) {
            noteBeyondRange(header, Column.SPEED);
        }
        return speed;
    }

    private float courseDeg(CsvColumns header) {
        double stated = optionalNumber(header, Column.COURSE);
        double course = stated < 0 ? stated + SIGNED_COURSE_WRAP : stated;
        // 360, 511 and -1 are the usual marks for an unknown course.
        if (course > 360.05 && course != 511 && !(stated < 0 && stated >= -1)) {
            noteBeyondRange(header, Column.COURSE);
        } else if (stated < -1 && !header.heading(Column.TIME).equalsIgnoreCase("BaseDateTime")) {
            out.assume(
                    "409.6 is added to negative courses, as MarineCadastre's need; write them from 0 to 360 if that is wrong");
        }
        return AisValues.courseDeg(course);
    }

    private void noteBeyondRange(CsvColumns header, Column column) {
        out.assume("cells under " + shown(header.heading(column))
                + " that are beyond what AIS can send are left out; if they count tenths, put x10 in the heading");
    }

    /** In degrees, knots or metres. */
    private double number(CsvColumns header, Column column) {
        return fields.number(header.field(column)) * header.factor(column);
    }

    private double optionalNumber(CsvColumns header, Column column) {
        return CsvNumbers.of(header, column, fields, out) * header.factor(column);
    }

    private static String shown(List<String> headings) {
        return headings.stream().limit(MOST_SHOWN).map(AisCsvDecoder::shown).collect(Collectors.joining(", "));
    }

    static String shown(String heading) {
        return String.valueOf(Decoding.printable(heading, Name.MAX_LENGTH));
    }
}
