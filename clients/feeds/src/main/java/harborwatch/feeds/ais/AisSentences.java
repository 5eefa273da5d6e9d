package harborwatch.feeds.ais;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Units;
import java.util.HexFormat;

/** Writes AIS as a receiver would. Every line ends in CR LF. */
public final class AisSentences {
    private static final int PAYLOAD_CHARS = 60;
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private AisSentences() {}

    /** A class A position report. Speed and course may be NaN. */
    public static Bits position(int mmsi, long timeMs, double lat, double lon, double speedMps, double courseDeg) {
        Bits underWay = header(1, mmsi).append(0, 4);
        return appendMotion(underWay, lat, lon, speedMps, courseDeg)
                .append(Math.floorMod(timeMs / 1000, 60), 6)
                .append(0, 25);
    }

    static Bits appendMotion(Bits message, double lat, double lon, double speedMps, double courseDeg) {
        long speed = Double.isNaN(speedMps) ? 1023 : Math.min(1022, Math.round(speedMps / Units.KNOT * 10));
        long course = Double.isNaN(courseDeg) ? 3600 : Math.floorMod(Math.round(courseDeg * 10), 3600);
        return message.append(-128, 8) // No rate of turn.
                .append(speed, 10)
                .append(0, 1)
                .append(Math.round(lon * AisMessages.UNITS_PER_DEGREE), 28)
                .append(Math.round(lat * AisMessages.UNITS_PER_DEGREE), 27)
                .append(course, 12)
                .append(511, 9); // No heading.
    }

    /** A class A static report that gives only a name and a callsign, both in upper case. */
    public static Bits staticData(int mmsi, String name, String callsign) {
        return appendNames(header(5, mmsi), name, callsign).append(0, 2);
    }

    static Bits appendNames(Bits message, String name, String callsign) {
        return message.append(0, 32)
                .appendText(callsign, 7)
                .appendText(name, 20)
                .append(0, 42)
                .append(24 << 6 | 60, 20) // No time of arrival.
                .append(0, 8)
                .appendText("", 20);
    }

    public static Bits header(int type, int mmsi) {
        return new Bits().append(type, 6).append(0, 2).append(mmsi, 30);
    }

    /** The sentences of a message. Those of a multi-part message share the digit {@code id}. */
    public static String sentences(Bits message, char channel, int id) {
        var payload = new StringBuilder();
        int fill = Math.floorMod(-message.length(), 6);
        for (int at = 0; at < message.length(); at += 6) {
            payload.append(Nmea.armour(message.unsigned(at, 6)));
        }
        int total = Math.ceilDiv(payload.length(), PAYLOAD_CHARS);
        var lines = new StringBuilder();
        for (int number = 1; number <= total; number++) {
            int end = Math.min(payload.length(), number * PAYLOAD_CHARS);
            String body = "AIVDM," + total + "," + number + "," + (total == 1 ? "" : id) + "," + channel + ","
                    + payload.substring((number - 1) * PAYLOAD_CHARS, end) + "," + (number == total ? fill : 0);
            lines.append('!').append(withChecksum(body)).append("\r\n");
        }
        return lines.toString();
    }

    /** A tag block, to stand before a sentence. */
    public static String tagBlock(String tags) {
        return "\\" + withChecksum(tags) + "\\";
    }

    public static String withChecksum(String body) {
        byte[] bytes = body.getBytes(US_ASCII);
        return body + "*" + HEX.toHexDigits((byte) Nmea.checksum(bytes, 0, bytes.length));
    }
}
