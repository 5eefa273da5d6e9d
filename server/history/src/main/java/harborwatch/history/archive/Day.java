package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's packs of one series whose items end on one day, by UTC.
 *
 * @param number days since 1970
 * @param listing has a {@link PackEntry} for each pack, in order of time
 * @param writtenAt the latest of theirs
 * @param index once the day is over, the head of a pack with no blocks. Its values have a bit for each {@link #slotOf slot}
 *     in which some pack has the key.
 */
public record Day(
        long number,
        Piece listing,
        Period span,
        long bytes,
        long writtenAt,
        @Nullable Piece index) {
    static final long LENGTH_MS = 86_400_000;

    static long of(long time) {
        return Math.floorDiv(time, LENGTH_MS);
    }

    static int slotOf(int pack, int packs) {
        return packs <= Long.SIZE ? pack : pack * Long.SIZE / packs;
    }

    /** Most tracks of observations are single plots, of which a day has too many. */
    static boolean indexes(Series series, Index index) {
        return series == Series.TRAILS || (series == Series.OBSERVATIONS && index != Index.TRACK);
    }

    Day indexedBy(Piece head) {
        return new Day(number, listing, span, bytes + head.offset() + head.length(), writtenAt, head);
    }

    void write(ByteWriter out) {
        listing.write(out.putSignedVarint(number));
        Encoding.writePeriod(span, out);
        out.putVarint(bytes)
                .putSignedVarint(writtenAt)
                .putList(Stream.ofNullable(index).toList(), Piece::write);
    }

    static Day read(ByteReader in) {
        return new Day(
                in.getSignedVarint(),
                Piece.read(in),
                Encoding.readPeriod(in),
                in.getVarint(),
                in.getSignedVarint(),
                in.getByte() == 0 ? null : Piece.read(in));
    }
}
