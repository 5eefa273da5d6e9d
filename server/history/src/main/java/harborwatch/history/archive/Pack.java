package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * The head of an object of history. That consists of pieces: blocks, then the pages of its indexes, and then this.
 *
 * @param pages by {@link Index}; a key's hash picks its page
 * @param isOld from a release before 0.13.0, which indexed trails by their points alone
 */
public record Pack(List<Block> blocks, List<List<Piece>> pages, boolean isOld) {
    private static final int VERSION = 1;

    /** All that it holds lies in the box and the span. */
    public record Block(Piece piece, Bbox box, Period span, boolean hasEmergency) {}

    static int pageOf(long key, int pages) {
        return Math.floorMod(HashCommon.murmurHash3(key), pages);
    }

    void write(ByteWriter head) {
        head.putByte(VERSION).putList(blocks, (block, out) -> {
            block.piece.writeWithoutName(out);
            block.box.write(out);
            Encoding.writePeriod(block.span, out);
            out.putByte(block.hasEmergency ? 1 : 0);
        });
        head.putList(pages, (ofIndex, out) -> out.putList(ofIndex, Piece::writeWithoutName));
        if (!isOld) {
            head.putByte(0);
        }
    }

    static Pack read(String object, ByteReader head) {
        head.expectVersion("an object of the archive", VERSION);
        return new Pack(
                head.getList(in ->
                        new Block(Piece.read(object, in), Bbox.read(in), Encoding.readPeriod(in), in.getByte() != 0)),
                head.getList(ofIndex -> ofIndex.getList(in -> Piece.read(object, in))),
                head.remaining() == 0);
    }
}
