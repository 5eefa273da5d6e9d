package harborwatch.benchmarks.decoders;

import static java.nio.charset.StandardCharsets.UTF_8;

import harborwatch.feeds.adsb.ModeSDecoder;
import harborwatch.feeds.ais.AisSentences;
import harborwatch.feeds.asterix.RadarBlocks;
import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.drone.MavlinkDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Formatter;
import java.util.HexFormat;
import java.util.Locale;

/** One made-up report in each format, with the optional fields that real senders include. */
final class Encodings {
    static final RadarBlocks RADAR = new RadarBlocks(0x0701, new Site(Fix.CENTRE_LAT, Fix.CENTRE_LON, 120));
    static final String CSV_HEADER =
            "MMSI,BaseDateTime,LAT,LON,SOG,COG,Heading,VesselName,IMO,CallSign,VesselType,Status,Length,Width,Draft\n";

    private static final int FIRST_MMSI = 503_000_000;
    private static final int FIRST_ADDRESS = 0x7c0000;

    private Encodings() {}

    /** One report in eight comes with a two-part static message. */
    static byte[] ais(Fix fix) {
        int mmsi = FIRST_MMSI + fix.craft();
        String tags = AisSentences.tagBlock("s:r" + fix.craft() % 7 + ",c:" + fix.timeMs() / 1000);
        Bits position =
                AisSentences.position(mmsi, fix.timeMs(), fix.lat(), fix.lon(), fix.speedMps(), fix.courseDeg());
        String name = (int) fix.courseDeg() % 8 == 0
                ? tags + AisSentences.sentences(AisSentences.staticData(mmsi, "SHIP " + fix.craft(), "VH7"), 'B', 3)
                : "";
        return (name + tags + AisSentences.sentences(position, 'A', 0)).getBytes(UTF_8);
    }

    static byte[] csv(Fix fix) {
        return text(
                "%d,%s,%.5f,%.5f,%.1f,%.1f,511.0,\"SHIP, %d\",IMO9134270,VH7,70,0,294,32,12.2\n",
                FIRST_MMSI + fix.craft(),
                Instant.ofEpochMilli(fix.timeMs()).toString().replace("Z", ""),
                fix.lat(),
                fix.lon(),
                fix.speedMps() / Units.KNOT,
                fix.courseDeg(),
                fix.craft());
    }

    static byte[] cat048(Fix fix) {
        return RADAR.plot(fix.timeMs(), fix.lat(), fix.lon(), fix.altM(), FIRST_ADDRESS + fix.craft());
    }

    /** In a final format frame. */
    static byte[] cat062(Fix fix) {
        var frame = ByteBuffer.allocate(60).putShort((short) 60).put(new byte[6]);
        frame.put((byte) 62).putShort((short) 48);
        // Items 010, 070, 105, 185, 060, 380, 040, 080, 290 and 136.
        frame.put(HexFormat.of().parseHex("9b5f20" + "0702"));
        putThreeBytes(frame, (int) (fix.timeMs() % Units.DAY / 1000 * 128));
        frame.putInt((int) Math.round(fix.lat() / 180 * (1 << 25)))
                .putInt((int) Math.round(fix.lon() / 180 * (1 << 25)));
        frame.putShort((short) (4 * fix.speedMps() * Math.sin(Math.toRadians(fix.courseDeg()))));
        frame.putShort((short) (4 * fix.speedMps() * Math.cos(Math.toRadians(fix.courseDeg()))));
        frame.putShort((short) 0x0b0c).put((byte) 0xc0);
        putThreeBytes(frame, FIRST_ADDRESS + fix.craft());
        frame.put(HexFormat.of().parseHex("446071cb3d20")).putShort((short) fix.craft());
        frame.put(HexFormat.of().parseHex("01010100" + "f0010203" + "04"));
        frame.putShort((short) Math.round(fix.altM() / 7.62));
        return frame.putInt(0xa5a5a5a5).array();
    }

    static byte[] sbs(Fix fix) {
        String time = Instant.ofEpochMilli(fix.timeMs())
                .toString()
                .replace('-', '/')
                .replace('T', ',')
                .replace("Z", ".000");
        return text(
                "MSG,3,1,1,%06X,1,%s,%s,,%.0f,,,%.5f,%.5f,,,0,0,0,0\r\n",
                FIRST_ADDRESS + fix.craft(), time, time, fix.altM() / Units.FOOT, fix.lat(), fix.lon());
    }

    /** An even frame and an odd one. The odd one always gives a position, and the even one mostly does. */
    static byte[] modeS(Fix fix) {
        return text("%d,%s\n%1$d,%s\n", fix.timeMs() / 1000, squitter(fix, 0), squitter(fix, 1));
    }

    static byte[] cot(Fix fix) {
        return text(
                """
                <?xml version="1.0" encoding="UTF-8" standalone="yes"?>
                <event version="2.0" uid="1596F%07d" type="a-f-A-M-H-Q" how="m-g" time="%s" start="%2$s" stale="%2$s">\
                <point lat="%.7f" lon="%.7f" hae="%.1f" ce="4.0" le="9999999.0"/><detail><contact callsign="UAS %1$d"/>\
                <track course="%.1f" speed="%.2f"/><remarks>survey &amp; patrol</remarks></detail></event>
                """,
                fix.craft(),
                Instant.ofEpochMilli(fix.timeMs()),
                fix.lat(),
                fix.lon(),
                fix.altM(),
                fix.courseDeg(),
                fix.speedMps());
    }

    static byte[] mavlink(Fix fix) {
        var entry = ByteBuffer.allocate(48).putLong(fix.timeMs() * 1000).order(ByteOrder.LITTLE_ENDIAN);
        entry.put(new byte[] {(byte) 0xfd, 28, 0, 0, 0, (byte) fix.craft(), 1, 33, 0, 0});
        entry.putInt(0).putInt((int) (fix.lat() * 1e7)).putInt((int) (fix.lon() * 1e7));
        entry.putInt((int) (fix.altM() * 1000)).putInt(0).putShort((short) (fix.speedMps() * 100));
        entry.putInt(0).putShort((short) -1);
        return entry.putShort((short) MavlinkDecoder.checksum(33, entry.array(), 9, 46))
                .array();
    }

    static byte[] observation(Fix fix) {
        return text(
                "{\"sensor\":\"ais-03\",\"seq\":%d,\"time\":%d,\"lat\":%.6f,\"lon\":%.6f,\"err_m\":8,\"kind\":\"vessel\","
                        + "\"identity\":\"mmsi:%d\"}\n",
                (long) (fix.courseDeg() * 1e9), fix.timeMs(), fix.lat(), fix.lon(), FIRST_MMSI + fix.craft());
    }

    /** For packets of bare IPv4. */
    static byte[] pcapHeader() {
        return HexFormat.of().parseHex("a1b2c3d4000200040000000000000000" + "0000ffff00000065");
    }

    /** A datagram to port 8600, where Wireshark expects ASTERIX. */
    static byte[] pcapPacket(long timeMs, byte[] payload) {
        int length = 28 + payload.length;
        return ByteBuffer.allocate(16 + length)
                .putInt((int) (timeMs / 1000))
                .putInt(0)
                .putInt(length)
                .putInt(length)
                .putInt(0x45000000 | length)
                .put(HexFormat.of().parseHex("00000000401100007f0000017f000001" + "21982198"))
                .putInt((8 + payload.length) << 16)
                .put(payload)
                .array();
    }

    private static String squitter(Fix fix, int parity) {
        double cosLat = Math.cos(Math.toRadians(fix.lat()));
        int zones = (int) (2 * Math.PI / Math.acos(1 - (1 - Math.cos(Math.PI / 30)) / (cosLat * cosLat)));
        long altitude = Math.round((fix.altM() / Units.FOOT + 1000) / 25);
        Bits frame = new Bits()
                .append(0x8d, 8)
                .append(FIRST_ADDRESS + fix.craft(), 24)
                .append(11 << 3, 8);
        frame.append(altitude >> 4, 7).append(1, 1).append(altitude, 4).append(parity, 2);
        frame.append(Math.round(fix.lat() / 360 * (60 - parity) * (1 << 17)), 17);
        frame.append(Math.round(fix.lon() / 360 * (zones - parity) * (1 << 17)), 17);
        frame.append(ModeSDecoder.parity(frame), 24);
        return "%07X%07X%07X%07X"
                .formatted(
                        frame.unsigned(0, 28), frame.unsigned(28, 28), frame.unsigned(56, 28), frame.unsigned(84, 28));
    }

    private static void putThreeBytes(ByteBuffer buffer, int value) {
        buffer.put((byte) (value >> 16)).putShort((short) value);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static byte[] text(String template, Object... values) {
        return new Formatter(Locale.ROOT).format(template, values).toString().getBytes(UTF_8);
    }
}
