package harborwatch.feeds.drone;

import harborwatch.feeds.ais.AisValues;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.text.Ascii;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;

/** The aircraft and ships that a MAVLink vehicle hears with receivers of its own. */
final class MavlinkTraffic {
    // The flags of ADSB_VEHICLE.
    private static final int HAS_POSITION = 1;
    private static final int HAS_ALTITUDE = 2;
    private static final int HAS_COURSE = 4;
    private static final int HAS_SPEED = 8;
    private static final int HAS_CALLSIGN = 16;
    private static final int HAS_SQUAWK = 32;
    private static final int SIMULATED = 64;
    // Those of AIS_VESSEL.
    private static final int SHIP_HAS_COURSE = 2;
    private static final int SHIP_HAS_SPEED = 4;
    private static final int SHIP_HAS_OUTLINE = 64;

    private static final int OBSTACLE = 19;
    /** A report's age is given in whole seconds, in which an aircraft flies far. */
    private static final float AIRCRAFT_ERROR_M = 100;

    private final Decoding out;
    private final byte[] bytes;
    private final ByteBuffer payload;
    private final Supplier<String> place;

    MavlinkTraffic(Decoding out, byte[] bytes, Supplier<String> place) {
        this.out = out;
        this.payload = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        this.bytes = bytes;
        this.place = place;
    }

    void onAircraft(Sensor sensor, long receivedMs) {
        int flags = payload.getChar(22);
        int emitter = payload.get(36);
        if ((flags & SIMULATED) != 0) {
            out.skip(Skip.NOT_REAL, place);
            return;
        }
        int address = payload.getInt(0) & 0xffffff;
        Emergency emergency =
                (flags & HAS_SQUAWK) == 0 ? Emergency.NONE : Transponders.emergencyOfDigits(payload.getChar(24));
        if ((flags & HAS_POSITION) == 0 && emergency != Emergency.NONE && address != 0) {
            out.signals().report(sensor, Transponders.identity(address), emergency, receivedMs, place);
            return;
        }
        if ((flags & HAS_POSITION) == 0 || emitter == OBSTACLE) {
            out.skip(emitter == OBSTACLE ? Skip.OBSTACLE : MavlinkMessages.NO_POSITION, place);
            return;
        }
        Kind kind = emitter == 14 ? Kind.DRONE : emitter == 17 || emitter == 18 ? Kind.UNKNOWN : Kind.AIRCRAFT;
        long timeMs = receivedMs - 1000L * (payload.get(37) & 0xff);
        int row = begin(sensor, timeMs, kind);
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        batch.errM[row] = AIRCRAFT_ERROR_M;
        batch.altM[row] = (flags & HAS_ALTITUDE) == 0 ? Float.NaN : payload.getInt(12) / 1000f;
        batch.courseDeg[row] = (flags & HAS_COURSE) == 0 ? Float.NaN : AisValues.courseDeg(payload.getChar(16) / 100.0);
        batch.speedMps[row] = (flags & HAS_SPEED) == 0 ? Float.NaN : payload.getChar(18) / 100f;
        batch.condition[row] = Condition.with(Condition.NONE, emergency);
        Transponders.setIdentity(batch, row, address);
        if (out.commit(place) && address != 0 && (flags & HAS_CALLSIGN) != 0) {
            out.name(Transponders.identity(address), "", Ascii.padded(bytes, 27, 9), timeMs);
        }
    }

    void onVessel(Sensor sensor, long receivedMs) {
        int mmsi = payload.getInt(0);
        int flags = payload.getChar(24);
        long timeMs = receivedMs - 1000L * payload.getChar(22);
        int row = begin(sensor, timeMs, AisValues.kindOf(mmsi));
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        AisValues.setIdentity(batch, row, mmsi);
        batch.errM[row] = AisValues.USUAL_ERROR_M;
        batch.courseDeg[row] =
                (flags & SHIP_HAS_COURSE) == 0 ? Float.NaN : AisValues.courseDeg(payload.getChar(12) / 100.0);
        batch.speedMps[row] = (flags & SHIP_HAS_SPEED) == 0 ? Float.NaN : payload.getChar(16) / 100f;
        batch.condition[row] = AisValues.condition(batch.identity[row], payload.get(27), payload.getChar(14) / 100.0);
        if ((flags & SHIP_HAS_OUTLINE) != 0) {
            batch.outline[row] = Outline.of(payload.getChar(18), payload.getChar(20), payload.get(29), payload.get(30));
        }
        if (out.commit(place) && mmsi > 0) {
            out.name(AisValues.identity(mmsi), Ascii.padded(bytes, 38, 20), Ascii.padded(bytes, 31, 7), timeMs);
        }
    }

    private int begin(Sensor sensor, long timeMs, Kind kind) {
        return out.begin(sensor, timeMs, payload.getInt(4) / 1e7, payload.getInt(8) / 1e7, kind, place);
    }
}
