package harborwatch.feeds.asterix;

import harborwatch.feeds.decode.Bits;
import java.util.Arrays;

/** One ASTERIX record in a buffer, with its items located. Items go by their numbers: 40 is I048/040. */
final class DataRecord {
    private static final int ABSENT = -1;

    private final int[] starts = new int[Category.MAX_ITEMS];
    private final int[] partStarts = new int[Category.MAX_ITEMS];
    private final Bits text = new Bits();
    private Category category = Category.CAT048;
    private byte[] data = new byte[0];
    private int start;
    private int end;
    /** The place of the item whose parts {@link #partStarts} holds. */
    private int locatedItem = ABSENT;

    /** Locates the record that starts at {@code from}. Returns its end, or {@link Item#DAMAGED}. */
    int locate(Category recordCategory, byte[] bytes, int from, int limit) {
        category = recordCategory;
        data = bytes;
        start = from;
        locatedItem = ABSENT;
        Arrays.fill(starts, ABSENT);
        end = category.layout().locateParts(bytes, from, limit, starts);
        return end;
    }

    Category category() {
        return category;
    }

    boolean endsWith(byte[] ending) {
        return end - start >= ending.length && Arrays.equals(data, end - ending.length, end, ending, 0, ending.length);
    }

    byte[] copyOfBytes() {
        return Arrays.copyOfRange(data, start, end);
    }

    boolean has(int item) {
        return starts[category.position(item)] != ABSENT;
    }

    /** A big-endian field of an item that is present. */
    int unsigned(int item, int offset, int bytes) {
        int from = starts[category.position(item)] + offset;
        int value = 0;
        for (int at = from; at < from + bytes; at++) {
            value = value << 8 | (data[at] & 0xff);
        }
        return value;
    }

    int signed(int item, int offset, int bytes) {
        int unused = Integer.SIZE - 8 * bytes;
        return unsigned(item, offset, bytes) << unused >> unused;
    }

    /** Byte {@code index} of an extended item; 0 if the item is absent or shorter. */
    int octet(int item, int index) {
        if (!has(item)) {
            return 0;
        }
        for (int earlier = 0; earlier < index; earlier++) {
            if ((unsigned(item, earlier, 1) & 1) == 0) {
                return 0;
            }
        }
        return unsigned(item, index, 1);
    }

    boolean hasFlag(int item, int index, int mask) {
        return (octet(item, index) & mask) != 0;
    }

    /** For an extended item that is a list of codes: bit N is set if it has code N. Codes from 64 are left out. */
    long codes(int item) {
        long codes = 0;
        boolean more = has(item);
        for (int index = 0; more; index++) {
            int octet = unsigned(item, index, 1);
            codes |= octet >> 1 < Long.SIZE ? 1L << (octet >> 1) : 0;
            more = (octet & 1) != 0;
        }
        return codes;
    }

    /** The offset of a part within a compound item, or a negative number if either is absent. */
    int offsetOfPart(int item, int part) {
        int position = category.position(item);
        if (starts[position] == ABSENT) {
            return ABSENT;
        }
        if (position != locatedItem) {
            Arrays.fill(partStarts, ABSENT);
            category.layout().parts().get(position).locateParts(data, starts[position], end, partStarts);
            locatedItem = position;
        }
        return partStarts[part] - starts[position];
    }

    /** Eight characters in six bytes. */
    String callsign(int item, int offset) {
        text.clear();
        return text.append(unsigned(item, offset, 3), 24)
                .append(unsigned(item, offset + 3, 3), 24)
                .text(0, 8);
    }

    /** Seven characters of ASCII. */
    String asciiCallsign(int item, int offset) {
        var callsign = new StringBuilder();
        for (int i = 0; i < 7; i++) {
            callsign.append((char) (unsigned(item, offset + i, 1) & 0x7f));
        }
        return callsign.toString();
    }
}
