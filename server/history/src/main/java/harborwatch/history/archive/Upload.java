package harborwatch.history.archive;

import harborwatch.history.archive.Inventory.Item;
import harborwatch.history.archive.Inventory.Stock;
import harborwatch.history.gaps.Period;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares what a replica holds with what the archive has, and adds the difference. */
final class Upload {
    private static final long PACK_BYTES = 32 << 20;
    /** A backlog goes in several commits, so that a failure loses little work. */
    private static final int PACKS_AT_ONCE = 8;

    private Upload() {}

    /** Those that are not in the archive, and have not expired there either. */
    static List<Item> awaited(Archive archive, Catalog catalog, Stock stock, Duration retention) {
        LongSet days = LongOpenHashSet.toSet(
                stock.items().stream().mapToLong(item -> Day.of(item.span().to())));
        var archived = new LongOpenHashSet();
        catalog.days().stream()
                .filter(day -> days.contains(day.number()))
                .flatMap(day -> readablePacks(archive, day).stream())
                .forEach(pack -> archived.addAll(pack.items()));
        return stock.items().stream()
                .filter(item -> !archived.contains(item.id()))
                .filter(item -> item.span().to() >= catalog.expiredBefore()
                        || (catalog.series() != Series.ALERTS && item.ageMs() < retention.toMillis()))
                .toList();
    }

    /** False if some are left for the next revision. */
    static boolean add(Revision revision, Stock stock, Duration retention) {
        Series series = stock.layout().series();
        var left = new ArrayDeque<>(awaited(revision.archive, revision.of(series), stock, retention));
        var packsByDay = new TreeMap<Long, List<PackEntry>>();
        for (int packs = 0; packs < PACKS_AT_ONCE && !left.isEmpty(); packs++) {
            long day = Day.of(left.getFirst().span().to());
            packsByDay
                    .computeIfAbsent(day, _ -> new ArrayList<>())
                    .add(pack(revision, stock.layout(), day, takePack(left)));
        }
        packsByDay.forEach((number, packs) -> {
            Optional<Day> old = revision.of(series).days().stream()
                    .filter(day -> day.number() == number
                            && !readablePacks(revision.archive, day).isEmpty())
                    .findFirst();
            old.map(revision.archive::packsOf).ifPresent(packs::addAll);
            revision.list(series, number, old.orElse(null), packs);
        });
        long through = left.stream().mapToLong(item -> item.span().from()).reduce(stock.finishedBefore(), Math::min);
        revision.change(
                series, catalog -> catalog.advancedTo(through, stock.droppedBefore(), revision.hasSteppedBack()));
        return left.isEmpty();
    }

    /** What a damaged listing had is uploaded again, as far as the replica still holds it. Reads and the sweep name the damage. */
    private static List<PackEntry> readablePacks(Archive archive, Day day) {
        try {
            return archive.packsOf(day);
        } catch (ArchiveException e) {
            if (!e.isDamage()) {
                throw e;
            }
            return List.of();
        }
    }

    private static List<Item> takePack(Deque<Item> items) {
        long hour = Upkeep.hourOf(items.getFirst().span());
        var taken = new ArrayList<Item>();
        for (long bytes = 0;
                bytes < PACK_BYTES
                        && !items.isEmpty()
                        && Upkeep.hourOf(items.getFirst().span()) == hour; ) {
            bytes += items.getFirst().bytes();
            taken.add(items.removeFirst());
        }
        return taken;
    }

    private static PackEntry pack(Revision revision, Layout layout, long day, List<Item> items) {
        var out = new PackWriter();
        layout.write(items.stream().map(item -> item.content().get()), List.of(Extent.ALL), out);
        return new PackEntry(
                revision.upload(layout.series(), day, out),
                Stream.concat(items.stream().map(Item::span), out.span().stream())
                        .reduce(Period::spanning)
                        .orElseThrow(),
                out.rawBytes(),
                revision.clock.keptMs()
                        - items.stream().mapToLong(Item::ageMs).min().orElseThrow(),
                items.stream().map(Item::id).toList(),
                false,
                0);
    }
}
