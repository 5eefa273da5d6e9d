package harborwatch.history.archive;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What becomes of one series' packs after their upload: they are merged by the hour, indexed by the day, and expire. */
record Upkeep(Revision revision, Layout layout) {
    private static final long HOUR_MS = 3_600_000;
    /** Between two packs that are no further apart, nothing was reported. */
    private static final long LULL_MS = 400_000;
    /** A merge has all its blocks in memory. */
    private static final long MERGED_RAW_BYTES = 64 << 20;

    static long hourOf(Period span) {
        return Math.floorDiv(span.to(), HOUR_MS);
    }

    /** One track's hour then lies in a block or two, and not in sixty objects. */
    void mergeOrIndex(Day day) {
        Catalog catalog = revision.of(layout.series());
        if (day.index() != null || day.span().from() < catalog.expiredBefore() || layout.series() == Series.ALERTS) {
            return;
        }
        List<PackEntry> run =
                layout.series() == Series.TRAILS ? runToMerge(day, catalog.through() / HOUR_MS) : List.of();
        if (!run.isEmpty()) {
            merge(day, run);
        } else if (day.number() < Day.of(catalog.through()) && oldPackOf(day).isEmpty()) {
            index(day);
        }
    }

    /** Writes one of a day's {@link Pack#isOld} packs anew, since a read of those must look far around its box. False if none is left. */
    boolean renew(Day day) {
        if (layout.series() != Series.TRAILS
                || day.span().from() < revision.of(Series.TRAILS).expiredBefore()
                || (day.index() != null && !revision.archive.open(day.index()).isOld())) {
            return false;
        }
        Optional<PackEntry> old = oldPackOf(day);
        if (old.isPresent()) {
            merge(day, List.of(old.get()));
        } else if (day.index() != null) {
            revision.list(Series.TRAILS, day.number(), day, revision.archive.packsOf(day));
        }
        return old.isPresent();
    }

    private Optional<PackEntry> oldPackOf(Day day) {
        long hour = revision.of(layout.series()).through() / HOUR_MS;
        return revision.archive.packsOf(day).stream()
                .filter(pack -> layout.series() == Series.TRAILS
                        && hourOf(pack.span()) < hour
                        && revision.archive.open(pack.head()).isOld())
                .findFirst();
    }

    /**
     * Takes what is recorded out of the gaps that reads go to the archive for. A true gap has no pack well within it, but releases
     * before 0.13.0 noted false ones after a slow clock.
     */
    void narrowGaps() {
        Catalog catalog = revision.of(layout.series());
        List<Period> left = catalog.gaps().stream()
                .flatMap(gap ->
                        gap.without(gap.to() < catalog.droppedBefore() ? recordedIn(catalog, gap) : List.of()).stream())
                .toList();
        revision.change(layout.series(), _ -> catalog.withGaps(left.stream()));
    }

    private List<Period> recordedIn(Catalog catalog, Period gap) {
        List<Period> spans = revision.archive
                .packs(catalog, gap)
                .filter(pack -> !pack.isMerged())
                .map(PackEntry::span)
                .toList();
        if (spans.stream()
                .noneMatch(span -> span.from() > gap.from() + 2 * Gaps.LATEST_MS
                        && (span.from() < gap.to() - 2 * Gaps.LATEST_MS || span.to() == gap.to())
                        && span.to() <= gap.to())) {
            return List.of();
        }
        return Lists.transform(
                Period.union(spans.stream().map(span -> new Period(span.from(), span.to() + LULL_MS))),
                run -> new Period(run.from(), run.to() - LULL_MS));
    }

    /** Of an expired pack, only what is held stays. */
    void expire(Day day, Duration retention, Map<Long, Extent> holdsByHash) {
        Series series = layout.series();
        long now = revision.clock.logTime();
        if (day.span().from() >= now - retention.toMillis() && day.span().from() <= now) {
            return;
        }
        List<Extent> holds = near(day.span(), holdsByHash.values());
        if (holds.isEmpty()
                && isOver(day.span(), day.writtenAt(), retention)
                && !revision.archive.isSound(day.listing(), false)) {
            noteExpired(day.span());
            revision.list(series, day.number(), day, List.of());
            return;
        }
        List<PackEntry> packs = revision.archive.packsOf(day);
        var kept = new ArrayList<PackEntry>();
        for (PackEntry pack : packs) {
            if (isOver(pack.span(), pack.writtenAt(), retention)) {
                noteExpired(pack.span());
                remnantOf(day, pack, near(pack.span(), holds), holdsByHash).ifPresent(kept::add);
            } else {
                kept.add(pack);
            }
        }
        if (!kept.equals(packs)) {
            revision.list(series, day.number(), day, kept);
        }
    }

    /** A wrong clock must delete nothing, so the shard must also have run for that long. What one has dated ahead goes by that alone. */
    private boolean isOver(Period span, long writtenAt, Duration retention) {
        Manifest.Clock clock = revision.clock;
        return clock.keptMs() - writtenAt >= retention.toMillis()
                && (span.to() < clock.logTime() - retention.toMillis() || span.from() > clock.logTime());
    }

    private void noteExpired(Period span) {
        if (span.to() < revision.clock.logTime()) {
            revision.change(layout.series(), catalog -> catalog.expiredTo(span.to() + 1));
        }
    }

    /** A layout may keep a little more than is held. */
    private List<Extent> near(Period span, Collection<Extent> holds) {
        var around = new Period(span.from() - HOUR_MS - layout.latenessMs(), span.to() + HOUR_MS);
        return holds.stream().filter(hold -> hold.period().overlaps(around)).toList();
    }

    /** The earlier holds for which it has the ends of tracks go among its items, so that their release is noticed. */
    private Optional<PackEntry> remnantOf(Day day, PackEntry pack, List<Extent> near, Map<Long, Extent> holdsByHash) {
        List<Extent> remembered = pack.items().stream()
                .flatMap(item -> Stream.ofNullable(holdsByHash.get(item)))
                .toList();
        if (pack.holds() == hashOf(near, remembered)) {
            return Optional.of(pack);
        }
        List<Extent> earlier = near(new Period(0, pack.span().to()), holdsByHash.values());
        Map<Extent, LongSet> ends = earlier.isEmpty() ? Map.of() : layout.endsHeld(revision.archive, pack, earlier);
        if (near.isEmpty() && ends.isEmpty()) {
            return Optional.empty();
        }
        LongSet tracks = LongOpenHashSet.toSet(ends.values().stream().flatMapToLong(LongSet::longStream));
        PackWriter out = new Upkeep(revision, layout.keepingEndsOf(tracks)).rewrite(List.of(pack), near);
        return out.span()
                .map(span -> new PackEntry(
                        revision.upload(layout.series(), day.number(), out),
                        span,
                        out.rawBytes(),
                        pack.writtenAt(),
                        Stream.concat(
                                        pack.items().stream(),
                                        ends.keySet().stream()
                                                .map(Upkeep::hashOf)
                                                .sorted())
                                .distinct()
                                .toList(),
                        true,
                        hashOf(near, Sets.union(ends.keySet(), Set.copyOf(remembered)))));
    }

    static Map<Long, Extent> byHash(List<Extent> holds) {
        return Maps.uniqueIndex(holds.stream().distinct().iterator(), Upkeep::hashOf);
    }

    private static long hashOf(Collection<Extent> near, Collection<Extent> earlier) {
        return Stream.concat(near.stream(), earlier.stream())
                        .mapToLong(Upkeep::hashOf)
                        .sum()
                | 1;
    }

    private static long hashOf(Extent hold) {
        Bbox box = hold.box();
        return Inventory.Item.idOf(
                box.westE7(),
                box.southE7(),
                box.eastE7(),
                box.northE7(),
                hold.period().from(),
                hold.period().to());
    }

    /** Two or more packs of an hour before the given one, or none. */
    private List<PackEntry> runToMerge(Day day, long beforeHour) {
        var run = new ArrayList<PackEntry>();
        for (PackEntry pack : revision.archive.packsOf(day)) {
            if (pack.isMerged() || hourOf(pack.span()) >= beforeHour) {
                continue;
            }
            boolean fits = run.isEmpty()
                    || (hourOf(run.getFirst().span()) == hourOf(pack.span())
                            && run.stream().mapToLong(PackEntry::rawBytes).sum() + pack.rawBytes() <= MERGED_RAW_BYTES);
            if (!fits && run.size() > 1) {
                break;
            } else if (!fits) {
                run.clear();
            }
            run.add(pack);
        }
        return run.size() > 1 ? run : List.of();
    }

    private void merge(Day day, List<PackEntry> run) {
        PackWriter out = rewrite(run, List.of(Extent.ALL));
        var packs = new ArrayList<>(revision.archive.packsOf(day));
        packs.removeAll(run);
        packs.add(new PackEntry(
                revision.upload(layout.series(), day.number(), out),
                run.stream().map(PackEntry::span).reduce(Period::spanning).orElseThrow(),
                out.rawBytes(),
                run.stream().mapToLong(PackEntry::writtenAt).max().orElseThrow(),
                run.stream().flatMap(pack -> pack.items().stream()).toList(),
                true,
                0));
        revision.list(layout.series(), day.number(), day, packs);
    }

    private PackWriter rewrite(List<PackEntry> packs, List<Extent> kept) {
        var out = new PackWriter();
        layout.write(
                revision.contentsOf(packs.stream()
                        .flatMap(pack ->
                                layout.blocksFor(revision.archive, revision.archive.open(pack.head()), kept).stream())
                        .map(Pack.Block::piece)),
                kept,
                out);
        return out;
    }

    private void index(Day day) {
        List<Pack> packs = Archive.each(
                        revision.archive.packsOf(day).stream(), pack -> revision.archive.open(pack.head()))
                .toList();
        var out = new PackWriter();
        for (Index index : Index.values()) {
            var slotsByKey = new Long2LongOpenHashMap();
            for (int pack = 0; pack < packs.size() && Day.indexes(layout.series(), index); pack++) {
                long slot = 1L << Day.slotOf(pack, packs.size());
                revision.contentsOf(packs.get(pack).pages().get(index.ordinal()).stream())
                        .flatMapToLong(page ->
                                Arrays.stream(Page.read(new ByteReader(page)).keys()))
                        .forEach(key -> slotsByKey.put(key, slotsByKey.get(key) | slot));
            }
            slotsByKey
                    .long2LongEntrySet()
                    .fastForEach(entry -> out.index(index, entry.getLongKey(), entry.getLongValue()));
        }
        Piece head = revision.upload(layout.series(), day.number(), out);
        revision.change(layout.series(), catalog -> catalog.replacing(day, day.indexedBy(head)));
    }
}
