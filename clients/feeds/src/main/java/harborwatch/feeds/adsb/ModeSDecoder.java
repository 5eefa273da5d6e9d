package harborwatch.feeds.adsb;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.DecodeOptions;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Site;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.LineDecoder;
import harborwatch.feeds.text.LoggedTime;
import harborwatch.model.Emergency;
import harborwatch.model.Kind;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Raw ADS-B frames in hex, one a line: {@code *8D...;} as receivers serve them on port 30002, or after a time. */
public final class ModeSDecoder extends LineDecoder {
    private static final int FRAME_DIGITS = 28;
    private static final int SHORT_FRAME_DIGITS = 14;
    private static final int IDENTITY_REPLY = 5;
    private static final int LONG_IDENTITY_REPLY = 21;
    private static final int ALL_CALL_REPLY = 11;
    /** The code of the radar that asked is laid over the parity of an all-call reply. */
    private static final int INTERROGATOR_CODES = 80;
    /** A receiver's own tick count, which it can put after an @ and before the frame. */
    private static final int COUNTER_DIGITS = 12;
    // Type codes with their subtypes.
    private static final int UNMANNED = 3 << 3 | 6;
    private static final int EMERGENCY_STATUS = 28 << 3 | 1;
    private static final int FIRST_OBSTACLE = 2 << 3 | 3;
    private static final int LAST_OBSTACLE = 2 << 3 | 5;
    private static final int SQUAWK_OF_VERSION_1 = 23 << 3 | 7;
    private static final int OPERATIONAL_STATUS = 31;
    private static final int ON_SURFACE = 1;
    private static final int PERMANENT_ALERT = 1;
    private static final int PAYLOAD_BITS = 88;
    private static final int[] CRC_TABLE = new int[256];
    private static final Skip OTHER_LINE = Skip.noPosition("not an extended squitter");
    private static final Skip OTHER_REBROADCAST =
            Skip.noPosition("a coarse TIS-B position, or a ground station's notice");
    private static final Skip BLANK_POSITION =
            Skip.noPosition("a frame of zeros, which some transponders send between good ones");
    private static final Skip BAD_PARITY = Skip.damaged("the frame's parity is wrong");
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

    private record Sender(Aircraft aircraft, CheckedPositions own, CheckedPositions fromGround) {}

    private final LoggedTime loggedTime = new LoggedTime(out, place);
    private final Sensor sensor = out.sensor("adsb", "");
    private final Map<Integer, Sender> senders = new Recent<>(Aircraft.MAX_REMEMBERED);
    private final Sensor groundStations = out.sensor("adsb", "mlat");
    private final Bits frame = new Bits();
    private final @Nullable Site site = out.options().sites().get(DecodeOptions.ANY_RADAR);
    // Somewhere near the receiver: its site, or else the last aircraft that was heard.
    private double nearLat = site == null ? Double.NaN : site.lat();
    private double nearLon = site == null ? Double.NaN : site.lon();

    public ModeSDecoder(Decoding out) {
        super(out);
    }

    /** The 24 bits that must follow a long frame's first 88. */
    public static int parity(Bits frame) {
        return parity(frame, PAYLOAD_BITS);
    }

    private static int parity(Bits frame, int payloadBits) {
        int remainder = 0;
        for (int at = 0; at < payloadBits; at += 8) {
            remainder = ((remainder << 8) & 0xffffff) ^ CRC_TABLE[(remainder >> 16) ^ frame.unsigned(at, 8)];
        }
        return remainder;
    }

    @Override
    protected void onLine(byte[] bytes, int from, int to) {
        int start = frameStart(bytes, from, to, FRAME_DIGITS);
        int digits = start < to ? FRAME_DIGITS : SHORT_FRAME_DIGITS;
        start = start < to ? start : frameStart(bytes, from, to, digits);
        frame.clear();
        for (int at = start; at < start + digits && start < to; at += 7) {
            frame.append(Ascii.hex(bytes, at, at + 7), 28);
        }
        int format = frame.unsigned(0, 5);
        if (format == (digits == FRAME_DIGITS ? LONG_IDENTITY_REPLY : IDENTITY_REPLY)) {
            onIdentityReply(time(bytes, from, start));
        } else if (digits == SHORT_FRAME_DIGITS && format == ALL_CALL_REPLY) {
            onAllCallReply();
        } else if (digits != FRAME_DIGITS || (format != 17 && format != 18)) {
            skip(OTHER_LINE);
        } else if (control() == 3 || control() == 4 || control() == 7) {
            skip(OTHER_REBROADCAST);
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

    @Override
    protected boolean isWhole(byte[] bytes, int from, int to) {
        return bytes[to - 1] == ';' && (bytes[from] == '*' || bytes[from] == '@');
    }

    @Override
    public void finish() {
        for (Sender sender : senders.values()) {
            sender.own.finish();
            sender.fromGround.finish();
        }
    }

    /** Of the last run of that many hex digits, since a logger's time can look like a short frame. */
    private static int frameStart(byte[] bytes, int from, int to, int digits) {
        int run = 0;
        for (int at = to - 1; at >= from - 1; at--) {
            if (at >= from && HexFormat.isHexDigit(bytes[at])) {
                run++;
            } else if (run == digits || run == COUNTER_DIGITS + digits) {
                return at + 1 + run - digits;
            } else {
                run = 0;
            }
        }
        return to;
    }

    /**
     * An answer to a radar, in which alone an older transponder gives its squawk. The address is laid over the parity, so a
     * damaged reply seldom names an aircraft that is known.
     */
    private void onIdentityReply(long timeMs) {
        Sender sender = senders.get(overlay());
        if (sender != null && timeMs != NO_TIME) {
            Emergency stated = Emergency.ofSquawk(SquitterFields.squawk(frame, 19));
            sender.aircraft.onReply(timeMs, stated, stated != Emergency.NONE && neighbourHas(stated, timeMs));
            sender.aircraft.reportState(out, sensor, timeMs, OTHER_LINE, place);
        } else {
            skip(OTHER_LINE);
        }
    }

    /** Of the aircraft whose addresses differ by one bit from the reply's. */
    private boolean neighbourHas(Emergency emergency, long timeMs) {
        int address = overlay();
        return IntStream.range(0, 24)
                .mapToObj(bit -> senders.get(address ^ 1 << bit))
                .anyMatch(other -> other != null && other.aircraft.emergencyAt(timeMs) == emergency);
    }

    /** In this alone a transponder without ADS-B states its address, so that its other replies can be believed. */
    private void onAllCallReply() {
        if (overlay() < INTERROGATOR_CODES && frame.unsigned(8, 24) != 0) {
            senders.computeIfAbsent(frame.unsigned(8, 24), this::newSender);
        }
        skip(OTHER_LINE);
    }

    /** What was laid over the frame's parity, if it is undamaged. */
    private int overlay() {
        int payloadBits = frame.length() - 24;
        return parity(frame, payloadBits) ^ frame.unsigned(payloadBits, 24);
    }

    private long time(byte[] bytes, int from, int frameStart) {
        long loggedMs = loggedTime.find(bytes, from, Ascii.find(bytes, from, frameStart, '@'));
        return loggedMs == NO_TIME ? out.arrivalMs() : loggedMs;
    }

    private void onSquitter(long timeMs) {
        int type = frame.unsigned(32, 5);
        Sender sender = senders.computeIfAbsent(address(type), this::newSender);
        if (type >= 5 && type <= 22 && type != 19) {
            onPosition(sender, timeMs, type);
            return;
        }
        if (type >= 1 && type <= 4) {
            sender.aircraft.isObstacle =
                    frame.unsigned(32, 8) >= FIRST_OBSTACLE && frame.unsigned(32, 8) <= LAST_OBSTACLE;
            sender.aircraft.reportCallsign(out, frame.text(40, 8), timeMs);
            sender.aircraft.kind =
                    type == 2 ? Kind.UNKNOWN : frame.unsigned(32, 8) == UNMANNED ? Kind.DRONE : Kind.AIRCRAFT;
        } else if (type == 19 && !isFromGroundStations()) {
            onVelocity(sender.aircraft, timeMs);
        } else if (frame.unsigned(32, 8) == EMERGENCY_STATUS) {
            sender.aircraft.onCheckedState(timeMs);
            Emergency bySquawk = Emergency.ofSquawk(SquitterFields.squawk(frame, 43));
            sender.aircraft.setEmergency(
                    timeMs,
                    Transponders.either(bySquawk, emergencyOfState(frame.unsigned(40, 3), sender.aircraft.version)));
        } else if (type == OPERATIONAL_STATUS) {
            sender.aircraft.version = frame.unsigned(72, 3);
            if (frame.unsigned(37, 3) == ON_SURFACE && sender.aircraft.version > 0) {
                sender.aircraft.givesHeading = frame.unsigned(84, 1) == 1;
            }
        } else if (frame.unsigned(32, 8) == SQUAWK_OF_VERSION_1) {
            sender.aircraft.onCheckedState(timeMs);
            sender.aircraft.setSquawk(timeMs, Emergency.ofSquawk(SquitterFields.squawk(frame, 40)));
        } else if (type == 29 && frame.unsigned(37, 2) == 0 && frame.unsigned(42, 1) == 0) {
            // Version 1 of the target state ends with the emergency status.
            Emergency stated = Transponders.emergencyOfStatus(frame.unsigned(85, 3));
            if (stated != Emergency.NONE) {
                sender.aircraft.setEmergency(timeMs, stated);
            }
        }
        sender.aircraft.reportState(out, sensor, timeMs, Aircraft.NO_POSITION, place);
    }

    /** Version 3 uses 7, which was reserved, for distress set off by hand, and 2 for a drone's lost link. */
    private static Emergency emergencyOfState(int state, int version) {
        if (state == 2 && version >= 3) {
            return Emergency.SQUAWK_7600;
        }
        return state == 7 ? Emergency.DISTRESS : Transponders.emergencyOfStatus(state);
    }

    /** Format 18's control field. Format 17, a transponder's own, reads like its 0. */
    private int control() {
        return frame.unsigned(0, 5) == 18 ? frame.unsigned(5, 3) : 0;
    }

    /** TIS-B, which is made of radar plots, and the results of multilateration. */
    private boolean isFromGroundStations() {
        return control() == 2 || control() == 5;
    }

    /** In a rebroadcast, one bit says that the address is made up. Its place depends on the type. */
    private int address(int type) {
        int flagAt =
                type == 19 ? 40 : type >= 5 && type <= 8 ? 52 : type >= 9 && type <= 22 ? 39 : type >= 28 ? 87 : -1;
        boolean flagged = (control() == 2 || control() == 6) && flagAt > 0 && frame.unsigned(flagAt, 1) == 1;
        return frame.unsigned(8, 24) | (flagged || control() == 1 || control() == 5 ? Transponders.NON_ICAO : 0);
    }

    private void onPosition(Sender sender, long timeMs, int type) {
        if (type == 15 && frame.unsigned(40, 12) == 0 && frame.unsigned(59, 12) == 0 && frame.unsigned(71, 17) == 0) {
            skip(BLANK_POSITION);
            return;
        }
        boolean onSurface = type <= 8;
        if (onSurface) {
            sender.aircraft.setVelocity(
                    timeMs,
                    SquitterFields.surfaceKnots(frame),
                    sender.aircraft.givesHeading ? Double.NaN : SquitterFields.surfaceCourse(frame));
        } else if (frame.unsigned(37, 2) == PERMANENT_ALERT) {
            sender.aircraft.raiseAlert(timeMs);
        }
        float error = onSurface ? Transponders.ADSB_ERROR_M : SquitterFields.airborneErrorM(type);
        if (isFromGroundStations()) {
            error = type == 18 ? Aircraft.MULTILATERATION_ERROR_M : Math.max(error, Aircraft.MULTILATERATION_ERROR_M);
        }
        double feet = onSurface ? Double.NaN : SquitterFields.altitudeFeet(frame);
        var compact = new CompactPosition.Frame(
                timeMs, frame.unsigned(53, 1), frame.unsigned(54, 17), frame.unsigned(71, 17), onSurface);
        (isFromGroundStations() ? sender.fromGround : sender.own).add(compact, nearLat, nearLon, feet, error);
    }

    private Sender newSender(int address) {
        var aircraft = new Aircraft(address);
        return new Sender(
                aircraft,
                new CheckedPositions(fix -> report(aircraft, sensor, fix), this::skip),
                new CheckedPositions(fix -> report(aircraft, groundStations, fix), this::skip));
    }

    private void report(Aircraft aircraft, Sensor source, Aircraft.Fix fix) {
        if (site == null) {
            nearLat = fix.lat();
            nearLon = fix.lon();
        }
        aircraft.reportPosition(out, source, fix, place);
    }

    /** Subtypes 1 and 2 give the velocity over ground; the others give airspeed. */
    private void onVelocity(Aircraft aircraft, long timeMs) {
        int subtype = frame.unsigned(37, 3);
        if (subtype == 1 || subtype == 2) {
            double east = SquitterFields.knots(frame, 45);
            double north = SquitterFields.knots(frame, 56);
            double speed = Math.sqrt(east * east + north * north) * (subtype == 2 ? 4 : 1);
            aircraft.setVelocity(timeMs, speed, Units.bearing(east, north));
        }
    }
}
