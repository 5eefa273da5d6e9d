package harborwatch.feeds.adsb;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.Fields;
import harborwatch.feeds.text.LineDecoder;
import harborwatch.feeds.text.LoggedTime;
import harborwatch.feeds.text.Timestamps;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** ADS-B as BaseStation lines, as dump1090 and readsb serve them on port 30003, perhaps after a logger's time. */
public final class SbsDecoder extends LineDecoder {
    // Fields, counted from the one that says MSG.
    private static final int ADDRESS = 4;
    private static final int DATE = 6;
    private static final int TIME = 7;
    private static final int CALLSIGN = 10;
    private static final int ALTITUDE = 11;
    private static final int SPEED = 12;
    private static final int COURSE = 13;
    private static final int LAT = 14;
    private static final int LON = 15;
    private static final int SQUAWK = 17;
    private static final int EMERGENCY = 19;
    private static final int MULTILATERATION_ERROR = 24;

    /** Marks the address that multilateration makes up for a transponder that has none: FF and the squawk. */
    private static final byte MODE_A_ONLY = '@';

    private static final long ZONE_STEP_MS = 15 * Units.MINUTE;
    /** Less than the hour by which clocks go back. */
    private static final long LONGEST_BACKLOG_MS = 45 * Units.MINUTE;

    private static final long MAX_ZONE_OFFSET_MS = 15 * Units.HOUR;

    /** Those in use somewhere. What may be a backlog is read in the zone that makes it newest. */
    private static final NavigableSet<Long> ZONE_OFFSETS_MS = ZoneId.getAvailableZoneIds().stream()
            .map(zone ->
                    1000L * ZoneId.of(zone).getRules().getOffset(Instant.now()).getTotalSeconds())
            .collect(Collectors.toCollection(TreeSet::new));

    private static final Skip OTHER_LINE = Skip.noPosition("a line that is not a transmission (MSG)");
    private static final Skip BAD_ADDRESS = Skip.damaged("the address is not six hex digits");
    private static final Skip BAD_TIME = Skip.damaged("the date or time is malformed");
    private static final Skip BAD_POSITION = Skip.damaged("the position is cut short or not a number");

    private final Fields fields = new Fields();
    private final Timestamps timestamps = new Timestamps(out, place);
    private final LoggedTime loggedTime = new LoggedTime(out, place);
    private final Sensor sensor = out.sensor("adsb", "");
    private final Sensor multilateration = out.sensor("adsb", "mlat");
    private final Map<Integer, Aircraft> aircraft = new Recent<>(Aircraft.MAX_REMEMBERED);
    private long zoneOffsetMs;
    private long lastMs = NO_TIME;

    public SbsDecoder(Decoding out) {
        super(out);
    }

    @Override
    protected void onLine(byte[] bytes, int from, int to) {
        int start = from;
        while (start < to
                && !Ascii.startsWith(bytes, start, to, "MSG")
                && !Ascii.startsWith(bytes, start, to, "MLAT")) {
            start++;
        }
        boolean isOwn = start < to && bytes[start + 1] == 'S';
        int afterType = start + (isOwn ? 3 : 4);
        boolean quoted = afterType < to && bytes[afterType] == '"';
        int separator = quoted ? afterType + 1 : afterType;
        if (separator >= to) {
            skip(OTHER_LINE);
            return;
        }
        // The type is left out, so the first field is empty.
        fields.split(bytes, separator, to, (char) bytes[separator]);
        int address = address(bytes);
        long timeMs = address < 0 ? NO_TIME : time(bytes, from, start);
        if (timeMs == NO_TIME) {
            skip(address < 0 ? BAD_ADDRESS : BAD_TIME);
        } else {
            onTransmission(
                    address, bytes, timeMs, isOwn && bytes[fields.start(ADDRESS)] != MODE_A_ONLY && !countsReceivers());
        }
    }

    /** Multilateration in a MSG line has its receivers and its error in the place of two flags. */
    private boolean countsReceivers() {
        return !fields.isEmpty(LAT) && fields.number(EMERGENCY - 1) > 1;
    }

    private void onTransmission(int address, byte[] bytes, long timeMs, boolean isOwn) {
        Aircraft sender = aircraft.computeIfAbsent(address, Aircraft::new);
        // Multilateration's velocity is made of earlier positions, which we have too.
        if (isOwn) {
            sender.setVelocity(timeMs, value(bytes, SPEED, "speed"), value(bytes, COURSE, "course"));
        }
        readEmergency(sender, bytes, timeMs);
        if (!fields.isEmpty(CALLSIGN)) {
            sender.reportCallsign(out, fields.text(CALLSIGN).replace('@', ' '), timeMs);
        }
        double lat = fields.number(LAT);
        double lon = fields.number(LON);
        if (fields.isEmpty(LAT) && fields.isEmpty(LON)) {
            sender.reportState(out, sensor, timeMs, Aircraft.NO_POSITION, place);
        } else if (Double.isNaN(lat + lon) || fields.count() == LON + 1) {
            sender.reportState(out, sensor, timeMs, BAD_POSITION, place);
        } else {
            double stated = fields.number(countsReceivers() ? EMERGENCY : MULTILATERATION_ERROR);
            float error =
                    stated > 0 ? (float) Math.max(stated, Transponders.ADSB_ERROR_M) : Aircraft.MULTILATERATION_ERROR_M;
            // A made-up address is nearly always a ground station's, for what its radars see (TIS-B).
            boolean direct = isOwn && address < Transponders.NON_ICAO;
            var fix = new Aircraft.Fix(
                    timeMs, lat, lon, value(bytes, ALTITUDE, "altitude"), direct ? Transponders.ADSB_ERROR_M : error);
            sender.reportPosition(out, direct ? sensor : multilateration, fix, place);
        }
    }

    private void readEmergency(Aircraft sender, byte[] bytes, long timeMs) {
        double squawk =
                fields.isEmpty(SQUAWK) && Ascii.startsWith(bytes, fields.start(ADDRESS), fields.end(ADDRESS), "@FF")
                        ? Ascii.decimal(bytes, fields.start(ADDRESS) + "@FF".length(), fields.end(ADDRESS))
                        : value(bytes, SQUAWK, "squawk");
        if (squawk > 0) {
            sender.setEmergency(timeMs, Transponders.emergencyOfDigits((int) squawk));
        }
        if (Math.abs(fields.number(EMERGENCY)) == 1 && !countsReceivers()) {
            sender.raiseAlert(timeMs);
        }
    }

    /** An H after a value says that it is from satellites and not from the barometer. */
    private double value(byte[] bytes, int field, String name) {
        if (fields.isEmpty(field)) {
            return Double.NaN;
        }
        double value = Ascii.decimal(
                bytes, fields.start(field), fields.end(field) - (bytes[fields.end(field) - 1] == 'H' ? 1 : 0));
        if (Double.isNaN(value)) {
            out.assume("where a BaseStation line's " + name + " is not a number, it is left out");
        }
        return value;
    }

    private int address(byte[] bytes) {
        boolean nonIcao = !fields.isEmpty(ADDRESS)
                && (bytes[fields.start(ADDRESS)] == '~' || bytes[fields.start(ADDRESS)] == MODE_A_ONLY);
        int start = fields.start(ADDRESS) + (nonIcao ? 1 : 0);
        int address = fields.end(ADDRESS) - start > 6 ? -1 : Ascii.hex(bytes, start, fields.end(ADDRESS));
        return nonIcao ? address | Transponders.NON_ICAO : address;
    }

    /** The line's own time is the receiver's local time. Any UTC time beside it tells the zone. */
    private long time(byte[] bytes, int prefixStart, int prefixEnd) {
        long loggedMs = loggedTime.find(bytes, prefixStart, prefixEnd);
        long referenceMs = loggedMs == NO_TIME ? out.arrivalMs() : loggedMs;
        if (fields.isEmpty(DATE) || fields.isEmpty(TIME)) {
            return referenceMs;
        }
        long ownMs = timestamps.parse(bytes, fields.start(DATE), fields.end(TIME));
        if (ownMs == NO_TIME || out.options().zone() != null) {
            return ownMs;
        }
        if (referenceMs == NO_TIME || Math.abs(ownMs - referenceMs) > MAX_ZONE_OFFSET_MS) {
            out.assume("BaseStation times name no zone, so they are taken as UTC; give --zone if they are local");
            return ownMs;
        }
        return loggedMs == NO_TIME ? inLinksZone(ownMs, referenceMs) : Units.nearest(referenceMs, ownMs, ZONE_STEP_MS);
    }

    /** The zone holds while the times run on in it, so that a long backlog does not pass for another zone. */
    private long inLinksZone(long ownMs, long arrivalMs) {
        long timeMs = ownMs - zoneOffsetMs;
        if (lastMs == NO_TIME
                || timeMs < lastMs - Units.MINUTE
                || timeMs > arrivalMs + Units.MINUTE
                || timeMs < arrivalMs - LONGEST_BACKLOG_MS) {
            timeMs = Units.nearest(arrivalMs, ownMs, ZONE_STEP_MS);
            Long zoneMs = ZONE_OFFSETS_MS.ceiling(ownMs - arrivalMs - Units.MINUTE);
            timeMs = out.sender().isInBurst() && zoneMs != null ? ownMs - zoneMs : timeMs;
            zoneOffsetMs = ownMs - timeMs;
        }
        lastMs = timeMs;
        return timeMs;
    }
}
