package harborwatch.feeds.ais;

import harborwatch.feeds.ais.CsvColumns.Column;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Fields;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Hull;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Voyage;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a table that are aircraft, as in OpenSky's state vectors and readsb's exports. */
final class CsvAircraft {
    private final Decoding out;
    private final CsvColumns header;
    private final double metresPerUnit;
    private final double mpsPerUnit;

    CsvAircraft(Decoding out, CsvColumns header) {
        this.out = out;
        this.header = header;
        String altitude = CsvColumns.plain(header.heading(Column.ALTITUDE));
        metresPerUnit = switch (altitude) {
            case "altbaro", "altgeom" -> Units.FOOT;
            // OpenSky's names, and its unit.
            case "baroaltitude", "geoaltitude" -> 1;
            default -> altitude.matches(".*alt(itude)?") ? Double.NaN : header.factor(Column.ALTITUDE);
        };
        // OpenSky's name, and its unit.
        boolean isMetric = CsvColumns.plain(header.heading(Column.SPEED)).equals("velocity");
        mpsPerUnit = isMetric ? 1 : header.factor(Column.SPEED) * Units.KNOT;
    }

    /** A table may hold ships too. */
    boolean has(Fields row) {
        return header.has(Column.MMSI)
                ? row.isEmpty(header.field(Column.MMSI)) && !row.isEmpty(header.field(Column.ICAO))
                : header.isOfAircraft();
    }

    void report(Fields fields, long timeMs, double lat, double lon, Supplier<String> place) {
        int row = out.begin(out.sensor("adsb", ""), timeMs, lat, lon, Kind.AIRCRAFT, place);
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        batch.errM[row] = Transponders.ADSB_ERROR_M;
        batch.altM[row] = (float) (CsvNumbers.of(header, Column.ALTITUDE, fields, out) * metresPerUnit);
        if (header.has(Column.ALTITUDE) && Double.isNaN(metresPerUnit)) {
            out.assume(
                    "aircraft's heights may be in feet or metres, so they are left out; put (ft) or (m) in the heading");
        }
        double speed = CsvNumbers.of(header, Column.SPEED, fields, out) * mpsPerUnit;
        batch.speedMps[row] = speed >= 0 ? (float) speed : Float.NaN;
        // Such tables call the course over ground a heading.
        Column course = header.has(Column.COURSE) ? Column.COURSE : Column.HEADING;
        batch.courseDeg[row] = AisValues.courseDeg(CsvNumbers.of(header, course, fields, out) * header.factor(course));

        batch.condition[row] = Condition.with(Condition.NONE, emergency(fields));
        int address = address(fields.text(header.field(Column.ICAO)));
        Transponders.setIdentity(batch, row, address);
        if (out.commit(place) && address != 0) {
            out.name(
                    Transponders.identity(address),
                    "",
                    fields.text(header.field(Column.CALLSIGN)),
                    Hull.UNKNOWN,
                    Voyage.UNKNOWN,
                    timeMs);
        }
    }

    @Nullable
    String identity(Fields fields) {
        int address = address(fields.text(header.field(Column.ICAO)));
        return address == 0 ? null : Transponders.identity(address);
    }

    Emergency emergency(Fields fields) {
        int squawk = (int) CsvNumbers.of(header, Column.SQUAWK, fields, out);
        return Transponders.either(Transponders.emergencyOfDigits(squawk), CsvEmergency.of(header, fields, out));
    }

    /** Zero for none. */
    private int address(String cell) {
        String text = cell.strip().toLowerCase(Locale.ROOT).replaceFirst("^0x", "");
        if (text.matches("~?\\p{XDigit}{6}")) {
            return HexFormat.fromHexDigits(text, text.length() - 6, text.length())
                    | (text.startsWith("~") ? Transponders.NON_ICAO : 0);
        }
        out.assume("aircraft with no address of six hex digits under ICAO have no identities");
        return 0;
    }
}
