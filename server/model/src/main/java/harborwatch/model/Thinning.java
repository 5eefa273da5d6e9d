package harborwatch.model;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What an overloaded worker is refusing. It depends on nothing but the report, so a client that is told of it can refuse the
 * same reports at no cost to the cluster. Immutable by agreement.
 *
 * @param halvings by {@link #sourceOf source}: it is heard for one part in two to this power of its time
 * @param closed the {@link #areaOf areas} whose plots are refused
 */
public record Thinning(Int2IntMap halvings, IntSet closed) {
    /** A request that has this header gets it back, with the thinning of each shard that the request reached. */
    public static final String HEADER = "Harbor-Thinning";

    public static final Thinning NONE = new Thinning(Int2IntMaps.EMPTY_MAP, IntSet.of());
    /** Of the reports that it could refuse, a client still sends one in this many, so the worker knows what it is missing. */
    public static final int PROBE_EVERY = 32;

    /** How many {@link #areaOf areas} the Earth has. */
    public static final int AREAS = 6 << 20;

    /** An area is a cell of level 10, about 9 km across. */
    private static final int BITS_BELOW_AN_AREA = 41;
    /** A source with no scan numbers is heard for a part of each such cycle. */
    private static final int CYCLE_MS = 2_048;
    // These bound a header. What is left out is refused by the worker.
    private static final int MOST_SHARDS_TOLD = 6;
    private static final int MOST_SOURCES_TOLD = 64;
    private static final int MOST_AREAS_TOLD = 200;

    /** A source is the plots of one sensor, or else its fixes. */
    public static int sourceOf(Observations rows, int row) {
        return HashCommon.mix(rows.sensor[row].hashCode()) << 1 | (rows.identity[row] == Identity.NONE ? 0 : 1);
    }

    public static boolean givesFixes(int source) {
        return (source & 1) != 0;
    }

    public static int areaOf(long leaf) {
        return (int) (leaf >>> BITS_BELOW_AN_AREA);
    }

    public static long cellOf(int area) {
        return (2L * area + 1) << (BITS_BELOW_AN_AREA - 1);
    }

    public static boolean isProbe(Observations rows, int row) {
        return (HashCommon.mix(rows.seq[row]) & (PROBE_EVERY - 1)) == 0;
    }

    /**
     * Whether a report falls in what its source skips. The scans that are left are whole and evenly spaced, so a tracker sees
     * a slower radar and not one that misses ships. More halvings keep a subset of what fewer do.
     */
    public static boolean skips(int source, int halvings, Observations rows, int row) {
        if (rows.scan[row] != Observations.NO_SCAN) {
            return ((rows.scan[row] + (source >> 1)) & ((1 << halvings) - 1)) != 0;
        }
        // The part that is heard moves from cycle to cycle, or a source with the cycle's period would never show some
        // ships.
        long timeMs = rows.time[row] + source + rows.identity[row];
        long heardFrom = HashCommon.murmurHash3(timeMs / CYCLE_MS);
        return ((timeMs ^ heardFrom) & (CYCLE_MS - 1)) >= CYCLE_MS >> halvings;
    }

    /** Leaves the fixes in closed areas to the worker, which knows whose they are. */
    public boolean refuses(Observations rows, int row, long leaf) {
        int source = sourceOf(rows, row);
        return (!givesFixes(source) && closed.contains(areaOf(leaf))) || skips(source, halvings.get(source), rows, row);
    }

    public boolean isEmpty() {
        return halvings.isEmpty() && closed.isEmpty();
    }

    /** Writes as much as a client is told. */
    public ByteWriter write(ByteWriter out) {
        out.putVarint(Math.min(halvings.size(), MOST_SOURCES_TOLD));
        halvings.keySet()
                .intStream()
                .limit(MOST_SOURCES_TOLD)
                .forEach(source -> out.putInt(source).putByte(halvings.get(source)));
        out.putVarint(Math.min(closed.size(), MOST_AREAS_TOLD));
        closed.intStream().limit(MOST_AREAS_TOLD).forEach(out::putVarint);
        return out;
    }

    public static Thinning read(ByteReader in) {
        var thinning = new Thinning(new Int2IntOpenHashMap(0), new IntOpenHashSet(0));
        for (int left = in.getCount(); left > 0; left--) {
            thinning.halvings.put(in.getInt(), in.getByte());
        }
        for (int left = in.getCount(); left > 0; left--) {
            thinning.closed.add(in.getVarintAsInt());
        }
        return thinning;
    }

    /** Empty if no shard is refusing anything. */
    public static String toHeader(Map<Integer, Thinning> byShard) {
        return byShard.entrySet().stream()
                .filter(shard -> !shard.getValue().isEmpty())
                .limit(MOST_SHARDS_TOLD)
                .map(shard -> shard.getKey() + ":"
                        + Base64.getEncoder()
                                .encodeToString(
                                        shard.getValue().write(new ByteWriter()).toBytes()))
                .collect(Collectors.joining(","));
    }

    /** By shard. Empty for a header in another form, since it is only advice. */
    public static Map<Integer, Thinning> fromHeader(String header) {
        var byShard = new HashMap<Integer, Thinning>();
        try {
            for (String shard : header.split(",", -1)) {
                int colon = shard.indexOf(':');
                byShard.put(
                        Integer.parseInt(shard, 0, colon, 10),
                        read(new ByteReader(Base64.getDecoder().decode(shard.substring(colon + 1)))));
            }
            return Map.copyOf(byShard);
        } catch (IllegalArgumentException | IndexOutOfBoundsException | FormatException _) {
            return Map.of();
        }
    }
}
