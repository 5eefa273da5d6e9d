package harborwatch.feeds.drone;

import static harborwatch.feeds.decode.Decoding.NO_TIME;

import harborwatch.feeds.ais.AisValues;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Sighting;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.decode.Units;
import harborwatch.feeds.drone.CotParser.Event;
import harborwatch.feeds.text.Timestamps;
import harborwatch.model.Condition;
import harborwatch.model.CotIds;
import harborwatch.model.Degrees;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/** Turns Cursor-on-Target events into observations, and joins alerts to their senders. */
final class CotEvents {
    private static final String GEOFENCE_TYPE = "b-a-g";
    private static final String ALERT_SUFFIX = "-9-1-1";
    /** An alert stands until it is cancelled. In case that is lost, it ends this long after it was last current. */
    private static final long ALERT_LIFE_MS = 10 * Units.MINUTE;
    /** Times that differ by more than this were written in different zones. */
    private static final long ZONE_FAULT_MS = 25 * Units.MINUTE;

    /** As far as a boat goes between two of its reports. */
    private static final double SAME_PLACE_M = 500;

    private static final Skip BAD_XML = Skip.damaged("the event is not well-formed XML");
    private static final Skip INCOMPLETE = Skip.damaged("the event lacks a uid, a time or a point");
    private static final Skip NOT_AN_OBJECT = Skip.noPosition("a shape, message, task or removal");
    private static final Pattern INSTALLATION = Pattern.compile("a-.-G-I");
    private static final Skip FIXED = Skip.noPosition("an installation on the ground");

    private static final Skip NOT_CURRENT = Skip.noPosition("an event that is stale already, or starts in the future");

    private static final Skip PREDICTED = Skip.noPosition("a position that its source only extrapolated");
    private static final Skip ALERT_ONLY =
            Skip.noPosition("an alert that its sender's positions carry, or that is our own");

    /** {@code movedMs} is when it last gave a new position. */
    private record Alert(double lat, double lon, long movedMs) {}

    private final Decoding out;
    private final Supplier<String> place;
    private final Sensor sensor;
    private final CotParser parser;
    private final Map<String, Event> previous = new Recent<>(50_000);
    private final Map<String, Alert> alerts = new Recent<>(10_000);

    CotEvents(Decoding out, Supplier<String> place) {
        this.out = out;
        this.place = place;
        this.sensor = out.sensor("cot", "");
        this.parser = new CotParser(new Timestamps(out, place));
    }

    void decode(byte[] bytes, int from, int length) {
        Event event;
        try {
            event = parser.parse(bytes, from, length);
        } catch (XMLStreamException e) {
            out.skip(BAD_XML, place);
            return;
        }
        boolean isObject = event.type.startsWith("a-");
        boolean isAlert = (event.alerts || event.cancels) && !event.type.startsWith(GEOFENCE_TYPE);
        if (!isObject && !isAlert) {
            out.skip(NOT_AN_OBJECT, place);
        } else if (event.uid.startsWith(CotIds.OWN_UID_PREFIX)) {
            out.skip(Skip.OUR_OWN, place);
        } else if (event.uid.isEmpty()
                || event.timeMs == NO_TIME
                || (isObject && Double.isNaN(event.lat + event.lon))) {
            out.skip(INCOMPLETE, place);
        } else if (event.simulated) {
            out.skip(Skip.NOT_REAL, place);
        } else if (isObject) {
            onObject(event);
        } else {
            onAlert(event);
        }
    }

    private void onObject(Event event) {
        String identity = CotIds.identityOf(event.uid, CotIds.kindOf(event.type));
        event.positionMs = timeOfPosition(event);
        boolean isCurrent = event.positionMs != NO_TIME && !event.how.startsWith("m-p");
        if (event.cancels) {
            cancel(event.uid, identity, event.timeMs);
        }
        Emergency emergency = Transponders.either(
                event.emergency, event.alerts && !event.cancels ? Emergency.DISTRESS : Emergency.NONE);
        Skip fixed = INSTALLATION.matcher(event.type).lookingAt()
                ? FIXED
                : AisValues.ofFixedStation(Identity.mmsiOf(Identity.keyOf(identity)), event.speed);
        if (fixed != null && emergency == Emergency.NONE) {
            out.skip(fixed, place);
        } else if (isCurrent && (emergency == Emergency.NONE || Decoding.isPlace(event.lat, event.lon))) {
            previous.put(event.uid, event);
            report(event, emergency != Emergency.NONE);
        } else if (emergency != Emergency.NONE && event.positionMs != NO_TIME) {
            out.signals().report(sensor, identity, emergency, event.timeMs, place);
        } else {
            out.skip(event.positionMs == NO_TIME ? NOT_CURRENT : PREDICTED, place);
        }
    }

    /** An alert is an event of its own, which names its sender. The sender's later events say nothing of it. */
    private void onAlert(Event event) {
        String byUid = event.uid.endsWith(ALERT_SUFFIX)
                ? event.uid.substring(0, event.uid.length() - ALERT_SUFFIX.length())
                : event.uid;
        String sender = event.linkedUid.isEmpty() ? out.signals().senderOf(event.uid, "") : event.linkedUid;
        if (sender.isEmpty()) {
            sender = event.cancels && !previous.containsKey(byUid) ? cancellerOf(event, byUid) : byUid;
        }
        if (sender.startsWith(CotIds.OWN_UID_PREFIX)) {
            out.skip(ALERT_ONLY, place);
            return;
        }
        Event own = previous.get(sender);
        String type = own == null ? typeOfStranger(sender, event.linkedType) : own.type;
        String identity = CotIds.identityOf(sender, CotIds.kindOf(type));

        if (event.cancels) {
            cancel(sender, identity, event.timeMs);
            return;
        }
        // The last one may have been cancelled on another connection.
        Alert before = out.signals().isCancelled(identity, event.timeMs, null) ? null : alerts.get(sender);
        boolean moved = before == null || before.lat != event.lat || before.lon != event.lon;
        var alert = new Alert(event.lat, event.lon, (before == null || moved) ? event.timeMs : before.movedMs);
        alerts.put(sender, alert);
        out.signals().noteSender(event.uid, sender);
        long untilMs = Math.max(event.timeMs, event.staleMs) + ALERT_LIFE_MS;
        // A uid is one device's, but an MMSI or an ICAO address may be shared.
        long key = Identity.keyOf(identity);
        Sighting stated = Identity.mmsiOf(key) != 0 || Identity.isIcao(key)
                ? Sighting.stated(identity, alert.movedMs, event.lat, event.lon, Float.NaN)
                : null;
        out.signals().open(identity, Emergency.DISTRESS, event.timeMs, untilMs, stated);
        // A server repeats an alert with its first position, which the sender may have left since.
        if (Decoding.isPlace(event.lat, event.lon) && (own == null || moved || own.timeMs <= alert.movedMs)) {
            event.uid = sender;
            event.type = type;
            event.callsign = own == null ? event.callsign.replaceFirst("-Alert$", "") : "";
            event.positionMs = event.timeMs;
            report(event, true);
        } else if (before != null
                && own != null
                && own.timeMs > alert.movedMs
                && event.timeMs - own.timeMs < Units.MINUTE) {
            out.skip(ALERT_ONLY, place);
        } else {
            out.signals().report(sensor, identity, Emergency.DISTRESS, event.timeMs, place);
        }
    }

    /**
     * The sender of a cancellation whose alert was not heard. Callsigns are shared, so just one craft must have it, and be
     * at the cancellation's place, with no alert under another name.
     */
    private String cancellerOf(Event cancellation, String otherwise) {
        String callsign = cancellation.caller.strip();
        List<Event> named = previous.values().stream()
                .filter(own -> !callsign.isEmpty() && own.callsign.equals(callsign))
                .toList();
        if (named.size() != 1 || !Decoding.isPlace(cancellation.lat, cancellation.lon)) {
            return otherwise;
        }
        Event own = named.getFirst();
        double apartM = Degrees.metresBetween(
                Degrees.toE7(own.lat),
                Degrees.toE7(own.lon),
                Degrees.toE7(cancellation.lat),
                Degrees.toE7(cancellation.lon));
        boolean isCalling =
                out.signals().isOpen(CotIds.identityOf(own.uid, CotIds.kindOf(own.type)), cancellation.timeMs);
        return apartM < SAME_PLACE_M && !isCalling ? own.uid : otherwise;
    }

    /** A drone's identity differs from that of any other sender, and another connection may have heard it. */
    private String typeOfStranger(String uid, String linkedType) {
        Sighting last = out.signals().lastSighting(CotIds.identityOf(uid, Kind.DRONE));
        return last != null && last.kind() == Kind.DRONE ? CotIds.typeOf(Kind.DRONE) : linkedType;
    }

    private void cancel(String sender, String identity, long timeMs) {
        alerts.remove(sender);
        out.signals().close(identity, timeMs, null);
        out.signals().report(sensor, identity, Emergency.NONE, timeMs, place);
    }

    private void report(Event event, boolean inDistress) {
        Kind kind = CotIds.kindOf(event.type);
        int row = out.begin(sensor, event.positionMs, event.lat, event.lon, kind, place);
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        String identity = CotIds.identityOf(event.uid, kind);
        Emergency emergency = Transponders.either(event.emergency, inDistress ? Emergency.DISTRESS : Emergency.NONE);
        batch.setIdentity(row, identity);
        batch.condition[row] = Condition.withBeacon(Condition.with(Condition.NONE, emergency), batch.identity[row]);
        batch.errM[row] = event.error > 0 ? (float) event.error : Float.NaN;
        batch.altM[row] = (float) event.height;
        batch.errAltM[row] =
                event.heightError > 0 && !Double.isNaN(event.height) ? (float) event.heightError : Float.NaN;
        batch.speedMps[row] = event.speed >= 0 ? (float) event.speed : Float.NaN;
        batch.courseDeg[row] = event.course >= 0 && event.course <= 360 ? (float) event.course : Float.NaN;
        if (out.commit(place)) {
            out.name(identity, "", event.callsign, event.positionMs);
        }
    }

    /**
     * An event's time is when it was made, and its start is when its position held. But some senders keep one start for
     * an object's whole life, which shows when it comes again with a new position, or for something that stands still.
     * {@link Decoding#NO_TIME} for an event that is not current.
     */
    private long timeOfPosition(Event event) {
        boolean hasSpan = event.startMs != NO_TIME && event.staleMs != NO_TIME;
        boolean measured = event.how.startsWith("m-");
        if (event.staleMs != NO_TIME && event.staleMs < event.timeMs) {
            boolean zoneFault = measured && hasSpan && event.timeMs - event.staleMs > ZONE_FAULT_MS;
            return zoneFault && event.startMs < event.staleMs ? despiteFault(event.startMs, "start") : NO_TIME;
        }
        if (event.startMs > event.timeMs + Verdict.FUTURE_AFTER_MS) {
            // A person may plan ahead, but nothing is measured ahead, or starts after it ends.
            return measured || (hasSpan && event.startMs > event.staleMs)
                    ? despiteFault(event.timeMs, "time")
                    : NO_TIME;
        }
        Event before = previous.get(event.uid);
        boolean keepsStart = before != null
                && before.startMs == event.startMs
                && (before.lat != event.lat || before.lon != event.lon || !(event.speed > 0));
        return event.startMs == NO_TIME || keepsStart ? event.timeMs : Math.min(event.startMs, event.timeMs);
    }

    private long despiteFault(long timeMs, String attribute) {
        out.assume("some CoT events' time, start and stale contradict each other, so they are dated by their "
                + attribute + "; check the sender's time zone");
        return timeMs;
    }
}
