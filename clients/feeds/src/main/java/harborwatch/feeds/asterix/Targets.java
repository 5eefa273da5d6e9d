package harborwatch.feeds.asterix;

import harborwatch.feeds.asterix.SiteFrame.Position;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.HexFormat;
import java.util.function.Supplier;

/** Turns the target records of each ASTERIX category into observations. */
final class Targets {
    static final double DEGREES_16 = 360.0 / (1 << 16);
    static final double DEGREES_24 = 180.0 / (1 << 23);
    static final double RANGE_UNIT_M = Units.NAUTICAL_MILE / 256;
    static final double QUARTER_FLIGHT_LEVEL_M = 25 * Units.FOOT;

    private static final double SPEED_UNIT_MPS = Units.NAUTICAL_MILE / (1 << 14);
    private static final double HEIGHT_UNIT_M = 6.25 * Units.FOOT;
    // Plots state no accuracy. These are usual for surveillance radars, with their alignment errors.
    private static final double RANGE_ERROR_SHARE = 0.001;
    private static final double MAX_RANGE_ERROR_M = 60;
    private static final double AZIMUTH_ERROR_RAD = Math.toRadians(0.12);
    private static final float SURFACE_ERROR_M = 15;
    private static final float ADSB_ERROR_M = 30;
    private static final float SYSTEM_TRACK_ERROR_M = 100;

    private static final Skip NO_POSITION = Skip.noPosition("a record without a measured position");
    private static final Skip NOT_REAL = Skip.noPosition("a simulated, test or field monitor target");

    private final Decoding out;
    private final Observations batch;

    Targets(Decoding out) {
        this.out = out;
        this.batch = out.batch();
    }

    /** CAT048. The radar's own velocity estimate is left out: it is made of earlier plots, which we have too. */
    void plot(DataRecord record, Source radar, long timeMs, Supplier<String> place) {
        SiteFrame frame = radar.frame();
        if (record.hasFlag(20, 0, 0x12) || record.hasFlag(20, 1, 0x80)) {
            out.skip(NOT_REAL, place);
        } else if (!record.has(40) || (record.has(20) && !record.hasFlag(20, 0, 0xe0))) {
            out.skip(NO_POSITION, place);
        } else if (frame == null) {
            out.skip(radar.siteUnknown, place);
        } else {
            placePlot(record, radar, frame, timeMs, place);
        }
    }

    private void placePlot(DataRecord record, Source radar, SiteFrame frame, long timeMs, Supplier<String> place) {
        double range = record.unsigned(40, 0, 2) * RANGE_UNIT_M;
        double azimuth = record.unsigned(40, 2, 2) * DEGREES_16;
        float level = flightLevel(record);
        float height = Float.isNaN(level) && record.has(110) ? low14Bits(record, 110) : level;
        Position position = frame.locate(range, azimuth, Float.isNaN(height) ? 0 : height);
        boolean transponder = record.has(70) || record.has(90) || record.has(220);
        Kind kind = transponder ? Kind.AIRCRAFT : Kind.UNKNOWN;
        int row = out.begin(radar.sensor, timeMs, position.lat(), position.lon(), kind, place);
        if (row < 0) {
            return;
        }
        double axis = azimuth + frame.convergenceDeg(position.lon()) + 90;
        batch.errM[row] = (float) Math.rint(Math.max(range * AZIMUTH_ERROR_RAD, SURFACE_ERROR_M));
        batch.errMinorM[row] =
                (float) Math.rint(Math.clamp(range * RANGE_ERROR_SHARE, SURFACE_ERROR_M, MAX_RANGE_ERROR_M));
        batch.errAxisDeg[row] = Math.floorMod(Math.round(axis), 180);
        batch.altM[row] = height;
        // A scan reports an object at most once, so a repeated reception cannot be part of it.
        if (!radar.isRepeat(timeMs, record.unsigned(40, 0, 4))) {
            batch.scan[row] = radar.antenna.scanOf(timeMs, azimuth);
        }
        if (record.has(220)) {
            identify(row, record.unsigned(220, 0, 3), record.has(240) ? record.callsign(240, 0) : "");
        }
        out.commit(place);
    }

    /** CAT010. */
    void surfaceReport(DataRecord record, Source radar, long timeMs, Supplier<String> place) {
        SiteFrame frame = radar.frame();
        Position position;
        if (record.hasFlag(20, 1, 0xe0)) {
            out.skip(NOT_REAL, place);
            return;
        } else if (record.has(41)) {
            position = position(record, 41, 4, 180.0 / (1L << 31));
        } else if (!record.has(40) && !record.has(42)) {
            out.skip(NO_POSITION, place);
            return;
        } else if (frame == null) {
            out.skip(radar.siteUnknown, place);
            return;
        } else if (record.has(40)) {
            position = frame.locate(
                    record.unsigned(40, 0, 2),
                    record.unsigned(40, 2, 2) * DEGREES_16,
                    frame.site().heightM());
        } else {
            int east = record.signed(42, 0, 2);
            int north = record.signed(42, 2, 2);
            position = frame.locate(
                    Math.hypot(east, north),
                    Units.bearing(east, north),
                    frame.site().heightM());
        }
        int row = out.begin(radar.sensor, timeMs, position.lat(), position.lon(), Kind.UNKNOWN, place);
        if (row >= 0) {
            batch.errM[row] = SURFACE_ERROR_M;
            batch.altM[row] = flightLevel(record);
            if (record.has(220)) {
                identify(row, record.unsigned(220, 0, 3), record.has(245) ? record.callsign(245, 1) : "");
            }
            out.commit(place);
        }
    }

    /** CAT021. */
    void adsbReport(DataRecord record, Source station, long timeMs, Supplier<String> place) {
        if (record.hasFlag(40, 0, 0x02) || record.hasFlag(40, 1, 0x30)) {
            out.skip(NOT_REAL, place);
            return;
        }
        if (!record.has(130) && !record.has(131)) {
            out.skip(NO_POSITION, place);
            return;
        }
        Position position =
                record.has(131) ? position(record, 131, 4, 180.0 / (1 << 30)) : position(record, 130, 3, DEGREES_24);
        int row = out.begin(station.sensor, timeMs, position.lat(), position.lon(), Kind.AIRCRAFT, place);
        if (row < 0) {
            return;
        }
        batch.errM[row] = ADSB_ERROR_M;
        batch.altM[row] = altitude(record, 145, 140);
        if (record.has(160) && record.signed(160, 0, 2) >= 0) {
            batch.speedMps[row] = (float) (record.unsigned(160, 0, 2) * SPEED_UNIT_MPS);
            batch.courseDeg[row] = (float) (record.unsigned(160, 2, 2) * DEGREES_16);
        }
        if (record.has(80)) {
            identify(row, record.unsigned(80, 0, 3), record.has(170) ? record.callsign(170, 0) : "");
        }
        out.commit(place);
    }

    /** CAT062. */
    void systemTrack(DataRecord record, Source tracker, long timeMs, Supplier<String> place) {
        if (record.hasFlag(80, 1, 0x80) || !record.has(105)) {
            out.skip(record.has(105) ? NOT_REAL : NO_POSITION, place);
            return;
        }
        Position position = position(record, 105, 4, 180.0 / (1 << 25));
        float altitude = altitude(record, 136, 130);
        int address = record.offsetOfPart(380, 0);
        Kind kind = address >= 0 || record.has(60) || !Float.isNaN(altitude) ? Kind.AIRCRAFT : Kind.UNKNOWN;
        int row = out.begin(tracker.sensor, timeMs, position.lat(), position.lon(), kind, place);
        if (row < 0) {
            return;
        }
        int accuracy = record.offsetOfPart(500, 0);
        batch.errM[row] = accuracy < 0
                ? SYSTEM_TRACK_ERROR_M
                : Math.max(1, Math.max(record.unsigned(500, accuracy, 2), record.unsigned(500, accuracy + 2, 2)) / 2f);
        batch.altM[row] = altitude;
        if (record.has(185)) {
            double east = record.signed(185, 0, 2) / 4.0;
            double north = record.signed(185, 2, 2) / 4.0;
            batch.speedMps[row] = (float) Math.sqrt(east * east + north * north);
            batch.courseDeg[row] = (float) Units.bearing(east, north);
        }
        if (address >= 0) {
            identify(row, record.unsigned(380, address, 3), systemCallsign(record));
        }
        out.commit(place);
    }

    private static String systemCallsign(DataRecord record) {
        int downlinked = record.offsetOfPart(380, 1);
        if (downlinked >= 0) {
            return record.callsign(380, downlinked);
        }
        int planned = record.offsetOfPart(390, 1);
        if (planned >= 0) {
            return record.asciiCallsign(390, planned);
        }
        return record.has(245) ? record.callsign(245, 1) : "";
    }

    private void identify(int row, int address, String callsign) {
        if (address != 0) {
            batch.identity[row] = Identity.icao(address);
            if (!callsign.isEmpty()) {
                out.name("icao:" + HexFormat.of().toHexDigits(address, 6), "", callsign);
            }
        }
    }

    private static Position position(DataRecord record, int item, int bytes, double unit) {
        return new Position(record.signed(item, 0, bytes) * unit, record.signed(item, bytes, bytes) * unit);
    }

    /** Pressure altitude where there is one, since that is what radars report for the same aircraft. */
    private static float altitude(DataRecord record, int flightLevelItem, int geometricItem) {
        if (record.has(flightLevelItem)) {
            return (float) (record.signed(flightLevelItem, 0, 2) * QUARTER_FLIGHT_LEVEL_M);
        }
        return record.has(geometricItem) ? (float) (record.signed(geometricItem, 0, 2) * HEIGHT_UNIT_M) : Float.NaN;
    }

    /** NaN if absent, not validated or garbled. */
    private static float flightLevel(DataRecord record) {
        return record.has(90) && !record.hasFlag(90, 0, 0xc0) ? low14Bits(record, 90) : Float.NaN;
    }

    /** Older editions call the field unsigned, but radars that see aircraft below sea level wrap it all the same. */
    private static float low14Bits(DataRecord record, int item) {
        return (float) ((record.unsigned(item, 0, 2) << 18 >> 18) * QUARTER_FLIGHT_LEVEL_M);
    }
}
