package harborwatch.history.archive;

import harborwatch.history.gaps.Origin;
import harborwatch.history.gaps.Period;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The finished history that a replica holds at one moment, with its {@link ShardClock}. */
public record Inventory(long logTime, long runningMs, long stepsBack, Origin origin, List<Stock> stocks) {
    /**
     * That of one series.
     *
     * @param items in the order of their writing
     * @param finishedBefore whatever is yet to become an item is from this time on
     * @param droppedBefore the replica has dropped nothing from this time on
     */
    public record Stock(Layout layout, List<Item> items, long finishedBefore, long droppedBefore) {}

    /**
     * Something that no longer changes: a segment, one writing of a minute, or a version of a closed alert.
     *
     * @param id the same on every replica
     * @param ageMs for how long the shard has run since
     * @param isDue the replica would drop it now, if the archive had it
     * @param content in the form of a block. It fails if the replica has dropped the item meanwhile.
     */
    public record Item(long id, Period span, long bytes, long ageMs, boolean isDue, Supplier<ByteBuffer> content) {
        public static long idOf(long... parts) {
            return Arrays.stream(parts).reduce(1, (hash, part) -> HashCommon.murmurHash3(31 * hash + part));
        }
    }

    public Inventory and(Stock more) {
        return new Inventory(
                logTime,
                runningMs,
                stepsBack,
                origin,
                Stream.concat(stocks.stream(), Stream.of(more)).toList());
    }
}
