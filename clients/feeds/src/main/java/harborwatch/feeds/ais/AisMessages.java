package harborwatch.feeds.ais;

import static harborwatch.feeds.ais.AisClock.NO_SECOND;
import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.decode.Bits;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Sender;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Units;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Hull;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Outline;
import harborwatch.model.Voyage;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The binary messages of ITU-R M.1371 that give a craft's position, name or distress. */
final class AisMessages {
    static final double UNITS_PER_DEGREE = 600_000;

    private static final int HEADER_BITS = 38;
    // Types 1 to 3, 9, 18 and 19 share one run of fields: speed, accuracy, longitude, latitude, course, second.
    private static final int CLASS_A_SPEED = 50;
    private static final int CLASS_B_SPEED = 46;
    private static final int ACCURACY = 10;
    private static final int LON = 11;
    private static final int LAT = 39;
    private static final int COURSE = 66;
    private static final int HEADING = 78;
    private static final int SHIP_SECOND = 87;
    private static final int AIRCRAFT_SECOND = 78;

    private static final int AIRCRAFT = 9;
    private static final int ADDRESSED_TEXT = 12;
    private static final int BROADCAST_TEXT = 14;
    private static final int LONG_RANGE = 27;
    private static final int LONG_RANGE_BITS = 94;
    private static final int FIRST_YEAR = 2000;
    /** A base station states the time every 10 s, in which a busy channel carries 750 reports. */
    private static final int MAX_UNDATED = 10_000;

    /** The middle of the minute in which the last waiting report is taken to lie, before the first date. */
    private static final long USUAL_WAIT_MS = 25_000;

    private static final float DIFFERENTIAL_ERROR_M = 5;
    /** Seconds over 60 mean a position that was typed in or dead-reckoned. */
    private static final float ESTIMATED_ERROR_M = 50;
    /** Long-range reports are rounded to 185 m and carry no time. */
    private static final float LONG_RANGE_ERROR_M = 300;

    private static final Skip TOO_SHORT = Skip.damaged("the message is too short for its type");
    private static final Skip STATIC_DATA = Skip.noPosition("static data (a name or callsign)");
    private static final Skip OTHER_TYPE = Skip.noPosition("another type of AIS message");

    /** A message that waits for the log's first date. */
    private record Undated(AisClock.Fix fix, LongConsumer onDated) {}

    private final Decoding out;
    private final Supplier<String> place;
    private final AisClock clock = new AisClock();
    private final Map<String, Sensor> sensors = new Recent<>(1024);
    private final Outlines outlines = new Outlines();
    private final ShipSignals signals;
    private final List<Undated> undated = new ArrayList<>();
    private final Map<Sender, AisLink> links = new Recent<>(4096);
    /** When each ship's last text or selective call on each link was dated. */
    private final Map<String, Long> lastWordsMs = new Recent<>(10_000);
    /** Of the first call in a log that has no date yet, or -1. */
    private int firstMinuteOfDay = -1;

    AisMessages(Decoding out, Supplier<String> place) {
        this.out = out;
        this.place = place;
        signals = new ShipSignals(out);
    }

    /** {@code byArrival} if {@code receivedMs} is only when the message came here. */
    void decode(Bits bits, String source, long receivedMs, boolean byArrival) {
        dateWaitingReports(receivedMs);
        clock.onReception(receivedMs);
        if (!hasBits(bits, HEADER_BITS)) {
            return;
        }
        switch (type(bits)) {
            case 1, 2, 3, 9, 18, LONG_RANGE, ADDRESSED_TEXT, BROADCAST_TEXT ->
                onTimed(bits, source, receivedMs, byArrival);
            case 19 -> {
                name(bits, bits.text(143, 20), "", hull(bits, 263, 271), receivedMs);
                onTimed(bits, source, receivedMs, byArrival);
            }
            case 5 -> staticData(bits, 232, bits.text(112, 20), bits.text(70, 7), hull(bits, 232, 240), receivedMs);
            case 24 -> classBStaticData(bits, receivedMs);
            case 4, 11 -> {
                if (receivedMs == NO_TIME) {
                    onStatedTime(mmsi(bits), statedTime(bits));
                }
                out.skip(AisValues.BASE_STATION, place);
            }
            case 21 -> {
                StaticData.readAid(bits, sensor(source), receivedMs, out);
                out.skip(AisValues.AID_TO_NAVIGATION, place);
            }
            default -> out.skip(OTHER_TYPE, place);
        }
    }

    /** For a log without times of reception. */
    void onStatedTime(int station, long timeMs) {
        if (timeMs != NO_TIME) {
            out.assume("the AIS log has no times of reception, so it is dated by the times that stations state in it");
            dateWaitingReports(timeMs);
            clock.onStatedTime(station, timeMs);
        }
    }

    /** A call is dated as a text is, since either may cancel the other. */
    void onCall(SelectiveCall call, long receivedMs, boolean byArrival) {
        dateWaitingReports(receivedMs);
        clock.onReception(receivedMs);
        String where = place.get();
        if (receivedMs != NO_TIME && byArrival) {
            onWord(call.mmsi(), receivedMs, timeMs -> signals.onCall(call, timeMs, () -> where));
        } else if (clock.isSet()) {
            signals.onCall(call, clock.nowMs(), place);
        } else {
            firstMinuteOfDay = firstMinuteOfDay < 0 ? call.minuteOfDay() : firstMinuteOfDay;
            await(new Undated(unplaced(call.mmsi()), timeMs -> signals.onCall(call, timeMs, () -> where)));
        }
    }

    /** Stops waiting for a date. */
    void finish() {
        if (!undated.isEmpty()) {
            long midnight = out.firstMidnightMs("the AIS log has no times but its reports' seconds");
            clock.onReception(midnight + Math.max(0, firstMinuteOfDay) * Units.MINUTE + firstSecondMs());
            undated.forEach(report -> report.onDated.accept(follow(clock, report.fix)));
            undated.clear();
        }
    }

    /** Follows them on a clock of their own, and then moves them by whole minutes to end just before now. */
    private void dateWaitingReports(long nowMs) {
        if (undated.isEmpty() || nowMs == NO_TIME) {
            return;
        }
        var own = new AisClock();
        own.onReception(firstSecondMs());
        long[] times =
                undated.stream().mapToLong(report -> follow(own, report.fix)).toArray();
        long shiftMs = Units.nearest(nowMs - USUAL_WAIT_MS, own.nowMs(), Units.MINUTE) - own.nowMs();
        for (int i = 0; i < times.length; i++) {
            undated.get(i).onDated.accept(times[i] + shiftMs);
        }
        undated.clear();
    }

    private long firstSecondMs() {
        return 1000L
                * undated.stream()
                        .mapToInt(report -> report.fix.second())
                        .filter(second -> second < NO_SECOND)
                        .findFirst()
                        .orElse(0);
    }

    private void await(Undated report) {
        undated.add(report);
        if (undated.size() == MAX_UNDATED) {
            finish();
        }
    }

    private Undated undated(Bits bits, String source) {
        Bits kept = bits.copy();
        String where = place.get();
        return new Undated(fix(bits), timeMs -> onDated(kept, source, timeMs, () -> where));
    }

    private void onTimed(Bits bits, String source, long receivedMs, boolean byArrival) {
        int needed = isText(bits) ? textAt(bits) : type(bits) == LONG_RANGE ? LONG_RANGE_BITS : secondAt(bits) + 6;
        if (!hasBits(bits, needed)) {
            return;
        }
        if (receivedMs != NO_TIME && byArrival) {
            if (isText(bits)) {
                onWord(mmsi(bits), receivedMs, undated(bits, source).onDated);
                return;
            }
            AisLink link = link();
            if (link.isHolding()) {
                Undated message = undated(bits, source);
                link.hold(message.fix, receivedMs, emergency(bits) != Emergency.NONE, place.get(), message.onDated);
            } else {
                long timeMs = link.date(fix(bits), receivedMs);
                if (emergency(bits) != Emergency.NONE || !link.refuses(timeMs, receivedMs, place)) {
                    onDated(bits, source, timeMs, place);
                }
            }
        } else if (receivedMs != NO_TIME) {
            onDated(bits, source, AisClock.timeOfFix(second(bits), receivedMs), place);
        } else if (clock.isSet()) {
            onDated(bits, source, follow(clock, fix(bits)), place);
        } else {
            await(undated(bits, source));
        }
    }

    /** A ship's calls and cancellations keep the order in which the link brought them, however its delay is judged. */
    private void onWord(int mmsi, long arrivalMs, LongConsumer onDated) {
        String speaker = out.link() + " " + mmsi;
        LongConsumer inOrder = timeMs -> {
            long lastMs = Math.min(lastWordsMs.getOrDefault(speaker, NO_TIME), arrivalMs + Units.MAX_LEAD_MS);
            long saidMs = Math.max(timeMs, lastMs);
            lastWordsMs.put(speaker, saidMs);
            onDated.accept(saidMs);
        };
        if (link().isHolding()) {
            link().hold(unplaced(mmsi), arrivalMs, true, place.get(), inOrder);
        } else {
            inOrder.accept(link().date(unplaced(mmsi), arrivalMs));
        }
    }

    private AisLink link() {
        return links.computeIfAbsent(out.sender(), sender -> new AisLink(out, sender, this::lastSighting));
    }

    private @Nullable Sighting lastSighting(int mmsi) {
        return out.signals().lastSighting(AisValues.identity(mmsi));
    }

    private static long follow(AisClock clock, AisClock.Fix fix) {
        return Double.isNaN(fix.lat()) ? clock.nowMs() : clock.follow(fix);
    }

    /** For a message that tells a clock nothing. */
    private static AisClock.Fix unplaced(int mmsi) {
        return new AisClock.Fix(mmsi, NO_SECOND, Double.NaN, Double.NaN, Double.NaN, Double.NaN);
    }

    private static AisClock.Fix fix(Bits bits) {
        if (isText(bits) || type(bits) == LONG_RANGE) {
            return unplaced(mmsi(bits));
        }
        boolean placed = !AisValues.isNotAvailable(lat(bits), lon(bits));
        return new AisClock.Fix(
                mmsi(bits), second(bits), lat(bits), lon(bits), placed ? speedMps(bits) : Double.NaN, courseDeg(bits));
    }

    private void onDated(Bits bits, String source, long timeMs, Supplier<String> where) {
        if (isText(bits)) {
            String text = bits.text(textAt(bits), Bits.CAPACITY / 6);
            signals.onText(sensor(source), mmsi(bits), text, timeMs, where);
        } else {
            position(bits, source, timeMs, where);
        }
    }

    private void position(Bits bits, String source, long timeMs, Supplier<String> where) {
        boolean longRange = type(bits) == LONG_RANGE;
        double lat = lat(bits);
        double lon = lon(bits);
        if (AisValues.isNotAvailable(lat, lon)) {
            onNoPosition(bits, source, timeMs, where);
            return;
        }
        Kind kind = type(bits) == AIRCRAFT ? Kind.AIRCRAFT : AisValues.kindOf(mmsi(bits));
        int row = out.begin(sensor(source), timeMs, lat, lon, kind, where);
        if (row >= 0) {
            AisValues.setIdentity(out.batch(), row, mmsi(bits));
            out.batch().outline[row] = outlines.of(mmsi(bits));
            if (longRange) {
                longRangeMotion(bits, out.batch(), row);
            } else {
                motion(bits, out.batch(), row);
            }
            out.commit(where);
        }
    }

    /** A beacon sends before it has a fix, and after it has lost one. */
    private void onNoPosition(Bits bits, String source, long timeMs, Supplier<String> where) {
        String identity = AisValues.identity(mmsi(bits));
        Emergency emergency = emergency(bits);
        if (emergency == Emergency.NONE || mmsi(bits) == 0) {
            out.skip(AisValues.NOT_AVAILABLE, where);
        } else {
            out.signals().report(sensor(source), identity, emergency, timeMs, where);
        }
    }

    private static Emergency emergency(Bits bits) {
        long identity = Identity.keyOf(AisValues.identity(mmsi(bits)));
        return Condition.emergency(AisValues.condition(identity, status(bits), Double.NaN));
    }

    private Sensor sensor(String source) {
        return sensors.computeIfAbsent(source, name -> out.sensor("ais", name));
    }

    private static int status(Bits bits) {
        return type(bits) <= 3
                ? bits.unsigned(HEADER_BITS, 4)
                : type(bits) == LONG_RANGE ? bits.unsigned(40, 4) : AisValues.NO_STATUS;
    }

    private static void motion(Bits bits, Observations batch, int row) {
        int speedAt = speedAt(bits);
        batch.speedMps[row] = speedMps(bits);
        if (type(bits) == AIRCRAFT) {
            int altitude = bits.unsigned(HEADER_BITS, 12);
            batch.altM[row] = altitude < 4095 ? altitude : Float.NaN;
        } else {
            batch.condition[row] =
                    AisValues.condition(batch.identity[row], status(bits), bits.unsigned(speedAt + HEADING, 9));
        }
        batch.courseDeg[row] = courseDeg(bits);
        float fixError = bits.unsigned(speedAt + ACCURACY, 1) == 1 ? DIFFERENTIAL_ERROR_M : AisValues.USUAL_ERROR_M;
        batch.errM[row] = second(bits) > NO_SECOND ? ESTIMATED_ERROR_M : fixError;
    }

    private static void longRangeMotion(Bits bits, Observations batch, int row) {
        int knots = bits.unsigned(79, 6);
        batch.speedMps[row] = knots < 63 ? AisValues.speedMps(knots) : Float.NaN;
        batch.courseDeg[row] = AisValues.courseDeg(bits.unsigned(85, 9));
        batch.errM[row] = LONG_RANGE_ERROR_M;
        batch.condition[row] = AisValues.condition(batch.identity[row], status(bits), Double.NaN);
    }

    /** Year 0, hour 24 and the like mean that the station does not know. */
    private static long statedTime(Bits bits) {
        if (bits.length() < 78 || bits.unsigned(HEADER_BITS, 14) < FIRST_YEAR) {
            return NO_TIME;
        }
        try {
            return LocalDate.of(bits.unsigned(HEADER_BITS, 14), bits.unsigned(52, 4), bits.unsigned(56, 5))
                    .atTime(bits.unsigned(61, 5), bits.unsigned(66, 6), bits.unsigned(72, 6))
                    .toInstant(ZoneOffset.UTC)
                    .toEpochMilli();
        } catch (DateTimeException e) {
            return NO_TIME;
        }
    }

    private void classBStaticData(Bits bits, long receivedMs) {
        if (bits.length() >= 40 && bits.unsigned(HEADER_BITS, 2) == 0) {
            staticData(bits, 160, bits.text(40, 20), "", Hull.UNKNOWN, receivedMs);
        } else if (bits.length() >= 40 && bits.unsigned(HEADER_BITS, 2) > 1) {
            out.skip(OTHER_TYPE, place);
        } else {
            // A ship's boat sends its mother ship's MMSI in place of its dimensions.
            boolean isBoat = mmsi(bits) / 10_000_000 == 98;
            staticData(
                    bits,
                    132,
                    "",
                    bits.text(90, 7),
                    isBoat ? new Hull(bits.unsigned(40, 8), 0, 0) : hull(bits, 40, 132),
                    receivedMs);
        }
    }

    /** Also keeps the outline, for the ship's later positions. */
    private Hull hull(Bits bits, int typeAt, int outlineAt) {
        if (bits.length() < outlineAt + Outline.BITS) {
            return Hull.UNKNOWN;
        }
        int outline = bits.unsigned(outlineAt, Outline.BITS);
        outlines.put(mmsi(bits), outline);
        return new Hull(bits.unsigned(typeAt, 8), Outline.lengthM(outline), Outline.beamM(outline));
    }

    private void staticData(Bits bits, int neededBits, String name, String callsign, Hull hull, long receivedMs) {
        if (hasBits(bits, neededBits)) {
            name(bits, name, callsign, hull, receivedMs);
            out.skip(STATIC_DATA, place);
        }
    }

    private void name(Bits bits, String name, String callsign, Hull hull, long receivedMs) {
        if (mmsi(bits) != 0) {
            out.name(
                    AisValues.identity(mmsi(bits)),
                    name,
                    callsign,
                    hull,
                    type(bits) == 5 ? StaticData.voyageIn(bits) : Voyage.UNKNOWN,
                    receivedMs);
        }
    }

    private static double lat(Bits bits) {
        return type(bits) == LONG_RANGE
                ? bits.signed(62, 17) / 600.0
                : bits.signed(speedAt(bits) + LAT, 27) / UNITS_PER_DEGREE;
    }

    private static double lon(Bits bits) {
        return type(bits) == LONG_RANGE
                ? bits.signed(44, 18) / 600.0
                : bits.signed(speedAt(bits) + LON, 28) / UNITS_PER_DEGREE;
    }

    private static float speedMps(Bits bits) {
        int speed = bits.unsigned(speedAt(bits), 10);
        return type(bits) == AIRCRAFT ? AisValues.aircraftSpeedMps(speed) : AisValues.speedMps(speed / 10.0);
    }

    private static float courseDeg(Bits bits) {
        return AisValues.courseDeg(bits.unsigned(speedAt(bits) + COURSE, 12) / 10.0);
    }

    private static boolean isText(Bits bits) {
        return type(bits) == ADDRESSED_TEXT || type(bits) == BROADCAST_TEXT;
    }

    private static int textAt(Bits bits) {
        return type(bits) == ADDRESSED_TEXT ? 72 : 40;
    }

    private static int type(Bits bits) {
        return bits.unsigned(0, 6);
    }

    private static int speedAt(Bits bits) {
        return type(bits) <= AIRCRAFT ? CLASS_A_SPEED : CLASS_B_SPEED;
    }

    private static int secondAt(Bits bits) {
        return speedAt(bits) + (type(bits) == AIRCRAFT ? AIRCRAFT_SECOND : SHIP_SECOND);
    }

    private static int second(Bits bits) {
        return type(bits) == LONG_RANGE || isText(bits) ? NO_SECOND : bits.unsigned(secondAt(bits), 6);
    }

    private boolean hasBits(Bits bits, int needed) {
        if (bits.length() < needed) {
            out.skip(TOO_SHORT, place);
        }
        return bits.length() >= needed;
    }

    private static int mmsi(Bits bits) {
        return bits.unsigned(8, 30);
    }
}
