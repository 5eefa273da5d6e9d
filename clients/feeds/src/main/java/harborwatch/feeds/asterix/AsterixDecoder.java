package harborwatch.feeds.asterix;

import harborwatch.feeds.decode.Decoder;
import harborwatch.feeds.decode.Decoding;
import harborwatch.feeds.decode.Skip;
import harborwatch.feeds.decode.Window;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;

/**
 * ASTERIX data blocks, one after another or in "final format" frames. The format has no checksum and no start
 * mark, so a block counts only if its records fill it exactly, and after damage the next such block is sought.
 */
public final class AsterixDecoder implements Decoder {
    private static final int BLOCK_HEADER = 3;
    private static final int NAMES_SOURCE = 0x80;
    private static final int FRAME_HEADER = 8;
    private static final int FRAME_TRAILER = 4;
    /** Longer than senders make them. It bounds how long a damaged length can hold up a live stream. */
    private static final int MAX_BLOCK = 16 << 10;

    private static final Skip BAD_BLOCK =
            Skip.damaged("a block's length does not match its records (damage, or an unsupported edition)");
    private static final Skip BAD_FRAME = Skip.damaged("a frame's length or end mark is wrong");
    private static final Skip[] OTHER_CATEGORY = new Skip[256];

    static {
        for (int number = 0; number < OTHER_CATEGORY.length; number++) {
            OTHER_CATEGORY[number] = Skip.noPosition("a block of category %03d".formatted(number));
        }
    }

    private final Decoding out;
    private final boolean framed;
    private final Window window = new Window();
    private final Supplier<String> place = window::describe;
    private final DataRecord record = new DataRecord();
    private final Reports reports;

    public AsterixDecoder(Decoding out, boolean framed) {
        this.out = out;
        this.framed = framed;
        this.reports = new Reports(out, place);
    }

    /** True if a sound block of a category that is read follows, perhaps after blocks of other categories. */
    public static boolean startsWithBlocks(byte[] bytes, int from, int to) {
        int at = from;
        while (at + BLOCK_HEADER < to && Category.of(bytes[at] & 0xff) == null) {
            int length = lengthAt(bytes, at + 1);
            if (length <= BLOCK_HEADER || length > MAX_BLOCK) {
                return false;
            }
            at += length;
        }
        return startsWithBlock(bytes, at, to);
    }

    public static boolean startsWithBlock(byte[] bytes, int from, int to) {
        return from < to && Category.of(bytes[from] & 0xff) != null && isSoundBlock(new DataRecord(), bytes, from, to);
    }

    public static boolean startsWithFrame(byte[] bytes, int from, int to) {
        int length = to - from < 2 ? 0 : lengthAt(bytes, from);
        if (length <= FRAME_HEADER + BLOCK_HEADER + FRAME_TRAILER || length > to - from) {
            return false;
        }
        for (int at = from + length - FRAME_TRAILER; at < from + length; at++) {
            if (bytes[at] != (byte) 0xa5) {
                return false;
            }
        }
        // A damaged length can lead to a later frame's end mark, but then the blocks do not lead there too.
        int at = from + FRAME_HEADER;
        while (at < from + length - FRAME_TRAILER) {
            at += Math.max(BLOCK_HEADER, lengthAt(bytes, at + 1));
        }
        return at == from + length - FRAME_TRAILER;
    }

    @Override
    public void read(InputStream in) throws IOException {
        window.open(in);
        boolean lost = false;
        while (window.require(1)) {
            int length = framed ? readFrame() : readBareBlock(lost);
            if (length == 0 && !lost) {
                out.skip(framed ? BAD_FRAME : BAD_BLOCK, place);
            }
            lost = length == 0;
            window.advance(Math.max(1, length));
        }
    }

    @Override
    public void finish() {
        reports.finish();
    }

    /** Returns the frame's length, or 0 if none starts here. */
    private int readFrame() throws IOException {
        int length = loadAnnouncedLength(0);
        byte[] bytes = window.bytes();
        if (!startsWithFrame(bytes, window.start(), window.start() + length)) {
            return 0;
        }
        int end = window.start() + length - FRAME_TRAILER;
        for (int at = window.start() + FRAME_HEADER; at < end; at += Math.max(BLOCK_HEADER, lengthAt(bytes, at + 1))) {
            if (!decodeBlock(at, end)) {
                out.skip(Category.of(bytes[at] & 0xff) == null ? OTHER_CATEGORY[bytes[at] & 0xff] : BAD_BLOCK, place);
            }
        }
        return length;
    }

    /** Returns the block's length, or 0 if none starts here. */
    private int readBareBlock(boolean lost) throws IOException {
        int number = window.at(0);
        boolean known = Category.of(number) != null;
        int length = known || !lost ? loadAnnouncedLength(1) : 0;
        if (known) {
            return decodeBlock(window.start(), window.start() + length) ? length : 0;
        }
        if (length <= BLOCK_HEADER) {
            return 0;
        }
        // Nothing can be checked in another category's block, except that it swallows no block that is read.
        for (int at = window.start() + 1; at < window.start() + length; at++) {
            if (isSoundBlock(record, window.bytes(), at, window.start() + window.available())) {
                return 0;
            }
        }
        out.skip(OTHER_CATEGORY[number], place);
        return length;
    }

    /** Reads as many bytes as the length at an offset says, and returns that length; 0 if they are not there. */
    private int loadAnnouncedLength(int offset) throws IOException {
        int length = window.require(offset + 2) ? lengthAt(window.bytes(), window.start() + offset) : 0;
        return length <= MAX_BLOCK && window.require(length) ? length : 0;
    }

    private boolean decodeBlock(int from, int limit) {
        byte[] bytes = window.bytes();
        Category category = Category.of(bytes[from] & 0xff);
        if (category == null || !isSoundBlock(record, bytes, from, limit)) {
            return false;
        }
        int end = from + lengthAt(bytes, from + 1);
        for (int at = from + BLOCK_HEADER; !isPadding(bytes, at, end); ) {
            at = record.locate(category, bytes, at, end);
            reports.decode(record);
        }
        return true;
    }

    /** Every record must name its source. Without that rule, almost any bytes would pass for short records. */
    private static boolean isSoundBlock(DataRecord record, byte[] bytes, int from, int limit) {
        Category category = limit - from > BLOCK_HEADER ? Category.of(bytes[from] & 0xff) : null;
        if (category == null) {
            return false;
        }
        int end = from + lengthAt(bytes, from + 1);
        int at = from + BLOCK_HEADER;
        do {
            if (at >= end || end > limit || (bytes[at] & NAMES_SOURCE) == 0) {
                return false;
            }
            at = record.locate(category, bytes, at, end);
        } while (at != Item.DAMAGED && !isPadding(bytes, at, end));
        return at != Item.DAMAGED;
    }

    /** True at a block's end, or at the one zero with which some radars make its length even. */
    private static boolean isPadding(byte[] bytes, int at, int end) {
        return at == end || (at == end - 1 && bytes[at] == 0);
    }

    private static int lengthAt(byte[] bytes, int at) {
        return (bytes[at] & 0xff) << 8 | (bytes[at + 1] & 0xff);
    }
}
