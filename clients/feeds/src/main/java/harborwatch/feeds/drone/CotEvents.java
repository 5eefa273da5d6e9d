package harborwatch.feeds.drone;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Recent;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.Timestamps;
import harborwatch.model.CotIds;
import harborwatch.model.Identity;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;
import org.codehaus.stax2.io.Stax2ByteArraySource;

/** What one Cursor-on-Target event says. */
final class CotEvents {
    /** Senders write 9999999 for a value that they do not know. */
    private static final double UNKNOWN_FROM = 999_999;

    private static final Skip BAD_XML = Skip.damaged("the event is not well-formed XML");
    private static final Skip INCOMPLETE = Skip.damaged("the event lacks a uid, a time or a point");
    private static final Skip NOT_AN_OBJECT = Skip.noPosition("a shape, message, task or removal");
    private static final Skip OUR_OWN = Skip.noPosition("one of our own tracks, relayed back");

    private static final Skip NOT_CURRENT = Skip.noPosition("an event that is stale already, or starts in the future");

    private static final class Event {
        String uid = "";
        String type = "";
        String callsign = "";
        boolean simulated;
        long timeMs = NO_TIME;
        long startMs = NO_TIME;
        long staleMs = NO_TIME;
        double lat = Double.NaN;
        double lon = Double.NaN;
        double height = Double.NaN;
        double error = Double.NaN;
        double heightError = Double.NaN;
        double speed = Double.NaN;
        double course = Double.NaN;
    }

    private record Start(long startMs, double lat, double lon) {}

    private final Decoding out;
    private final Supplier<String> place;
    private final Sensor sensor;
    private final Timestamps timestamps;
    private final Map<Long, Start> previous = new Recent<>(50_000);
    private final XMLInputFactory2 xml = new InputFactoryImpl();

    CotEvents(Decoding out, Supplier<String> place) {
        this.out = out;
        this.place = place;
        this.sensor = out.sensor("cot", "");
        this.timestamps = new Timestamps(out, place);
        xml.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        xml.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        // Lazy parsing would report damage through unchecked exceptions.
        xml.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    }

    void decode(byte[] bytes, int from, int length) {
        Event event;
        try {
            event = parse(xml.createXMLStreamReader(new Stax2ByteArraySource(bytes, from, length)));
        } catch (XMLStreamException e) {
            out.skip(BAD_XML, place);
            return;
        }
        if (!event.type.startsWith("a-")) {
            out.skip(NOT_AN_OBJECT, place);
        } else if (event.uid.startsWith(CotIds.OWN_UID_PREFIX)) {
            out.skip(OUR_OWN, place);
        } else if (event.uid.isEmpty() || event.timeMs == NO_TIME || Double.isNaN(event.lat + event.lon)) {
            out.skip(INCOMPLETE, place);
        } else if (event.simulated) {
            out.skip(Skip.NOT_REAL, place);
        } else if (event.startMs > event.timeMs + Verdict.FUTURE_AFTER_MS
                || (event.staleMs != NO_TIME && event.staleMs < event.timeMs)) {
            out.skip(NOT_CURRENT, place);
        } else {
            report(event);
        }
    }

    private Event parse(XMLStreamReader reader) throws XMLStreamException {
        var event = new Event();
        try {
            while (reader.hasNext()) {
                if (reader.next() == XMLStreamConstants.START_ELEMENT) {
                    readElement(reader, event);
                }
            }
        } finally {
            reader.close();
        }
        return event;
    }

    private void readElement(XMLStreamReader element, Event event) {
        switch (element.getLocalName()) {
            case "event" -> {
                event.uid = text(element, "uid");
                event.type = text(element, "type");
                event.simulated = text(element, "opex").startsWith("s")
                        || text(element, "how").startsWith("m-s");
                event.timeMs = time(element, "time");
                event.startMs = time(element, "start");
                event.staleMs = time(element, "stale");
            }
            case "point" -> {
                event.lat = number(element, "lat");
                event.lon = number(element, "lon");
                event.height = number(element, "hae");
                event.error = number(element, "ce");
                event.heightError = number(element, "le");
            }
            case "track" -> {
                event.speed = number(element, "speed");
                event.course = number(element, "course");
            }
            case "contact" -> event.callsign = text(element, "callsign");
            default -> {}
        }
    }

    private void report(Event event) {
        Kind kind = CotIds.kindOf(event.type);
        int row = out.begin(sensor, timeOfPosition(event), event.lat, event.lon, kind, place);
        if (row < 0) {
            return;
        }
        Observations batch = out.batch();
        String identity = CotIds.identityOf(event.uid, kind);
        batch.setIdentity(row, identity);
        batch.errM[row] = event.error > 0 ? (float) event.error : Float.NaN;
        batch.altM[row] = (float) event.height;
        batch.errAltM[row] =
                event.heightError > 0 && !Double.isNaN(event.height) ? (float) event.heightError : Float.NaN;
        batch.speedMps[row] = event.speed >= 0 ? (float) event.speed : Float.NaN;
        batch.courseDeg[row] = event.course >= 0 && event.course <= 360 ? (float) event.course : Float.NaN;
        if (out.commit(place)) {
            out.name(identity, "", event.callsign);
        }
    }

    /**
     * An event's time is when it was made, and its start is when its position held. But some senders keep one start for
     * an object's whole life, which shows when it comes again with a new position, or for something that stands still.
     */
    private long timeOfPosition(Event event) {
        Start before = previous.put(Identity.keyOf(event.uid), new Start(event.startMs, event.lat, event.lon));
        boolean keepsStart = before != null
                && before.startMs == event.startMs
                && (before.lat != event.lat || before.lon != event.lon || !(event.speed > 0));
        return event.startMs == NO_TIME || keepsStart ? event.timeMs : Math.min(event.startMs, event.timeMs);
    }

    private long time(XMLStreamReader element, String attribute) {
        byte[] time = text(element, attribute).getBytes(UTF_8);
        return timestamps.parse(time, 0, time.length);
    }

    private static String text(XMLStreamReader element, String attribute) {
        return Objects.requireNonNullElse(element.getAttributeValue(null, attribute), "")
                .strip();
    }

    private static double number(XMLStreamReader element, String attribute) {
        byte[] text = text(element, attribute).getBytes(UTF_8);
        double value = Ascii.decimal(text, 0, text.length);
        return Math.abs(value) < UNKNOWN_FROM ? value : Double.NaN;
    }
}
