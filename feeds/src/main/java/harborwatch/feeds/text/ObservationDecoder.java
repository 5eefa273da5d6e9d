package harborwatch.feeds.text;

import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.model.FormatException;
import harborwatch.model.ObservationJson;

/** Our own observation lines. They keep their sensors and numbers. */
public final class ObservationDecoder extends LineDecoder {
    private static final Skip INVALID = Skip.damaged("not a valid observation");

    public ObservationDecoder(Decoding out) {
        super(out);
    }

    @Override
    protected void onLine(byte[] bytes, int from, int to) {
        try {
            ObservationJson.read(bytes, from, to, out.batch());
        } catch (FormatException e) {
            out.skip(INVALID, () -> "line " + lineNumber() + ": " + e.getMessage());
            return;
        }
        out.commit(place);
    }
}
