package harborwatch.feeds.asterix;

import harborwatch.feeds.asterix.SiteFrame.Position;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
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
    /** Trackers of ships give them an altitude too. */
    private static final float HIGHEST_SHIP_M = 100;

    private static final double DEGREES_26 = 180.0 / (1 << 25);
    private static final int VEHICLES_ADDRESS = 2;
    private static final int HEIGHT_OFF_SCALE = 0x7fff;
    /** For the slant of an aircraft whose height is not known. */
    private static final double CRUISING_HEIGHT_M = 10_000;

    private static final int ANONYMOUS_ADDRESS = 3;
    private static final float SYSTEM_TRACK_ERROR_M = 100;

    private static final Skip NO_POSITION = Skip.noPosition("a record without a measured position");

    private final Decoding out;
    private final Observations batch;

    Targets(Decoding out) {
        this.out = out;
        this.batch = out.batch();
    }

    /** CAT048. The radar's own velocity estimate is left out: it is made of earlier plots, which we have too. */
    void plot(DataRecord record, Source radar, long timeMs, Supplier<String> place) {
        SiteFrame frame = radar.frame();
        if ((!record.has(40) && !record.has(42)) || (record.has(20) && !record.hasFlag(20, 0, 0xe0))) {
            withoutPosition(record, radar, timeMs, NO_POSITION, place);
        } else if (frame == null) {
            out.skip(radar.siteUnknown, place);
        } else {
            placePlot(record, radar, frame, timeMs, place);
        }
    }

    private void placePlot(DataRecord record, Source radar, SiteFrame frame, long timeMs, Supplier<String> place) {
        boolean polar = record.has(40);
        double east = polar ? 0 : record.signed(42, 0, 2) * 2 * RANGE_UNIT_M;
        double north = polar ? 0 : record.signed(42, 2, 2) * 2 * RANGE_UNIT_M;
        double range = polar ? record.unsigned(40, 0, 2) * RANGE_UNIT_M : Math.hypot(east, north);
        double azimuth = polar ? record.unsigned(40, 2, 2) * DEGREES_16 : Units.bearing(east, north);
        float level = Flags.doubtsAltitude(record) ? Float.NaN : flightLevel(record);
        float height = Float.isNaN(level) && record.has(110) ? low14Bits(record, 110) : level;
        // TCC says that the radar has corrected its x and y for the slant itself.
        Position position = !polar && record.hasFlag(170, 1, 0x10)
                ? frame.unproject(east, north)
                : frame.locate(range, azimuth, Float.isNaN(height) ? 0 : height);
        boolean transponder = record.has(70) || record.has(90) || record.has(220) || record.hasFlag(20, 0, 0xc0);
        Kind kind = transponder ? Kind.AIRCRAFT : Kind.UNKNOWN;
        int row = out.begin(radar.sensor, timeMs, position.lat(), position.lon(), kind, place);
        if (row < 0) {
            return;
        }
        double axis = azimuth + frame.convergenceDeg(position.lon()) + 90;
        double acrossM = Math.max(range * AZIMUTH_ERROR_RAD, SURFACE_ERROR_M);
        double alongM = Math.clamp(range * RANGE_ERROR_SHARE, SURFACE_ERROR_M, MAX_RANGE_ERROR_M);
        if (transponder && Float.isNaN(height)) {
            double highest = Math.min(range, CRUISING_HEIGHT_M);
            alongM = Math.max(alongM, (range - Math.sqrt(range * range - highest * highest)) / 2);
        }
        batch.errM[row] = (float) Math.rint(Math.max(acrossM, alongM));
        batch.errMinorM[row] = (float) Math.rint(Math.min(acrossM, alongM));
        batch.errAxisDeg[row] = Math.floorMod(Math.round(alongM > acrossM ? axis + 90 : axis), 180);
        batch.altM[row] = height;
        // A scan reports an object at most once, so a repeated reception cannot be part of it.
        if (!radar.isRepeat(timeMs, record.unsigned(polar ? 40 : 42, 0, 4))) {
            batch.scan[row] = radar.antenna.scanOf(timeMs, azimuth);
        }
        if (record.has(220)) {
            identify(row, record.unsigned(220, 0, 3), record.has(240) ? record.callsign(240, 0) : "");
        }
        commit(record, row, place);
    }

    /** CAT010. */
    void surfaceReport(DataRecord record, Source radar, long timeMs, Supplier<String> place) {
        SiteFrame frame = radar.frame();
        Position position;
        if (record.has(41)) {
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
            position = frame.unproject(record.signed(42, 0, 2), record.signed(42, 2, 2));
        }
        // TOT is odd for an aircraft and for a helicopter.
        Kind kind = record.hasFlag(20, 1, 0x02) ? Kind.AIRCRAFT : Kind.UNKNOWN;
        int row = out.begin(radar.sensor, timeMs, position.lat(), position.lon(), kind, place);
        if (row >= 0) {
            int quarterMetres = record.has(500) ? Math.max(record.unsigned(500, 0, 1), record.unsigned(500, 1, 1)) : 0;
            batch.errM[row] = quarterMetres > 0 ? quarterMetres / 4f : SURFACE_ERROR_M;
            batch.altM[row] = flightLevel(record);
            surfaceTrack(record, radar, row);
            if (record.has(220)) {
                identify(row, record.unsigned(220, 0, 3), record.has(245) ? record.callsign(245, 1) : "");
            }
            commit(record, row, place);
        }
    }

    private void surfaceTrack(DataRecord record, Source radar, int row) {
        if (record.has(161)) {
            batch.scan[row] = radar.numbers.scanOf(record.unsigned(161, 0, 2) & 0xfff);
        }
        // CNF marks a track that has only just begun.
        if (record.hasFlag(170, 0, 0x80)) {
            return;
        }
        if (record.has(200)) {
            batch.speedMps[row] = (float) (record.unsigned(200, 0, 2) * SPEED_UNIT_MPS);
            batch.courseDeg[row] = (float) (record.unsigned(200, 2, 2) * DEGREES_16);
        } else if (record.has(202)) {
            cartesianVelocity(record, 202, row);
        }
    }

    private void cartesianVelocity(DataRecord record, int item, int row) {
        double east = record.signed(item, 0, 2) / 4.0;
        double north = record.signed(item, 2, 2) / 4.0;
        batch.speedMps[row] = (float) Math.sqrt(east * east + north * north);
        batch.courseDeg[row] = (float) Units.bearing(east, north);
    }

    /** CAT021. */
    void adsbReport(DataRecord record, Source station, long timeMs, Supplier<String> place) {
        if (!record.has(130) && !record.has(131)) {
            withoutPosition(record, station, timeMs, NO_POSITION, place);
            return;
        }
        Position position =
                record.has(131) ? position(record, 131, 4, 180.0 / (1 << 30)) : position(record, 130, 3, DEGREES_24);
        Kind kind = kindOfEmitter(record, Kind.AIRCRAFT);
        int row = out.begin(station.sensor, timeMs, position.lat(), position.lon(), kind, place);
        if (row < 0) {
            return;
        }
        batch.errM[row] = adsbErrorM(record);
        batch.altM[row] = altitude(record, 145, 140);
        if (record.has(160) && record.signed(160, 0, 2) >= 0) {
            batch.speedMps[row] = (float) (record.unsigned(160, 0, 2) * SPEED_UNIT_MPS);
            batch.courseDeg[row] = (float) (record.unsigned(160, 2, 2) * DEGREES_16);
        }
        if (record.has(80)) {
            identify(row, address(record), record.has(170) ? record.callsign(170, 0) : "");
        }
        commit(record, row, place);
    }

    /** CAT062. */
    void systemTrack(DataRecord record, Source tracker, long timeMs, Supplier<String> place) {
        SiteFrame frame = tracker.frame();
        Position position;
        if (record.has(105)) {
            position = position(record, 105, 4, DEGREES_26);
        } else if (record.has(100) && frame != null) {
            position = frame.unproject(record.signed(100, 0, 3) / 2.0, record.signed(100, 3, 3) / 2.0);
        } else {
            withoutPosition(record, tracker, timeMs, record.has(100) ? tracker.siteUnknown : NO_POSITION, place);
            return;
        }
        float altitude = systemAltitude(record);
        int address = record.offsetOfPart(380, 0);
        boolean flies = address >= 0 || record.has(60) || record.has(136) || altitude > HIGHEST_SHIP_M;
        Kind kind = kindOfEmitter(record, flies ? Kind.AIRCRAFT : Kind.UNKNOWN);
        int row = out.begin(tracker.sensor, timeMs, position.lat(), position.lon(), kind, place);
        if (row < 0) {
            return;
        }
        batch.errM[row] = systemErrorM(record, position);
        batch.altM[row] = altitude;
        if (record.has(185)) {
            // Unlike the position's, this y axis points to true north at the target.
            cartesianVelocity(record, 185, row);
        }
        if (address >= 0) {
            identify(row, record.unsigned(380, address, 3), systemCallsign(record));
        }
        commit(record, row, place);
    }

    /** For a record that gives no position to use. Its emergency still counts, if it says whose that is. */
    void withoutPosition(DataRecord record, Source source, long timeMs, Skip why, Supplier<String> place) {
        Emergency emergency = Flags.emergency(record);
        if (emergency == Emergency.NONE || address(record) == 0) {
            out.skip(why, place);
        } else {
            out.signals().report(source.sensor, Transponders.identity(address(record)), emergency, timeMs, place);
        }
    }

    /** 0 if the record has none. */
    private static int address(DataRecord record) {
        return switch (record.category()) {
            case CAT010, CAT048 -> record.has(220) ? record.unsigned(220, 0, 3) : 0;
            case CAT021 -> {
                int type = record.octet(40, 0) >> 5;
                int mark = type == VEHICLES_ADDRESS || type == ANONYMOUS_ADDRESS ? Transponders.NON_ICAO : 0;
                yield record.has(80) ? record.unsigned(80, 0, 3) | mark : 0;
            }
            case CAT034 -> 0;
            case CAT062 -> record.offsetOfPart(380, 0) < 0 ? 0 : record.unsigned(380, record.offsetOfPart(380, 0), 3);
        };
    }

    private void commit(DataRecord record, int row, Supplier<String> place) {
        batch.condition[row] = Condition.with(Condition.NONE, Flags.emergency(record));
        out.commit(place);
    }

    private static Kind kindOfEmitter(DataRecord record, Kind otherwise) {
        return switch (Flags.emitter(record)) {
            case 13 -> Kind.DRONE;
            case 20, 21 -> Kind.UNKNOWN; // Vehicles.
            default -> otherwise;
        };
    }

    /** A tracker with no measured height takes one from its coverage, from the speed or from a default, and says so. */
    private static float systemAltitude(DataRecord record) {
        int source = record.octet(80, 0) >> 2 & 7;
        boolean guessed = source >= 4 && source <= 6;
        if (record.has(136) || (record.has(130) && !guessed)) {
            return altitude(record, 136, 130);
        }
        return record.has(135)
                ? (float) ((record.unsigned(135, 0, 2) << 17 >> 17) * QUARTER_FLIGHT_LEVEL_M)
                : Float.NaN;
    }

    /** By NACp, or by NUCp for an old transponder, whose categories count about one lower. */
    private static float adsbErrorM(DataRecord record) {
        if (!record.has(90)) {
            return Transponders.ADSB_ERROR_M;
        }
        int nacP = record.octet(90, 1) >> 1 & 0xf;
        int nucP = record.octet(90, 0) >> 1 & 0xf;
        return Transponders.errorOfAccuracy(nacP > 0 || nucP == 0 ? nacP : nucP + 1);
    }

    private static float systemErrorM(DataRecord record, Position position) {
        int inMetres = record.offsetOfPart(500, 0);
        if (inMetres >= 0) {
            return Math.max(1, Math.max(record.unsigned(500, inMetres, 2), record.unsigned(500, inMetres + 2, 2)) / 2f);
        }
        int inDegrees = record.offsetOfPart(500, 2);
        if (inDegrees < 0) {
            return SYSTEM_TRACK_ERROR_M;
        }
        double east = record.unsigned(500, inDegrees + 2, 2) * Math.cos(Math.toRadians(position.lat()));
        return Math.max(
                1,
                Math.round(Math.max(record.unsigned(500, inDegrees, 2), east) * DEGREES_26 * Units.DEGREE_OF_LATITUDE));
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
            Transponders.setIdentity(batch, row, address);
            if (!callsign.isEmpty()) {
                out.name(Transponders.identity(address), "", callsign, batch.time[row]);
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
        return record.has(geometricItem) && record.signed(geometricItem, 0, 2) != HEIGHT_OFF_SCALE
                ? (float) (record.signed(geometricItem, 0, 2) * HEIGHT_UNIT_M)
                : Float.NaN;
    }

    /** NaN if absent, not validated or garbled. */
    private static float flightLevel(DataRecord record) {
        return record.has(90) && !record.hasFlag(90, 0, Flags.isModeS(record) ? 0x80 : 0xc0)
                ? low14Bits(record, 90)
                : Float.NaN;
    }

    /** Older editions call the field unsigned, but radars that see aircraft below sea level wrap it all the same. */
    private static float low14Bits(DataRecord record, int item) {
        return (float) ((record.unsigned(item, 0, 2) << 18 >> 18) * QUARTER_FLIGHT_LEVEL_M);
    }
}
