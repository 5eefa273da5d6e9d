package harborwatch.feeds.asterix;

import java.util.Arrays;
import java.util.List;

/** How the length of an ASTERIX data item is found. */
record Item(Shape shape, int bytes, List<Item> parts) {
    enum Shape {
        /** Not defined, so a record that claims it is damaged or of another edition. */
        SPARE,
        FIXED,
        /** Groups of bytes, for as long as the last bit of each is set. */
        EXTENDED,
        /** One byte, and a second if its last bit is set. Editions differ on what the second's last bit means. */
        ONE_OR_TWO,
        /** A count, then that many groups. */
        REPETITIVE,
        /** Starts with its own length. */
        EXPLICIT,
        /** A list of the parts that are present, seven to a byte, then those parts. A record is one too. */
        COMPOUND
    }

    static final int DAMAGED = -1;

    /**
     * Reads the notation of {@link Category}: "3" is three bytes, "x1" extended, "y" one or two, "r8" repetitive, "e" explicit, "-"
     * spare, and "(1,r6)" compound.
     */
    static Item parse(String notation) {
        return switch (notation.charAt(0)) {
            case '-' -> new Item(Shape.SPARE, 0, List.of());
            case 'e' -> new Item(Shape.EXPLICIT, 0, List.of());
            case 'y' -> new Item(Shape.ONE_OR_TWO, 0, List.of());
            case 'x' -> new Item(Shape.EXTENDED, Integer.parseInt(notation.substring(1)), List.of());
            case 'r' -> new Item(Shape.REPETITIVE, Integer.parseInt(notation.substring(1)), List.of());
            case '(' ->
                compound(Arrays.stream(
                                notation.substring(1, notation.length() - 1).split(","))
                        .map(Item::parse)
                        .toList());
            default -> new Item(Shape.FIXED, Integer.parseInt(notation), List.of());
        };
    }

    static Item compound(List<Item> parts) {
        return new Item(Shape.COMPOUND, 0, parts);
    }

    /** Where the item that starts at {@code from} ends, or {@link #DAMAGED} if not by {@code limit}. */
    int end(byte[] data, int from, int limit) {
        if (from >= limit) {
            return DAMAGED;
        }
        int end = switch (shape) {
            case SPARE -> DAMAGED;
            case FIXED -> from + bytes;
            case EXTENDED -> extendedEnd(data, from, limit, bytes);
            case ONE_OR_TWO -> from + 1 + (data[from] & 1);
            case REPETITIVE -> from + 1 + (data[from] & 0xff) * bytes;
            case EXPLICIT -> data[from] == 0 ? DAMAGED : from + (data[from] & 0xff);
            case COMPOUND -> locateParts(data, from, limit, new int[parts.size()]);
        };
        return end <= limit ? end : DAMAGED;
    }

    /** For a compound item: like {@link #end}, and sets the start of each part that is present. */
    int locateParts(byte[] data, int from, int limit, int[] starts) {
        int listEnd = extendedEnd(data, from, limit, 1);
        int at = listEnd <= limit ? listEnd : DAMAGED;
        for (int listByte = from; listByte < listEnd && at != DAMAGED; listByte++) {
            int present = data[listByte] & 0xfe;
            while (present != 0 && at != DAMAGED) {
                int part = (listByte - from) * 7 + Integer.numberOfLeadingZeros(present) - 24;
                if (part >= parts.size()) {
                    return DAMAGED;
                }
                starts[part] = at;
                at = parts.get(part).end(data, at, limit);
                present ^= Integer.highestOneBit(present);
            }
        }
        return at;
    }

    private static int extendedEnd(byte[] data, int from, int limit, int group) {
        int end = from + group;
        while (end <= limit && (data[end - 1] & 1) != 0) {
            end += group;
        }
        return end;
    }
}
