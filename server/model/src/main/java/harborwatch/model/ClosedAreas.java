package harborwatch.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The areas whose plots, or whose fixes too, an overloaded worker is refusing from one sender. A client that is told of them
 * refuses such reports itself, which costs the cluster nothing. An area is all the cells of level 9 that have one hash.
 * Immutable.
 */
public final class ClosedAreas {
    /** A request that has this header gets it back, while any area is closed. */
    public static final String HEADER = "Harbor-Closed-Areas";

    public static final int AREAS = 1_024;
    public static final int PARTS_OF_AN_AREA = 16;
    public static final ClosedAreas NONE = new ClosedAreas(new BitSet());

    private static final int BITS_BELOW_AN_AREA = 43;
    private static final int BITS_BELOW_A_PART = 39;
    private static final int MOST_SHARDS_IN_A_HEADER = 16;

    private final BitSet closed;

    /** Keeps {@code closed}, which has the {@link #bit} of each. */
    public ClosedAreas(BitSet closed) {
        this.closed = closed;
    }

    public static int areaOf(long leaf) {
        return (int) HashCommon.mix(leaf >>> BITS_BELOW_AN_AREA) & (AREAS - 1);
    }

    /** Parts with neighbouring numbers are neighbours. */
    public static int partOf(long leaf) {
        return (int) (leaf >>> BITS_BELOW_A_PART) & (PARTS_OF_AN_AREA - 1);
    }

    public static int bit(int area, boolean fixes) {
        return fixes ? AREAS + area : area;
    }

    public static boolean isFix(Observations batch, int row) {
        return batch.identity[row] != Identity.NONE;
    }

    /** No area is closed to these. */
    public static boolean isDistress(Observations batch, int row) {
        return isFix(batch, row)
                && Condition.emergency(Condition.withBeacon(batch.condition[row], batch.identity[row]))
                        != Emergency.NONE;
    }

    public boolean refuses(Observations batch, int row, long leaf) {
        return closed.get(bit(areaOf(leaf), isFix(batch, row))) && !isDistress(batch, row);
    }

    public boolean isEmpty() {
        return closed.isEmpty();
    }

    public byte[] toBytes() {
        return closed.toByteArray();
    }

    public static ClosedAreas fromBytes(byte[] bytes) {
        return bytes.length == 0 ? NONE : new ClosedAreas(BitSet.valueOf(bytes));
    }

    public static String toHeader(Map<Integer, ClosedAreas> byShard) {
        return byShard.entrySet().stream()
                .limit(MOST_SHARDS_IN_A_HEADER)
                .map(shard -> shard.getKey() + ":"
                        + Base64.getEncoder().encodeToString(shard.getValue().toBytes()))
                .collect(Collectors.joining(","));
    }

    /** By shard. Empty for a header in another form, since it is only advice. */
    public static Map<Integer, ClosedAreas> fromHeader(String header) {
        var byShard = new HashMap<Integer, ClosedAreas>();
        try {
            for (String shard : header.split(",", -1)) {
                int colon = shard.indexOf(':');
                byShard.put(
                        Integer.parseInt(shard, 0, colon, 10),
                        fromBytes(Base64.getDecoder().decode(shard.substring(colon + 1))));
            }
            return Map.copyOf(byShard);
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            return Map.of();
        }
    }
}
