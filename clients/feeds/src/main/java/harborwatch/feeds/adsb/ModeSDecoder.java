package harborwatch.feeds.adsb;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.LineDecoder;
import harborwatch.feeds.text.Timestamps;
import java.util.HexFormat;
import java.util.Map;

/** Raw ADS-B frames in hex, one a line: {@code *8D...;} as receivers serve them on port 30002, or after a time. */
public final class ModeSDecoder extends LineDecoder {
    private static final int FRAME_DIGITS = 28;
    private static final int PAYLOAD_BITS = 88;
    private static final int[] CRC_TABLE = new int[256];
    private static final Skip OTHER_LINE = Skip.noPosition("not an extended squitter");
    private static final Skip BAD_PARITY = Skip.damaged("the frame's parity is wrong");
    private static final Skip UNPAIRED = Skip.noPosition("an aircraft's first position, which needs a second frame");
    private static final Skip UNTIMED = Skip.needsOption("a frame has no time before it; only a live feed can date it");

    static {
        for (int first = 0; first < CRC_TABLE.length; first++) {
            int remainder = first << 16;
            for (int bit = 0; bit < 8; bit++) {
                remainder = (remainder & 0x800000) == 0 ? remainder << 1 : (remainder << 1) ^ 0x1fff409;
            }
            CRC_TABLE[first] = remainder;
        }
    }

    private record Sender(Aircraft aircraft, CompactPosition position) {}

    private final Timestamps timestamps = new Timestamps(out, place);
    private final Sensor sensor = out.sensor("adsb", "");
    private final Map<Integer, Sender> senders = new Recent<>(Aircraft.MAX_REMEMBERED);
    private final Bits frame = new Bits();

    public ModeSDecoder(Decoding out) {
        super(out);
    }

    /** The 24 bits that must follow a frame's first 88. */
    public static int parity(Bits frame) {
        int remainder = 0;
        for (int at = 0; at < PAYLOAD_BITS; at += 8) {
            remainder = ((remainder << 8) & 0xffffff) ^ CRC_TABLE[(remainder >> 16) ^ frame.unsigned(at, 8)];
        }
        return remainder;
    }

    @Override
    protected void onLine(byte[] bytes, int from, int to) {
        int start = frameStart(bytes, from, to);
        frame.clear();
        for (int at = start; at < start + FRAME_DIGITS && start < to; at += 7) {
            frame.append(Ascii.hex(bytes, at, at + 7), 28);
        }
        // Format 17 is a transponder's. Format 18 with control field 0 is the same from other equipment.
        if (start == to || (frame.unsigned(0, 5) != 17 && frame.unsigned(0, 8) != 18 << 3)) {
            skip(OTHER_LINE);
        } else if (parity(frame) != frame.unsigned(PAYLOAD_BITS, 24)) {
            skip(BAD_PARITY);
        } else {
            long timeMs = time(bytes, from, start);
            if (timeMs == NO_TIME) {
                skip(UNTIMED);
            } else {
                onSquitter(timeMs);
            }
        }
    }

    private static int frameStart(byte[] bytes, int from, int to) {
        int run = 0;
        for (int at = from; at <= to; at++) {
            if (at < to && HexFormat.isHexDigit(bytes[at])) {
                run++;
            } else if (run == FRAME_DIGITS) {
                return at - run;
            } else {
                run = 0;
            }
        }
        return to;
    }

    private long time(byte[] bytes, int from, int frameStart) {
        long loggedMs = timestamps.parseLeading(bytes, from, frameStart);
        return loggedMs == NO_TIME ? out.arrivalMs() : loggedMs;
    }

    private void onSquitter(long timeMs) {
        Sender sender = senders.computeIfAbsent(
                frame.unsigned(8, 24), address -> new Sender(new Aircraft(address), new CompactPosition()));
        int type = frame.unsigned(32, 5);
        if (type >= 9 && type <= 22 && type != 19) {
            onAirbornePosition(sender, timeMs, type < 19);
            return;
        }
        if (type >= 1 && type <= 4) {
            sender.aircraft.reportCallsign(out, frame.text(40, 8));
        } else if (type == 19) {
            onVelocity(sender.aircraft, timeMs);
        }
        skip(Aircraft.NO_POSITION);
    }

    private void onAirbornePosition(Sender sender, long timeMs, boolean barometric) {
        CompactPosition position = sender.position;
        if (!position.add(timeMs, frame.unsigned(53, 1), frame.unsigned(54, 17), frame.unsigned(71, 17))) {
            skip(UNPAIRED);
            return;
        }
        boolean in25Feet = barometric && frame.unsigned(47, 1) == 1;
        double feet = in25Feet ? (frame.unsigned(40, 7) << 4 | frame.unsigned(48, 4)) * 25 - 1000 : Double.NaN;
        sender.aircraft.reportPosition(out, sensor, timeMs, position.lat(), position.lon(), feet, place);
    }

    /** Subtypes 1 and 2 give the velocity over ground; the others give airspeed. */
    private void onVelocity(Aircraft aircraft, long timeMs) {
        int subtype = frame.unsigned(37, 3);
        if (subtype == 1 || subtype == 2) {
            double east = knots(45);
            double north = knots(56);
            double speed = Math.sqrt(east * east + north * north) * (subtype == 2 ? 4 : 1);
            aircraft.setVelocity(timeMs, speed, Units.bearing(east, north));
        }
    }

    private double knots(int offset) {
        int magnitude = frame.unsigned(offset + 1, 10) - 1;
        return magnitude < 0 ? Double.NaN : frame.unsigned(offset, 1) == 0 ? magnitude : -magnitude;
    }
}
