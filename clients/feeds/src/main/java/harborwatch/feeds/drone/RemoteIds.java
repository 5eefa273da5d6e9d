package harborwatch.feeds.drone;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Repeats;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Ascii;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remote ID (OpenDroneID, ASTM F3411). A drone's name and its location come apart, and are joined by transmitter. */
final class RemoteIds {
    static final int MESSAGE_BYTES = 25;
    static final int MAX_IN_PACK = 9;
    static final int EMERGENCY = 3;

    private static final int BASIC_ID = 0;
    private static final int LOCATION = 1;
    private static final int SERIAL_NUMBER = 1;
    private static final int REGISTRATION = 2;
    private static final int ID_BYTES = 20;
    private static final int GROUND_OBSTACLE = 14;
    private static final float UNKNOWN_ALTITUDE_M = -1000;
    private static final float UNKNOWN_SPEED_MPS = 255;
    /** One standard deviation for each accuracy code. Most transmitters that state none have an ordinary fix. */
    private static final float[] ERROR_M = {30, 7_559, 3_024, 1_512, 756, 378, 227, 76, 38, 12, 5, 5, 5};

    private static final Skip NO_LOCATION = Skip.noPosition("a Remote ID message without the drone's location");

    /** In the standard's own units and with its own values for what is unknown. */
    record Location(
            int status,
            int latE7,
            int lonE7,
            float geodeticM,
            float barometricM,
            float speedMps,
            float courseDeg,
            int accuracy,
            float secondOfHour) {}

    private static final class Drone {
        @Nullable
        String identity;

        int idType = Integer.MAX_VALUE;
        int idsHeard;
        boolean isObstacle;
        final Repeats repeats = new Repeats();

        @Nullable
        Sighting last;

        /** A drone may send two names by turns. Only the serial number is used before the other has had its turn. */
        boolean isNamed() {
            return idType == SERIAL_NUMBER || idsHeard > 1;
        }
    }

    private final Decoding out;
    private final Supplier<String> place;
    private final Sensor sensor;
    private final Map<String, Drone> drones = new Recent<>(20_000);
    private final DroneClocks clocks = new DroneClocks();
    private long lastMs = NO_TIME;

    RemoteIds(Decoding out, Supplier<String> place) {
        this.out = out;
        this.place = place;
        this.sensor = out.sensor("remote-id", "");
    }

    /** Decodes messages as they are broadcast. The caller has {@code count} of them, or a whole pack's room. */
    void onMessages(String transmitter, byte[] bytes, int from, int count, long receivedMs) {
        int to = from + Math.clamp(count, 0, MAX_IN_PACK) * MESSAGE_BYTES;
        // A pack that names its drone stands alone, for a relay may send many drones' packs from one address.
        Drone drone = count > 1 && has(BASIC_ID, bytes, from, to) ? new Drone() : drone(transmitter);
        drones.put(transmitter, drone);
        for (int at = from; at < to; at += MESSAGE_BYTES) {
            if (type(bytes, at) == BASIC_ID) {
                drone.idsHeard += count > 1 ? 1 : 0;
                onBasicId(transmitter, bytes[at + 1] >> 4 & 0xf, bytes[at + 1] & 0xf, bytes, at + 2);
            }
        }
        for (int at = from; at < to; at += MESSAGE_BYTES) {
            if (type(bytes, at) == LOCATION) {
                onLocation(transmitter, location(bytes, at), receivedMs);
            }
        }
        if (!has(LOCATION, bytes, from, to)) {
            out.skip(NO_LOCATION, place);
        }
    }

    void onBasicId(String transmitter, int idType, int craftType, byte[] bytes, int idAt) {
        Drone drone = drone(transmitter);
        drone.isObstacle = craftType == GROUND_OBSTACLE;
        String id = idType <= REGISTRATION
                ? Decoding.printable(Ascii.padded(bytes, idAt, ID_BYTES), ID_BYTES)
                : HexFormat.of().formatHex(bytes, idAt, idAt + ID_BYTES).replaceFirst("(00)+$", "");
        // Some transmitters send their serial number with no type.
        int rank = Math.max(idType, SERIAL_NUMBER);
        if (id != null && !id.isEmpty()) {
            drone.idsHeard++;
            if (rank <= drone.idType) {
                drone.idType = rank;
                drone.identity = "uas:" + id;
            }
        }
    }

    void onLocation(String transmitter, Location location, long receivedMs) {
        Drone drone = drone(transmitter);
        if (drone.isObstacle) {
            out.skip(Skip.OBSTACLE, place);
            return;
        }
        long timeMs =
                timeOf(Objects.requireNonNullElse(drone.identity, transmitter), location.secondOfHour, receivedMs);
        if (location.status == EMERGENCY && !Decoding.isPlace(location.latE7 / 1e7, location.lonE7 / 1e7)) {
            onEmergencyWithoutFix(drone, timeMs);
            return;
        }
        int row = out.begin(sensor, timeMs, location.latE7 / 1e7, location.lonE7 / 1e7, Kind.DRONE, place);
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        float altM = location.geodeticM > UNKNOWN_ALTITUDE_M ? location.geodeticM : location.barometricM;
        batch.errM[row] = ERROR_M[location.accuracy > 0 && location.accuracy < ERROR_M.length ? location.accuracy : 0];
        batch.altM[row] = altM > UNKNOWN_ALTITUDE_M ? altM : Float.NaN;
        batch.speedMps[row] = location.speedMps < UNKNOWN_SPEED_MPS ? location.speedMps : Float.NaN;
        batch.courseDeg[row] = location.courseDeg <= 360 ? location.courseDeg : Float.NaN;
        batch.condition[row] =
                Condition.with(Condition.NONE, location.status == EMERGENCY ? Emergency.DISTRESS : Emergency.NONE);
        if (drone.identity != null && drone.isNamed()) {
            batch.setIdentity(row, drone.identity);
        }
        drone.last = Sighting.of(batch, row);
        out.commit(place);
    }

    private void onEmergencyWithoutFix(Drone drone, long timeMs) {
        if (!drone.repeats.isDue(Emergency.DISTRESS, timeMs)) {
            out.skip(NO_LOCATION, place);
        } else if (drone.last != null) {
            out.signals().report(sensor, drone.last, Emergency.DISTRESS, timeMs, place);
        } else {
            String identity = Objects.requireNonNullElse(drone.identity, "a nameless drone");
            out.signals().report(sensor, identity, Emergency.DISTRESS, timeMs, place);
        }
    }

    private long timeOf(String drone, float secondOfHour, long receivedMs) {
        boolean isStated = secondOfHour >= 0 && secondOfHour <= 3600;
        long ofHourMs = isStated ? Math.round(secondOfHour * 1000.0) : 0;
        if (receivedMs != NO_TIME) {
            // Transmitters without a clock send zero for ever.
            long earliestMs = out.sender().isInBurst() ? out.sender().earliestMs() : receivedMs;
            return ofHourMs == 0 ? receivedMs : clocks.timeOf(drone, ofHourMs, earliestMs, receivedMs);
        }
        if (lastMs == NO_TIME) {
            lastMs = out.firstMidnightMs("Remote ID has times within the hour, but no hours or dates") + ofHourMs;
        }
        lastMs = isStated ? Units.nearest(lastMs, ofHourMs, Units.HOUR) : lastMs;
        return lastMs;
    }

    private Drone drone(String transmitter) {
        return drones.computeIfAbsent(transmitter, _ -> new Drone());
    }

    private static Location location(byte[] bytes, int at) {
        ByteBuffer message = ByteBuffer.wrap(bytes, at, MESSAGE_BYTES).slice().order(ByteOrder.LITTLE_ENDIAN);
        int flags = message.get(1);
        int speed = message.get(3) & 0xff;
        return new Location(
                flags >> 4 & 0xf,
                message.getInt(5),
                message.getInt(9),
                message.getChar(15) / 2f + UNKNOWN_ALTITUDE_M,
                message.getChar(13) / 2f + UNKNOWN_ALTITUDE_M,
                (flags & 1) == 0 ? speed * 0.25f : speed * 0.75f + 255 * 0.25f,
                (message.get(2) & 0xff) + ((flags & 2) == 0 ? 0 : 180),
                message.get(19) & 0xf,
                message.getChar(21) / 10f);
    }

    private static boolean has(int type, byte[] bytes, int from, int to) {
        for (int at = from; at < to; at += MESSAGE_BYTES) {
            if (type(bytes, at) == type) {
                return true;
            }
        }
        return false;
    }

    private static int type(byte[] bytes, int at) {
        return bytes[at] >> 4 & 0xf;
    }
}
