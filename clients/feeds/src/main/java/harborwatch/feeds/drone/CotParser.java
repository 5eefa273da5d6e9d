package harborwatch.feeds.drone;

import static harborwatch.feeds.decode.Decoding.NO_TIME;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.aalto.stax.InputFactoryImpl;
import harborwatch.feeds.decode.Transponders;
import harborwatch.feeds.text.Ascii;
import harborwatch.feeds.text.Timestamps;
import harborwatch.model.Emergency;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.codehaus.stax2.XMLInputFactory2;
import org.codehaus.stax2.io.Stax2ByteArraySource;

/** Reads the parts of one Cursor-on-Target event that are of use. */
final class CotParser {
    /** Senders write 9999999 for a value that they do not know. */
    private static final double UNKNOWN_FROM = 999_999;

    private static final String ALERT_TYPE = "b-a-o";
    private static final String CANCEL_TYPE = "b-a-o-can";
    private static final Pattern SQUAWK_REMARK = Pattern.compile("(?i)squawk\\W{0,3}(7[567]00)\\b");

    static final class Event {
        String how = "";
        String linkedUid = "";
        String linkedType = "";
        boolean alerts;
        boolean cancels;
        Emergency emergency = Emergency.NONE;
        String uid = "";
        String type = "";
        String callsign = "";
        /** The text of its emergency element, which is the sender's callsign. */
        String caller = "";

        boolean simulated;
        long timeMs = NO_TIME;
        long positionMs = NO_TIME;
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

    private final XMLInputFactory2 xml = new InputFactoryImpl();
    private final Timestamps timestamps;

    CotParser(Timestamps timestamps) {
        this.timestamps = timestamps;
        xml.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        xml.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        // Lazy parsing would report damage through unchecked exceptions.
        xml.setProperty(XMLInputFactory2.P_LAZY_PARSING, false);
    }

    Event parse(byte[] bytes, int from, int length) throws XMLStreamException {
        XMLStreamReader reader = xml.createXMLStreamReader(new Stax2ByteArraySource(bytes, from, length));
        var event = new Event();
        boolean isInEmergency = false;
        try {
            while (reader.hasNext()) {
                int token = reader.next();
                if (token == XMLStreamConstants.CHARACTERS && isInEmergency) {
                    event.caller += reader.getText();
                } else {
                    isInEmergency = token == XMLStreamConstants.START_ELEMENT
                            && reader.getLocalName().equals("emergency");
                }
                if (token == XMLStreamConstants.START_ELEMENT) {
                    readElement(reader, event);
                } else if (token == XMLStreamConstants.CHARACTERS && event.uid.startsWith("ICAO-")) {
                    // Gateways from ADS-B give the squawk in their remarks.
                    Matcher remark = SQUAWK_REMARK.matcher(reader.getText());
                    readSquawk(remark.find() ? remark.group(1) : "", event);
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
                event.how = text(element, "how");
                event.simulated = text(element, "opex").startsWith("s") || event.how.startsWith("m-s");
                event.alerts = event.type.startsWith(ALERT_TYPE);
                event.cancels = event.type.startsWith(CANCEL_TYPE);
                event.timeMs = time(element, "time");
                event.startMs =
                        text(element, "start").equals(text(element, "time")) ? event.timeMs : time(element, "start");
                event.staleMs = time(element, "stale");
            }
            case "point" -> {
                // Any later one is a detail, such as a drone's home.
                if (Double.isNaN(event.lat)) {
                    event.lat = number(element, "lat");
                    event.lon = number(element, "lon");
                    event.height = number(element, "hae");
                    event.error = number(element, "ce");
                    event.heightError = number(element, "le");
                }
            }
            case "track" -> {
                event.speed = number(element, "speed");
                event.course = number(element, "course");
            }
            case "contact" -> event.callsign = text(element, "callsign");
            case "link" -> {
                if (event.linkedUid.isEmpty()) {
                    event.linkedUid = text(element, "uid");
                    event.linkedType = text(element, "type");
                }
            }
            case "emergency" -> {
                event.alerts = true;
                event.cancels |= text(element, "cancel").equalsIgnoreCase("true")
                        || text(element, "type").equalsIgnoreCase("cancel");
            }
            case "kinematicData" ->
                event.alerts |= text(element, "operationalStatus").equalsIgnoreCase("emergency");
            default -> readSquawk(element.getAttributeCount() == 0 ? "" : text(element, "squawk"), event);
        }
    }

    private static void readSquawk(String squawk, Event event) {
        if (squawk.length() == 4 && squawk.chars().allMatch(Ascii::isDigit)) {
            event.emergency = Transponders.emergencyOfDigits(Integer.parseInt(squawk));
        }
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
