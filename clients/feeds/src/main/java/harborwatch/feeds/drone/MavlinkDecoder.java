package harborwatch.feeds.drone;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.decode.Window;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** A ground station's telemetry log (.tlog): MAVLink 1 or 2 frames, each after its time in microseconds. */
public final class MavlinkDecoder implements Decoder {
    private static final int TIME_BYTES = 8;
    private static final int VERSION_1 = 0xfe;
    private static final int VERSION_2 = 0xfd;
    private static final int SIGNATURE_BYTES = 13;
    private static final int HEARTBEAT = 0;
    private static final int GPS_RAW_INT = 24;
    private static final int GLOBAL_POSITION_INT = 33;
    /** Each message's checksum takes in a byte that is derived from its definition. */
    private static final Map<Integer, Integer> SEEDS = Map.of(HEARTBEAT, 50, GPS_RAW_INT, 24, GLOBAL_POSITION_INT, 104);

    private static final int NO_AUTOPILOT = 8;
    private static final int HARDWARE_IN_THE_LOOP = 32;
    private static final int STATE_EMERGENCY = 6;
    private static final int FIX_2D = 2;
    private static final float DEAD_RECKONED_ERROR_M = 50;

    private static final float ERROR_M = 5;
    private static final Skip OTHER_MESSAGE = Skip.noPosition("a message other than GLOBAL_POSITION_INT");
    private static final Skip BAD_FRAME = Skip.damaged("a frame is cut short or its checksum is wrong");

    /** What a system's other messages have said of it. */
    private static final class Vehicle {
        Kind kind = Kind.DRONE;
        Emergency emergency = Emergency.NONE;
        boolean simulated;
        float errM = ERROR_M;
    }

    private final Map<Integer, Vehicle> vehicles = new HashMap<>();
    private final Decoding out;
    private final Sensor sensor;
    private final Window window = new Window();
    private final Supplier<String> place = window::describe;
    private final ByteBuffer payload = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);

    public MavlinkDecoder(Decoding out) {
        this.out = out;
        this.sensor = out.sensor("mavlink", "");
    }

    /** True if a time between 2005 and 2040 and a frame's start mark follow. */
    public static boolean startsWithEntry(byte[] bytes, int from, int to) {
        return to - from > TIME_BYTES
                && bytes[from] == 0
                && (bytes[from + 1] & 0xfc) == 4
                && (bytes[from + TIME_BYTES] == (byte) VERSION_1 || bytes[from + TIME_BYTES] == (byte) VERSION_2);
    }

    /** The X.25 checksum of a frame of a message that is read, given all of it but its start mark and checksum. */
    public static int checksum(int message, byte[] bytes, int from, int to) {
        int sum = 0xffff;
        for (int at = from; at <= to; at++) {
            int mixed = ((at < to ? bytes[at] : Objects.requireNonNull(SEEDS.get(message))) ^ sum) & 0xff;
            mixed = (mixed ^ (mixed << 4)) & 0xff;
            sum = (sum >> 8) ^ (mixed << 8) ^ (mixed << 3) ^ (mixed >> 4);
        }
        return sum;
    }

    @Override
    public void read(InputStream in) throws IOException {
        window.open(in);
        boolean lost = false;
        while (window.require(1)) {
            int length = readEntry();
            if (length == 0 && !lost) {
                out.skip(BAD_FRAME, place);
            }
            lost = length == 0;
            window.advance(Math.max(1, length));
        }
    }

    /** Returns the entry's length, or 0 if none starts here. */
    private int readEntry() throws IOException {
        if (!window.require(TIME_BYTES + 3)
                || !startsWithEntry(window.bytes(), window.start(), window.start() + window.available())) {
            return 0;
        }
        boolean version2 = window.at(TIME_BYTES) == VERSION_2;
        int payloadAt = TIME_BYTES + (version2 ? 10 : 6);
        int checksumAt = payloadAt + window.at(TIME_BYTES + 1);
        boolean signed = version2 && (window.at(TIME_BYTES + 2) & 1) != 0;
        int length = checksumAt + 2 + (signed ? SIGNATURE_BYTES : 0);
        if (!window.require(length)) {
            return 0;
        }
        int idAt = payloadAt - (version2 ? 3 : 1);
        int message = window.at(idAt);
        if (!SEEDS.containsKey(message) || (version2 && window.at(idAt + 1) + window.at(idAt + 2) > 0)) {
            out.skip(OTHER_MESSAGE, place);
            return length;
        }
        int stated = window.at(checksumAt) | window.at(checksumAt + 1) << 8;
        if (stated != checksum(message, window.bytes(), window.start() + TIME_BYTES + 1, window.start() + checksumAt)) {
            return 0;
        }
        // Version 2 leaves out the zeros at a payload's end.
        Arrays.fill(payload.array(), (byte) 0);
        payload.put(0, window.bytes(), window.start() + payloadAt, checksumAt - payloadAt);
        int system = window.at(idAt - 2);
        Vehicle vehicle = vehicles.computeIfAbsent(system, _ -> new Vehicle());
        if (message != GLOBAL_POSITION_INT) {
            describe(vehicle, message);
            out.skip(OTHER_MESSAGE, place);
        } else if (vehicle.simulated) {
            out.skip(Skip.NOT_REAL, place);
        } else {
            report(ByteBuffer.wrap(window.bytes()).getLong(window.start()) / 1000, system, vehicle);
        }
        return length;
    }

    private void describe(Vehicle vehicle, int message) {
        if (message == GPS_RAW_INT) {
            float statedM = Math.min(Integer.toUnsignedLong(payload.getInt(34)) / 1000f, DEAD_RECKONED_ERROR_M);
            vehicle.errM = payload.get(28) < FIX_2D ? DEAD_RECKONED_ERROR_M : Math.max(ERROR_M, statedM);
        } else if (payload.get(5) != NO_AUTOPILOT) { // Cameras and gimbals send heartbeats too.
            vehicle.kind = switch (payload.get(4)) {
                case 11, 12 -> Kind.VESSEL; // A boat or a submarine.
                case 5, 10 -> Kind.UNKNOWN; // An antenna tracker or a rover.
                default -> Kind.DRONE;
            };
            vehicle.simulated = (payload.get(6) & HARDWARE_IN_THE_LOOP) != 0;
            vehicle.emergency = payload.get(7) == STATE_EMERGENCY ? Emergency.DISTRESS : Emergency.NONE;
        }
    }

    private void report(long timeMs, int system, Vehicle vehicle) {
        int row = out.begin(sensor, timeMs, payload.getInt(4) / 1e7, payload.getInt(8) / 1e7, vehicle.kind, place);
        if (row >= 0) {
            Observations batch = out.batch();
            double north = payload.getShort(20) / 100.0;
            double east = payload.getShort(22) / 100.0;
            double heading = payload.getChar(26) / 100.0;
            batch.errM[row] = vehicle.errM;
            batch.condition[row] =
                    Condition.of(vehicle.emergency, NavStatus.UNKNOWN, heading < 360 ? heading : Double.NaN);
            batch.altM[row] = vehicle.kind == Kind.VESSEL ? Float.NaN : payload.getInt(12) / 1000f;
            batch.speedMps[row] = (float) Math.sqrt(east * east + north * north);
            batch.courseDeg[row] = (float) Units.bearing(east, north);
            // Nearly every vehicle is system 1, so the number means something only with its link's name.
            batch.setIdentity(row, "uas:" + batch.sensor[row] + "-" + system);
            out.commit(place);
        }
    }
}
