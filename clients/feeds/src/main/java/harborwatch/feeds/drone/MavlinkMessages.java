package harborwatch.feeds.drone;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Repeats;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.NavStatus;
import harborwatch.model.Observations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** What MAVLink systems say of themselves. Offsets are those of the fields on the wire, where the widest come first. */
final class MavlinkMessages {
    static final Skip NO_POSITION = Skip.noPosition("a MAVLink message without a position to use");

    private static final int MAX_SYSTEMS = 10_000;
    // What ground stations call themselves, which tells them before their first heartbeat.
    private static final int GROUND_SYSTEM = 255;
    private static final int GROUND_COMPONENT = 190;
    private static final int AUTOPILOT_COMPONENT = 1;
    private static final int NO_AUTOPILOT = 8;
    private static final int HARDWARE_IN_THE_LOOP = 32;
    private static final int STATE_EMERGENCY = 6;
    private static final int STATE_FLIGHT_TERMINATION = 8;
    private static final int UTM_EMERGENCY = 16;
    private static final int UTM_NO_CONTROL = 32;
    // Sources of an emergency, beside the components whose heartbeats give one.
    private static final int BY_UTM = 256;
    private static final int BY_REMOTE_ID = 257;
    /** The types of heartbeat that a part of a vehicle sends, such as a camera, a battery or a parachute. */
    private static final Set<Integer> ACCESSORIES =
            Set.of(18, 26, 27, 30, 32, 33, 34, 36, 37, 38, 39, 40, 41, 42, 44, 48, 49);

    private static final int FIX_2D = 2;
    private static final int UNKNOWN_16 = 0xffff;
    private static final int ADDRESS_BYTES = 20;
    private static final int POSITION_BYTES = 28;
    private static final long YEAR_2005_US = 1_104_537_600_000_000L;
    private static final float ERROR_M = 5;
    private static final float DEAD_RECKONED_ERROR_M = 50;
    /** A receiver's raw fixes stand in for the autopilot's positions once those have been missing for this long. */
    private static final long RAW_AFTER_MS = 3_000;

    private static final Skip GROUND_STATION = Skip.noPosition("the position of a ground station or its antenna");
    private static final Skip UNTIMED =
            Skip.needsOption("a bare frame has no time before the first SYSTEM_TIME; give --date to count from boot");

    private record Address(String link, int system) {}

    /** What a system's other messages have said of it. */
    private static final class Vehicle {
        final Sensor sensor;
        final BitSet groundComponents = new BitSet();
        final BitSet distressBySource = new BitSet();
        final Repeats repeats = new Repeats();
        String identity;
        Kind kind = Kind.DRONE;
        boolean hasAutopilot;
        boolean simulated;
        boolean hasMainAutopilot;
        boolean sendsPositions;
        float errM = ERROR_M;
        long onlyRawSinceMs = NO_TIME;
        // For frames that come with no time.
        long bootedAtMs = NO_TIME;
        long sinceBootMs;

        Vehicle(Sensor sensor, int system) {
            this.sensor = sensor;
            // Nearly every vehicle is system 1, so the number means something only with its link's name.
            identity = "uas:" + sensor.name() + "-" + system;
            groundComponents.set(GROUND_COMPONENT);
        }
    }

    private final Decoding out;
    private final byte[] bytes;
    private final ByteBuffer payload;
    private final Supplier<String> place;
    private final MavlinkTraffic traffic;
    private final RemoteIds remoteIds;
    private final Map<Address, Vehicle> vehicles = new Recent<>(MAX_SYSTEMS);
    private final Map<ByteBuffer, Vehicle> senderOfPosition = new Recent<>(MAX_SYSTEMS);

    /** {@code bytes} holds the payload of each message in turn. */
    MavlinkMessages(Decoding out, byte[] bytes, Supplier<String> place) {
        this.out = out;
        this.payload = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        this.bytes = bytes;
        this.place = place;
        this.traffic = new MavlinkTraffic(out, bytes, place);
        this.remoteIds = new RemoteIds(out, place);
    }

    void decode(MavlinkMessage message, String link, int system, int component, long receivedMs) {
        Vehicle vehicle = vehicles.computeIfAbsent(
                new Address(link, system), _ -> new Vehicle(out.sensor("mavlink", link), system));
        if (message == MavlinkMessage.GLOBAL_POSITION_INT) {
            vehicle.sinceBootMs = Integer.toUnsignedLong(payload.getInt(0));
            if (!link.isEmpty()) {
                recognise(vehicle, system);
            }
        }
        boolean onGround = vehicle.hasAutopilot
                ? vehicle.groundComponents.get(component)
                : (system == GROUND_SYSTEM && component != AUTOPILOT_COMPONENT)
                        || component == GROUND_COMPONENT
                        || vehicle.groundComponents.cardinality() > 1;
        long timeMs = receivedMs == NO_TIME ? ownTime(vehicle) : receivedMs;
        switch (message) {
            case HEARTBEAT -> onHeartbeat(vehicle, component, timeMs);
            case SYSTEM_TIME -> onSystemTime(vehicle);
            case UTM_GLOBAL_POSITION ->
                onState(vehicle, BY_UTM, payload.get(68) == UTM_EMERGENCY || payload.get(68) == UTM_NO_CONTROL, timeMs);
            case GPS_RAW_INT -> onRawFix(vehicle, onGround, timeMs);
            case OPEN_DRONE_ID_BASIC_ID -> {
                remoteIds.onBasicId(transmitter(vehicle, 2), payload.get(22), payload.get(23), bytes, 24);
                out.skip(NO_POSITION, place);
            }
            default -> {
                if (timeMs == NO_TIME) {
                    out.skip(UNTIMED, place);
                } else {
                    onReport(message, vehicle, onGround, timeMs);
                }
            }
        }
    }

    private void onReport(MavlinkMessage message, Vehicle vehicle, boolean onGround, long timeMs) {
        switch (message) {
            case GLOBAL_POSITION_INT -> onGlobalPosition(vehicle, onGround, timeMs);
            case HIGH_LATENCY2 -> onHighLatency(vehicle, onGround, timeMs);
            case ADSB_VEHICLE -> traffic.onAircraft(vehicle.sensor, timeMs);
            case AIS_VESSEL -> traffic.onVessel(vehicle.sensor, timeMs);
            case OPEN_DRONE_ID_LOCATION -> onRemoteIdLocation(vehicle, timeMs);
            case OPEN_DRONE_ID_MESSAGE_PACK ->
                remoteIds.onMessages(transmitter(vehicle, 2), bytes, 24, payload.get(23), timeMs);
            default -> throw new IllegalStateException(message + " reports no position");
        }
    }

    /** A vehicle that is relayed over two links sends the very same positions on both, and keeps its first name. */
    private void recognise(Vehicle vehicle, int system) {
        if (payload.getLong(4) != 0) {
            byte[] position = Arrays.copyOf(bytes, POSITION_BYTES + 1);
            position[POSITION_BYTES] = (byte) system;
            Vehicle first = senderOfPosition.putIfAbsent(ByteBuffer.wrap(position), vehicle);
            if (first != null && !vehicle.sendsPositions) {
                vehicle.identity = first.identity;
            }
        }
    }

    private long ownTime(Vehicle vehicle) {
        if (vehicle.bootedAtMs == NO_TIME && out.options().date() != null) {
            vehicle.bootedAtMs = out.firstMidnightMs("the frames have no times");
        }
        return vehicle.bootedAtMs == NO_TIME ? NO_TIME : vehicle.bootedAtMs + vehicle.sinceBootMs;
    }

    private void onSystemTime(Vehicle vehicle) {
        vehicle.sinceBootMs = Integer.toUnsignedLong(payload.getInt(8));
        if (payload.getLong(0) > YEAR_2005_US) {
            vehicle.bootedAtMs = payload.getLong(0) / 1000 - vehicle.sinceBootMs;
        }
        out.skip(NO_POSITION, place);
    }

    private void onHeartbeat(Vehicle vehicle, int component, long timeMs) {
        int type = payload.get(4);
        // An antenna tracker, a ground station or a charging station.
        boolean onGround = type == 5 || type == 6 || type == 31;
        vehicle.groundComponents.set(component, onGround || component == GROUND_COMPONENT);
        // Cameras and gimbals send heartbeats too, and some of them name an autopilot.
        if (!onGround && payload.get(5) != NO_AUTOPILOT && !ACCESSORIES.contains(type)) {
            vehicle.hasAutopilot = true;
            vehicle.hasMainAutopilot |= component == AUTOPILOT_COMPONENT;
            if (component == AUTOPILOT_COMPONENT || !vehicle.hasMainAutopilot) {
                vehicle.kind = kindOf(type);
                vehicle.simulated = (payload.get(6) & HARDWARE_IN_THE_LOOP) != 0;
            }
            onState(
                    vehicle,
                    component,
                    payload.get(7) == STATE_EMERGENCY || payload.get(7) == STATE_FLIGHT_TERMINATION,
                    timeMs);
        } else {
            out.skip(NO_POSITION, place);
        }
    }

    /** Each source's word is kept apart, since one may know of an emergency that the others do not. */
    private void onState(Vehicle vehicle, int source, boolean inDistress, long timeMs) {
        vehicle.distressBySource.set(source, inDistress);
        if (inDistress
                && !vehicle.simulated
                && timeMs != NO_TIME
                && vehicle.repeats.isDue(Emergency.DISTRESS, timeMs)) {
            out.signals().report(vehicle.sensor, vehicle.identity, Emergency.DISTRESS, timeMs, place);
        } else {
            out.skip(NO_POSITION, place);
        }
    }

    private static Kind kindOf(int type) {
        return switch (type) {
            case 11, 12 -> Kind.VESSEL; // A boat or a submarine.
            case 10, 46 -> Kind.UNKNOWN; // On wheels or on legs.
            default -> Kind.DRONE;
        };
    }

    private void onGlobalPosition(Vehicle vehicle, boolean onGround, long timeMs) {
        int row = begin(vehicle, onGround, timeMs, 4, payload.getInt(12) / 1000f, payload.getChar(26) / 100.0);
        if (row >= 0) {
            double north = payload.getShort(20) / 100.0;
            double east = payload.getShort(22) / 100.0;
            out.batch().speedMps[row] = (float) Math.sqrt(east * east + north * north);
            out.batch().courseDeg[row] = (float) Units.bearing(east, north);
            vehicle.onlyRawSinceMs = NO_TIME;
            out.commit(place);
        }
    }

    /** All that a vehicle sends over a satellite link. It has a heading but no course. */
    private void onHighLatency(Vehicle vehicle, boolean onGround, long timeMs) {
        vehicle.kind = kindOf(payload.get(24));
        int row = begin(vehicle, onGround, timeMs, 4, payload.getShort(14), (payload.get(26) & 0xff) * 2);
        if (row >= 0) {
            out.batch().speedMps[row] = (payload.get(31) & 0xff) / 5f;
            out.batch().errM[row] = DEAD_RECKONED_ERROR_M;
            out.commit(place);
        }
    }

    private void onRawFix(Vehicle vehicle, boolean onGround, long timeMs) {
        boolean hasFix = payload.get(28) >= FIX_2D;
        float statedM = Math.min(Integer.toUnsignedLong(payload.getInt(34)) / 1000f, DEAD_RECKONED_ERROR_M);
        vehicle.errM = hasFix ? Math.max(ERROR_M, statedM) : DEAD_RECKONED_ERROR_M;
        vehicle.onlyRawSinceMs = vehicle.onlyRawSinceMs == NO_TIME ? timeMs : vehicle.onlyRawSinceMs;
        if (!hasFix || timeMs == NO_TIME || timeMs - vehicle.onlyRawSinceMs < RAW_AFTER_MS) {
            out.skip(NO_POSITION, place);
            return;
        }
        float altM = payload.get(28) == FIX_2D ? Float.NaN : payload.getInt(16) / 1000f;
        int row = begin(vehicle, onGround, timeMs, 8, altM, Double.NaN);
        if (row >= 0) {
            out.batch().speedMps[row] = payload.getChar(24) == UNKNOWN_16 ? Float.NaN : payload.getChar(24) / 100f;
            out.batch().courseDeg[row] = payload.getChar(26) < 36_000 ? payload.getChar(26) / 100f : Float.NaN;
            out.commit(place);
        }
    }

    /** Starts an observation of the vehicle itself, as {@link Decoding#begin} does. */
    private int begin(Vehicle vehicle, boolean onGround, long timeMs, int latAt, float altM, double headingDeg) {
        if (onGround || vehicle.simulated) {
            out.skip(onGround ? GROUND_STATION : Skip.NOT_REAL, place);
            return -1;
        }
        double lat = payload.getInt(latAt) / 1e7;
        int row = out.begin(vehicle.sensor, timeMs, lat, payload.getInt(latAt + 4) / 1e7, vehicle.kind, place);
        if (row >= 0) {
            Observations batch = out.batch();
            Emergency emergency = vehicle.distressBySource.isEmpty() ? Emergency.NONE : Emergency.DISTRESS;
            vehicle.repeats.onPassedOn(emergency, timeMs);
            batch.errM[row] = vehicle.errM;
            batch.altM[row] = vehicle.kind == Kind.VESSEL ? Float.NaN : altM;
            batch.condition[row] =
                    Condition.of(emergency, NavStatus.UNKNOWN, headingDeg < 360 ? headingDeg : Double.NaN);
            batch.setIdentity(row, vehicle.identity);
            vehicle.sendsPositions = true;
        }
        return row;
    }

    private void onRemoteIdLocation(Vehicle vehicle, long timeMs) {
        String transmitter = transmitter(vehicle, 32);
        int status = payload.get(52);
        // An autopilot also tells its own transmitter where it is, which must not make a second drone of it.
        if (transmitter.equals(vehicle.identity) && (vehicle.sendsPositions || vehicle.simulated)) {
            onState(vehicle, BY_REMOTE_ID, status == RemoteIds.EMERGENCY, timeMs);
            return;
        }
        var location = new RemoteIds.Location(
                status,
                payload.getInt(0),
                payload.getInt(4),
                payload.getFloat(12),
                payload.getFloat(8),
                payload.getChar(26) / 100f,
                payload.getChar(24) / 100f,
                payload.get(54),
                payload.getFloat(20));
        remoteIds.onLocation(transmitter, location, timeMs);
    }

    /** A receiver says whom it heard. A drone that speaks of itself leaves that field empty. */
    private String transmitter(Vehicle vehicle, int at) {
        boolean own = (payload.getLong(at) | payload.getLong(at + 8) | payload.getInt(at + 16)) == 0;
        return own ? vehicle.identity : HexFormat.of().formatHex(bytes, at, at + ADDRESS_BYTES);
    }
}
