package harborwatch.feeds.drone;

import org.jspecify.annotations.Nullable;

/** The MAVLink messages that are read. */
enum MavlinkMessage {
    GLOBAL_POSITION_INT(33, 104),
    HEARTBEAT(0, 50),
    SYSTEM_TIME(2, 137),
    GPS_RAW_INT(24, 24),
    HIGH_LATENCY2(235, 179),
    ADSB_VEHICLE(246, 184),
    AIS_VESSEL(301, 243),
    UTM_GLOBAL_POSITION(340, 99),
    OPEN_DRONE_ID_BASIC_ID(12_900, 114),
    OPEN_DRONE_ID_LOCATION(12_901, 254),
    OPEN_DRONE_ID_MESSAGE_PACK(12_915, 94);

    private static final MavlinkMessage[] ALL = values();

    final int id;
    /** The checksum takes in this byte, which is derived from the message's definition. */
    final int seed;

    MavlinkMessage(int id, int seed) {
        this.id = id;
        this.seed = seed;
    }

    static @Nullable MavlinkMessage of(int id) {
        for (MavlinkMessage message : ALL) {
            if (message.id == id) {
                return message;
            }
        }
        return null;
    }
}
