package harborwatch.feeds.drone;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Decoding.Sensor;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.Timestamps;
import harborwatch.model.CotIds;
import harborwatch.model.Kind;
import harborwatch.model.Observations;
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

    private static final class Event {
        String uid = "";
        String type = "";
        String callsign = "";
        long timeMs = NO_TIME;
        double lat = Double.NaN;
        double lon = Double.NaN;
        double height = Double.NaN;
        double error = Double.NaN;
        double heightError = Double.NaN;
        double speed = Double.NaN;
        double course = Double.NaN;
    }

    private final Decoding out;
    private final Supplier<String> place;
    private final Sensor sensor;
    private final Timestamps timestamps;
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
                byte[] time = text(element, "time").getBytes(UTF_8);
                event.timeMs = timestamps.parse(time, 0, time.length);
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
        int row = out.begin(sensor, event.timeMs, event.lat, event.lon, kind, place);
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
