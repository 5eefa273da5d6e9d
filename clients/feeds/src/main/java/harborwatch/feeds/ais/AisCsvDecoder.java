package harborwatch.feeds.ais;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.decode.DecodeOptions.DateOrder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.text.Fields;
import harborwatch.feeds.text.LineDecoder;
import harborwatch.feeds.text.Timestamps;
import harborwatch.model.FormatException;
import harborwatch.model.Hull;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.io.ByteArrayOutputStream;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Tables of AIS positions with a header row, such as MarineCadastre's and the Danish Maritime Authority's. */
public final class AisCsvDecoder extends LineDecoder {
    /** Some exports read the 12 bits of the course as signed, which takes this much off any course over 204.7. */
    private static final double SIGNED_COURSE_WRAP = 409.6;

    private static final double MOVING_MPS = 1;
    private static final Skip TITLE = Skip.noPosition("a line above the header");
    private static final Skip NO_POSITION = Skip.noPosition("a row without a position");
    private static final Skip OPEN_QUOTE = Skip.damaged("a quote is not closed");
    private static final Skip SHIFTED = Skip.damaged("the row has more fields than the header");
    private static final Skip CUT_SHORT = Skip.damaged("the file ends in the middle of a row");
    private static final Skip BAD_POSITION = Skip.damaged("the latitude or longitude is not a number");
    private static final Skip ROUNDED_MMSI = Skip.damaged("a spreadsheet has rounded the MMSI, as in 3.67E+08");
    private static final Skip BAD_TIME = Skip.damaged("the time is not a date with a time of day");
    private static final Skip BAD_MMSI = Skip.damaged("the MMSI is not a whole number of up to nine digits");

    private final Fields fields = new Fields();
    private final Timestamps timestamps = new Timestamps(out, place);
    private final Sensor sensor = out.sensor("ais", "");
    private @Nullable CsvColumns columns;
    private double knotsPerUnit;
    // The lines so far of a row whose quoted field goes on.
    private final ByteArrayOutputStream unclosed = new ByteArrayOutputStream();
    private String unclosedPlace = "";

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
                && Math.abs(fields.number(header.field(Column.LAT))) <= 91
                && Math.abs(fields.number(header.field(Column.LON))) <= 181
                && fields.count() >= header.headings().size();
    }

    private void abandonUnclosed() {
        unclosed.reset();
        out.skip(OPEN_QUOTE, () -> unclosedPlace);
    }

    private void onFields(CsvColumns header, byte[] bytes, int from, int to) {
        double lat = fields.number(header.field(Column.LAT));
        double lon = fields.number(header.field(Column.LON));
        if (Double.isNaN(lat + lon)) {
            onRowWithoutPosition(header, bytes, from, to);
        } else if (!fields.isEmpty(header.headings().size())) {
            skip(SHIFTED);
        } else if (!isLineEnded() && header.isCutInsideAValue(fields.count())) {
            skip(CUT_SHORT);
        } else {
            onRow(header, bytes, lat, lon);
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
        if (!header.has(Column.MMSI)) {
            out.assume("the header has no MMSI column, so the positions have no identities");
        }
        if (header.has(Column.STATION_TYPE)) {
            timestamps.expect(DateOrder.DMY); // Only the Danish export has this column.
        }
        columns = header;
        knotsPerUnit = header.knotsPerUnit();
        return true;
    }

    private void onRow(CsvColumns header, byte[] bytes, double lat, double lon) {
        String stationType = fields.text(header.field(Column.STATION_TYPE));
        double mmsi = fields.isEmpty(header.field(Column.MMSI)) ? 0 : fields.number(header.field(Column.MMSI));
        long timeMs = time(header, bytes);
        // Some ships are set up with a fixed station's number, and they give themselves away by moving.
        boolean mayBeFixed = stationType.isEmpty() && !(speedMps(header) > MOVING_MPS);
        if (stationType.equalsIgnoreCase("Base Station") || (mayBeFixed && AisValues.isBaseStation((int) mmsi))) {
            skip(AisValues.BASE_STATION);
        } else if (stationType.equalsIgnoreCase("AtoN") || (mayBeFixed && AisValues.isAidToNavigation((int) mmsi))) {
            skip(AisValues.AID_TO_NAVIGATION);
        } else if (AisValues.isNotAvailable(lat, lon)) {
            skip(AisValues.NOT_AVAILABLE);
        } else if (timeMs == NO_TIME) {
            skip(BAD_TIME);
        } else if (mmsi != Math.rint(mmsi) || mmsi < 0 || mmsi >= 1 << 30) {
            skip(BAD_MMSI);
        } else if (mmsi % 1_000_000 == 0
                && fields.text(header.field(Column.MMSI)).contains("E")) {
            skip(ROUNDED_MMSI);
        } else {
            Kind kind = stationType.equalsIgnoreCase("SAR Airborne") ? Kind.AIRCRAFT : AisValues.kindOf((int) mmsi);
            int row = out.begin(sensor, timeMs, lat, lon, kind, place);
            if (row >= 0) {
                complete(header, row, (int) mmsi);
            }
        }
    }

    private void complete(CsvColumns header, int row, int mmsi) {
        Observations batch = out.batch();
        double course = optionalNumber(header, Column.COURSE);
        batch.errM[row] = AisValues.USUAL_ERROR_M;
        batch.speedMps[row] = speedMps(header);
        batch.courseDeg[row] = AisValues.courseDeg(course < 0 ? course + SIGNED_COURSE_WRAP : course);
        AisValues.setIdentity(batch, row, mmsi);
        int status = code(header.field(Column.STATUS), CsvCodes::status);
        batch.condition[row] = AisValues.condition(batch.identity[row], status, optionalNumber(header, Column.HEADING));
        out.commit(place);
        if (mmsi != 0) {
            String callsign = fields.text(header.field(Column.CALLSIGN));
            out.name(
                    AisValues.identity(mmsi),
                    fields.text(header.field(Column.NAME)),
                    callsign.equals("Unknown") ? "" : callsign,
                    hull(header));
        }
    }

    private Hull hull(CsvColumns header) {
        int type = code(header.field(Column.SHIP_TYPE), CsvCodes::shipType);
        return new Hull(
                type >= 0 && type <= Hull.MAX_SHIP_TYPE ? type : 0,
                metres(header, Column.LENGTH),
                metres(header, Column.BEAM));
    }

    private int metres(CsvColumns header, Column column) {
        double metres = optionalNumber(header, column);
        return metres >= 0 && metres <= Hull.MAX_METRES ? (int) Math.round(metres) : 0;
    }

    private int code(int field, ToIntFunction<String> ofWords) {
        double number = fields.number(field);
        return Double.isNaN(number) ? ofWords.applyAsInt(fields.text(field)) : (int) number;
    }

    private float speedMps(CsvColumns header) {
        return AisValues.speedMps(optionalNumber(header, Column.SPEED) * knotsPerUnit);
    }

    /** A cell with a digit, such as "12 kn", was meant as a value, so the user is told that it is left out. */
    private double optionalNumber(CsvColumns header, Column column) {
        int field = header.field(column);
        double value = fields.number(field);
        if (Double.isNaN(value)
                && !fields.isEmpty(field)
                && fields.text(field).chars().anyMatch(Character::isDigit)) {
            out.assume("cells under " + header.headings().get(field)
                    + " that are not plain numbers are left out; put any unit in the heading");
        }
        return value;
    }

    /** From the time column, from the date column, or from the two together. */
    private long time(CsvColumns header, byte[] bytes) {
        int field = header.field(Column.TIME);
        long timeMs = timestamps.parse(bytes, fields.start(field), fields.end(field));
        if (timeMs != NO_TIME || !header.has(Column.DATE)) {
            return timeMs;
        }
        byte[] joined = (fields.text(header.field(Column.DATE)) + " " + fields.text(field))
                .strip()
                .getBytes(UTF_8);
        return timestamps.parse(joined, 0, joined.length);
    }
}
