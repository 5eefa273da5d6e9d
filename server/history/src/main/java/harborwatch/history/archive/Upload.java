package harborwatch.history.archive;

import harborwatch.history.archive.Inventory.Item;
import harborwatch.history.archive.Inventory.Stock;
import harborwatch.history.gaps.Period;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds to the archive what a replica holds and it lacks. */
final class Upload {
    private static final long PACK_BYTES = 32 << 20;
    /** A backlog goes in several commits, so that a failure loses little work. */
    private static final int PACKS_AT_ONCE = 8;

    private Upload() {}

    /** False if some are left for the next revision. */
    static boolean add(Revision revision, Stock stock, Duration retention) {
        Series series = stock.layout().series();
        var known = new Comparison(revision.archive, revision.of(series), stock, retention);
        var left = new ArrayDeque<>(known.awaited());
        var packsByDay = new TreeMap<Long, List<PackEntry>>();
        for (int packs = 0; packs < PACKS_AT_ONCE && !left.isEmpty(); packs++) {
            long day = Day.of(left.getFirst().span().to());
            packsByDay
                    .computeIfAbsent(day, _ -> new ArrayList<>())
                    .add(pack(revision, stock.layout(), day, takePack(left)));
        }
        known.listings.forEach((day, old) -> {
            List<PackEntry> added = Objects.requireNonNullElse(packsByDay.remove(day.number()), List.of());
            List<PackEntry> packs = Stream.concat(
                            old.stream().filter(pack -> !known.replaceable.contains(pack)), added.stream())
                    .toList();
            if (!packs.equals(old)) {
                revision.list(series, day.number(), day, packs);
            }
        });
        packsByDay.forEach((number, packs) -> revision.list(series, number, null, packs));
        long through = left.stream().mapToLong(item -> item.span().from()).reduce(stock.finishedBefore(), Math::min);
        revision.change(
                series, catalog -> catalog.advancedTo(through, stock.droppedBefore(), revision.hasSteppedBack()));
        return left.isEmpty();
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
