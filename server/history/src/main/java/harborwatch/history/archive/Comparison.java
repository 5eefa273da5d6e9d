package harborwatch.history.archive;

import com.google.common.collect.Iterables;
import harborwatch.history.archive.Inventory.Item;
import harborwatch.history.archive.Inventory.Stock;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Which of a replica's items the archive has. For those that are due to be dropped, it looks at the objects themselves. */
final class Comparison {
    /** The days whose listings are sound. What another had counts as never uploaded; reads and the sweep name the damage. */
    final Map<Day, List<PackEntry>> listings = new LinkedHashMap<>();
    /** Packs that are missing or damaged, and whose items the replica still has, every one. */
    final Set<PackEntry> replaceable = new HashSet<>();

    private final Catalog catalog;
    private final Stock stock;
    private final Duration retention;
    /** The version of the manifest that first had an item's pack. */
    private final Long2LongMap versions = new Long2LongOpenHashMap();

    Comparison(Archive archive, Catalog catalog, Stock stock, Duration retention) {
        this.catalog = catalog;
        this.stock = stock;
        this.retention = retention;
        LongSet days = of(_ -> true, item -> Day.of(item.span().to()));
        LongSet dueDays = of(Item::isDue, item -> Day.of(item.span().to()));
        catalog.days().stream()
                .filter(day ->
                        days.contains(day.number()) && archive.isSound(day.listing(), dueDays.contains(day.number())))
                .forEach(day -> listings.put(day, archive.packsOf(day)));
        LongSet held = of(_ -> true, Item::id);
        LongSet due = of(Item::isDue, Item::id);
        for (PackEntry pack : Iterables.concat(listings.values())) {
            if (Collections.disjoint(due, pack.items()) || archive.isSound(pack.head(), true)) {
                long version = Revision.versionOf(pack.head().object());
                pack.items().forEach(item -> versions.put(item.longValue(), version));
            } else if (held.containsAll(pack.items())) {
                replaceable.add(pack);
            }
        }
    }

    /** Those that are not in the archive, and have not expired there either. */
    List<Item> awaited() {
        return stock.items().stream()
                .filter(item -> !versions.containsKey(item.id()) && !hasExpired(item))
                .toList();
    }

    /** Those that may be dropped. The manifest before the newest must have them too, since an operator may go back to that. */
    LongSet settled(long newestVersion, long logTime) {
        // Dropping a later one would look like a gap. But one that a wrong clock has dated ahead must not hold up the
        // rest.
        Predicate<Period> leavesNoGap = span -> span.to() < catalog.through() || span.to() > logTime + Gaps.LATEST_MS;
        return of(
                item -> item.isDue()
                        && leavesNoGap.test(item.span())
                        && (versions.getOrDefault(item.id(), newestVersion) < newestVersion || hasExpired(item)),
                Item::id);
    }

    private boolean hasExpired(Item item) {
        return item.span().to() < catalog.expiredBefore()
                && (catalog.series() == Series.ALERTS || item.ageMs() >= retention.toMillis());
    }

    private LongSet of(Predicate<Item> which, ToLongFunction<Item> key) {
        return LongOpenHashSet.toSet(stock.items().stream().filter(which).mapToLong(key));
    }
}
