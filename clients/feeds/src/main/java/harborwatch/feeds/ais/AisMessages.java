package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.util.Map;
import java.util.function.Supplier;

/** The binary messages of ITU-R M.1371 that give a craft's position or name. */
final class AisMessages {
    static final double UNITS_PER_DEGREE = 600_000;

    private static final int HEADER_BITS = 38;
    // Types 1 to 3, 9, 18 and 19 share one run of fields: speed, accuracy, longitude, latitude, course, second.
    private static final int CLASS_A_SPEED = 50;
    private static final int CLASS_B_SPEED = 46;
    private static final int ACCURACY = 10;
    private static final int LON = 11;
    private static final int LAT = 39;
    private static final int COURSE = 66;
    private static final int SHIP_SECOND = 87;
    private static final int AIRCRAFT_SECOND = 78;

    private static final int NO_SECOND = 60;
    private static final float DIFFERENTIAL_ERROR_M = 5;
    /** Seconds over 60 mean a position that was typed in or dead-reckoned. */
    private static final float ESTIMATED_ERROR_M = 50;
    /** Long-range reports are rounded to 185 m and carry no time. */
    private static final float LONG_RANGE_ERROR_M = 300;

    private static final Skip TOO_SHORT = Skip.damaged("the message is too short for its type");
    private static final Skip STATIC_DATA = Skip.noPosition("static data (a name or callsign)");
    private static final Skip OTHER_TYPE = Skip.noPosition("another type of AIS message");

    private final Decoding out;
    private final Supplier<String> place;
    private final AisClock clock;
    private final Map<String, Sensor> sensors = new Recent<>(1024);

    AisMessages(Decoding out, Supplier<String> place) {
        this.out = out;
        this.place = place;
        this.clock = new AisClock(out);
    }

    void decode(Bits bits, String source, long receivedMs) {
        clock.onReception(receivedMs);
        if (!hasBits(bits, HEADER_BITS)) {
            return;
        }
        switch (bits.unsigned(0, 6)) {
            case 1, 2, 3 -> position(bits, CLASS_A_SPEED, Kind.VESSEL, source, receivedMs);
            case 9 -> position(bits, CLASS_A_SPEED, Kind.AIRCRAFT, source, receivedMs);
            case 18 -> position(bits, CLASS_B_SPEED, Kind.VESSEL, source, receivedMs);
            case 19 -> {
                position(bits, CLASS_B_SPEED, Kind.VESSEL, source, receivedMs);
                name(bits, bits.text(143, 20), "");
            }
            case 27 -> longRangePosition(bits, source, receivedMs);
            case 5 -> staticData(bits, 232, bits.text(112, 20), bits.text(70, 7));
            case 24 -> classBStaticData(bits);
            case 4, 11 -> out.skip(AisValues.BASE_STATION, place);
            case 21 -> out.skip(AisValues.AID_TO_NAVIGATION, place);
            default -> out.skip(OTHER_TYPE, place);
        }
    }

    private void position(Bits bits, int speedAt, Kind kind, String source, long receivedMs) {
        int secondAt = speedAt + (kind == Kind.AIRCRAFT ? AIRCRAFT_SECOND : SHIP_SECOND);
        if (!hasBits(bits, secondAt + 6)) {
            return;
        }
        int second = bits.unsigned(secondAt, 6);
        double lat = bits.signed(speedAt + LAT, 27) / UNITS_PER_DEGREE;
        double lon = bits.signed(speedAt + LON, 28) / UNITS_PER_DEGREE;
        int row = begin(bits, lat, lon, kind, source, clock.timeOfFix(second, receivedMs));
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        int speed = bits.unsigned(speedAt, 10);
        if (kind == Kind.AIRCRAFT) {
            int altitude = bits.unsigned(HEADER_BITS, 12);
            batch.altM[row] = altitude < 4095 ? altitude : Float.NaN;
            batch.speedMps[row] = speed < 1023 ? (float) (speed * Units.KNOT) : Float.NaN;
        } else {
            batch.speedMps[row] = AisValues.speedMps(speed / 10.0);
        }
        batch.courseDeg[row] = AisValues.courseDeg(bits.unsigned(speedAt + COURSE, 12) / 10.0);
        float fixError = bits.unsigned(speedAt + ACCURACY, 1) == 1 ? DIFFERENTIAL_ERROR_M : AisValues.USUAL_ERROR_M;
        batch.errM[row] = second > NO_SECOND ? ESTIMATED_ERROR_M : fixError;
        out.commit(place);
    }

    private void longRangePosition(Bits bits, String source, long receivedMs) {
        if (!hasBits(bits, 94)) {
            return;
        }
        double lat = bits.signed(62, 17) / 600.0;
        double lon = bits.signed(44, 18) / 600.0;
        int row = begin(bits, lat, lon, Kind.VESSEL, source, clock.timeOfFix(NO_SECOND, receivedMs));
        if (row >= 0) {
            Observations batch = out.batch();
            int knots = bits.unsigned(79, 6);
            batch.speedMps[row] = knots < 63 ? AisValues.speedMps(knots) : Float.NaN;
            batch.courseDeg[row] = AisValues.courseDeg(bits.unsigned(85, 9));
            batch.errM[row] = LONG_RANGE_ERROR_M;
            out.commit(place);
        }
    }

    private int begin(Bits bits, double lat, double lon, Kind kind, String source, long timeMs) {
        if (AisValues.isNotAvailable(lat, lon)) {
            out.skip(AisValues.NOT_AVAILABLE, place);
            return -1;
        }
        Sensor sensor = sensors.computeIfAbsent(source, name -> out.sensor("ais", name));
        int row = out.begin(sensor, timeMs, lat, lon, kind, place);
        if (row >= 0) {
            AisValues.setIdentity(out.batch(), row, mmsi(bits));
        }
        return row;
    }

    private void classBStaticData(Bits bits) {
        if (bits.length() >= 40 && bits.unsigned(HEADER_BITS, 2) == 0) {
            staticData(bits, 160, bits.text(40, 20), "");
        } else {
            staticData(bits, 132, "", bits.text(90, 7));
        }
    }

    private void staticData(Bits bits, int neededBits, String name, String callsign) {
        if (hasBits(bits, neededBits)) {
            name(bits, name, callsign);
            out.skip(STATIC_DATA, place);
        }
    }

    private void name(Bits bits, String name, String callsign) {
        if (mmsi(bits) != 0) {
            out.name(AisValues.identity(mmsi(bits)), name, callsign);
        }
    }

    private boolean hasBits(Bits bits, int needed) {
        if (bits.length() < needed) {
            out.skip(TOO_SHORT, place);
        }
        return bits.length() >= needed;
    }

    private static int mmsi(Bits bits) {
        return bits.unsigned(8, 30);
    }
}
