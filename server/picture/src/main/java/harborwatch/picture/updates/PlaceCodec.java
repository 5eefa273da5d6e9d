package harborwatch.picture.updates;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.commit.LogPosition;

/**
 * Spells one cursor's places in turn. Sequences skip ahead by the clock, so they are long, but alike in all shards. As differences
 * they take about half the bytes, and a cursor of 1,600 shards fits an address.
 */
public final class PlaceCodec {
    private static final LogPosition ZERO = new LogPosition(0, 0);

    private final boolean asDifferences;
    private LogPosition base = ZERO;

    public PlaceCodec(boolean asDifferences) {
        this.asDifferences = asDifferences;
    }

    public ByteWriter write(ByteWriter out, LogPosition place) {
        long sequence = place.sequence() - base.sequence();
        out.putVarint(asDifferences ? ByteWriter.zigzag(sequence) : sequence);
        out.putSignedVarint(place.index() - base.index() - sequence);
        base = asDifferences ? place : ZERO;
        return out;
    }

    public LogPosition read(ByteReader in) {
        long sequence = asDifferences ? in.getSignedVarint() : in.getVarint();
        var place = new LogPosition(base.index() + sequence + in.getSignedVarint(), base.sequence() + sequence);
        if (place.sequence() < 0 || place.index() < LogPosition.START.index()) {
            throw CursorText.notACursor();
        }
        base = asDifferences ? place : ZERO;
        return place;
    }
}
