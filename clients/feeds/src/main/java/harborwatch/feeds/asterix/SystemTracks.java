package harborwatch.feeds.asterix;

import harborwatch.model.Identity;
import harborwatch.model.TrackRows;
import harborwatch.model.ViewReader.Track;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;

/** Writes tracks as CAT062. The special purpose field says that they are ours, so that a feed does not take them back in. */
public final class SystemTracks {
    /** Where a record stands among those of its track number. */
    public enum Place {
        FIRST(0x20),
        BETWEEN(0),
        LAST(0x40);

        private final int flag;

        Place(int flag) {
            this.flag = flag;
        }
    }

    private static final int CATEGORY = 62;
    private static final int STATUS_CATEGORY = 65;
    private static final int STATUS_BYTES = 12;
    private static final int LONGEST_RECORD_BYTES = 64;

    /** So a block fits one datagram on Ethernet. */
    private static final int RECORDS_IN_A_BLOCK = 22;

    private static final byte[] MARK = "HARBOR".getBytes(StandardCharsets.US_ASCII);
    private static final int FX = 1;
    private static final long DAY_MS = 86_400_000;
    private static final double ALTITUDE_STEP_M = 6.25 * 0.3048;
    private static final int CALLSIGN_CHARS = 8;

    private SystemTracks() {}

    /** {@code source} is the SAC and the SIC. */
    public static byte[] record(int source, int number, Track track, Place place) {
        boolean hasCallsign = !track.callsign.isBlank();
        boolean hasAddress = track.identity.startsWith("icao:") && !Identity.needsText(Identity.keyOf(track.identity));
        boolean hasAltitude = Float.isFinite(track.altM);
        ByteBuffer out = ByteBuffer.allocate(LONGEST_RECORD_BYTES);
        // Items 010, 070, 105 and 185; 245, 380, 040 and 080; 130; none; the special purpose field.
        put(
                out,
                0x9a | FX,
                (hasCallsign ? 0x20 : 0) | (hasAddress ? 0x10 : 0) | 0x0c | FX,
                (hasAltitude ? 0x10 : 0) | FX,
                FX,
                0x02);
        out.putShort((short) source);
        putTimeOfDay(out, track.time);
        out.putInt(angle(track.latE7)).putInt(Math.min(angle(track.lonE7), (1 << 25) - 1));
        out.putShort(steps(track.eastMps * 4)).putShort(steps(track.northMps * 4));
        if (hasCallsign) {
            putLow(out, callsign(track.callsign), 7);
        }
        if (hasAddress) {
            putLow(out.put((byte) 0x80), Identity.keyOf(track.identity), 3);
        }
        putStatus(out.putShort((short) number), track, place);
        if (hasAltitude) {
            out.putShort(steps(track.altM / ALTITUDE_STEP_M));
        }
        out.put((byte) (1 + Long.BYTES + MARK.length)).putLong(track.id).put(MARK);
        return Arrays.copyOf(out.array(), out.position());
    }

    public static List<byte[]> blocks(List<byte[]> records) {
        return records.stream()
                .gather(Gatherers.windowFixed(RECORDS_IN_A_BLOCK))
                .map(SystemTracks::block)
                .toList();
    }

    /** A CAT065 block that says whether the service is degraded or operational. */
    public static byte[] status(int source, boolean isDegraded, long nowMs) {
        ByteBuffer out =
                ByteBuffer.allocate(STATUS_BYTES).put((byte) STATUS_CATEGORY).putShort((short) STATUS_BYTES);
        // Items 010, 000, 015, 030 and 040.
        put(out, 0xf4);
        put(out.putShort((short) source), 1, 0);
        putTimeOfDay(out, nowMs);
        put(out, isDegraded ? 0x40 : 0);
        return out.array();
    }

    private static void putTimeOfDay(ByteBuffer out, long timeMs) {
        putLow(out, Math.floorMod(timeMs, DAY_MS) * 128 / 1000, 3);
    }

    static boolean isOwn(DataRecord record) {
        return record.endsWith(MARK);
    }

    private static byte[] block(List<byte[]> records) {
        int length = 3 + records.stream().mapToInt(record -> record.length).sum();
        ByteBuffer out = ByteBuffer.allocate(length).put((byte) CATEGORY).putShort((short) length);
        records.forEach(out::put);
        return out.array();
    }

    /** CNF; TSB or TSE; nothing; CST; and EMS as a general emergency. */
    private static void putStatus(ByteBuffer out, Track track, Place place) {
        int tentative = (track.flags & TrackRows.FLAG_UNCONFIRMED) != 0 ? 0x02 : 0;
        int coasting = (track.flags & TrackRows.FLAG_COASTING) != 0 ? 0x80 : 0;
        put(out, tentative | FX, place.flag | FX, FX, coasting | FX, track.inDistress ? 0x08 : 0);
    }

    private static long callsign(String text) {
        long packed = 0;
        for (int at = 0; at < CALLSIGN_CHARS; at++) {
            char each = at < text.length() ? Character.toUpperCase(text.charAt(at)) : ' ';
            boolean fits = (each >= 'A' && each <= 'Z') || (each >= '0' && each <= '9');
            packed = packed << 6 | ((fits ? each : ' ') & 0x3f);
        }
        return packed;
    }

    private static int angle(int degreesE7) {
        return (int) Math.round(degreesE7 / 180e7 * (1 << 25));
    }

    private static short steps(double count) {
        return (short) Math.clamp(Math.round(count), Short.MIN_VALUE, Short.MAX_VALUE);
    }

    private static void put(ByteBuffer out, int... octets) {
        Arrays.stream(octets).forEach(octet -> out.put((byte) octet));
    }

    private static void putLow(ByteBuffer out, long value, int octets) {
        for (int left = octets - 1; left >= 0; left--) {
            out.put((byte) (value >> (Byte.SIZE * left)));
        }
    }
}
