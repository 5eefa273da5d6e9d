package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.List;

/**
 * What a {@link Day} says of one of its packs.
 *
 * @param rawBytes of its blocks, before compression
 * @param writtenAt when its newest item was written, by {@link Manifest.Clock#keptMs}
 * @param items the ids of the items that went into it
 * @param holds for what is left of an expired pack, a hash of the holds that it was kept for; else 0
 */
public record PackEntry(
        Piece head, Period span, long rawBytes, long writtenAt, List<Long> items, boolean isMerged, long holds) {
    long bytes() {
        return head.offset() + head.length();
    }

    void write(ByteWriter out) {
        head.write(out);
        Encoding.writePeriod(span, out);
        out.putVarint(rawBytes).putSignedVarint(writtenAt);
        out.putList(items, (item, _) -> out.putLong(item));
        out.putByte(isMerged ? 1 : 0).putSignedVarint(holds);
    }

    static PackEntry read(ByteReader in) {
        return new PackEntry(
                Piece.read(in),
                Encoding.readPeriod(in),
                in.getVarint(),
                in.getSignedVarint(),
                in.getList(ByteReader::getLong),
                in.getByte() != 0,
                in.getSignedVarint());
    }
}
