package harborwatch.feeds.drone;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Window;
import harborwatch.feeds.text.Ascii;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;

/**
 * Cursor-on-Target XML. A stream has no root element and repeats its declaration, so each {@code event} is cut out
 * and parsed alone. Nothing between events is read, which leaves no way to declare an entity.
 */
public final class CotDecoder implements Decoder {
    private static final String OPEN = "<event";
    private static final String CLOSE = "</event>";
    private static final Skip UNCLOSED = Skip.damaged("an event is not closed, or is longer than 64 KiB");

    private final Decoding out;
    private final Window window = new Window();
    private final Supplier<String> place = this::describeEvent;
    private final CotEvents events;
    private long eventNumber;

    public CotDecoder(Decoding out) {
        this.out = out;
        this.events = new CotEvents(out, place);
    }

    @Override
    public void read(InputStream in) throws IOException {
        window.open(in);
        while (window.require(OPEN.length() + 1)) {
            if (opensAt(0)) {
                eventNumber++;
                readEvent();
            } else {
                window.advance(1);
            }
        }
    }

    private void readEvent() throws IOException {
        int at = 1;
        while (at + CLOSE.length() <= Window.MAX_BYTES && window.require(at + CLOSE.length())) {
            if (window.at(at) != '<') {
                int end = window.start() + window.available();
                at = Ascii.find(window.bytes(), window.start() + at, end, '<') - window.start();
            } else if (matches(at, CLOSE)) {
                events.decode(window.bytes(), window.start(), at + CLOSE.length());
                window.advance(at + CLOSE.length());
                return;
            } else if (opensAt(at)) {
                break;
            } else {
                at++;
            }
        }
        out.skip(UNCLOSED, place);
        window.advance(at);
    }

    private String describeEvent() {
        return "event " + eventNumber;
    }

    private boolean opensAt(int offset) {
        return matches(offset, OPEN) && window.at(offset + OPEN.length()) <= ' ';
    }

    private boolean matches(int offset, String text) {
        return Ascii.startsWith(window.bytes(), window.start() + offset, window.start() + window.available(), text);
    }
}
