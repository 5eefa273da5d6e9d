package harborwatch.history;

import harborwatch.history.archive.Archive;
import harborwatch.history.archive.Catalog;
import harborwatch.history.archive.Day;
import harborwatch.history.archive.Index;
import harborwatch.history.archive.Manifest;
import harborwatch.history.archive.Pack;
import harborwatch.history.archive.PackEntry;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers one question from the minutes that the archive has of one shard, before a time. It blocks on the store. */
final class ArchivedTrails {
    private static final long BYTES_PER_PLAYBACK = 32 << 20;

    private final Archive archive;
    private final Manifest manifest;
    private final Catalog catalog;
    private final long lastMinute;

    /** Chunks of a pack that begins with a minute. */
    private record Read(long packFrom, List<FiledChunk> chunks) {}

    ArchivedTrails(Archive archive, Manifest manifest, long before) {
        this.archive = archive;
        this.manifest = manifest;
        catalog = manifest.of(Series.TRAILS);
        lastMinute = Minute.of(before) - 1;
    }

    Answer tracks(Question.Tracks question) {
        var paths = new Paths();
        var merged = new LongArrayList();
        LongSet ids = new LongOpenHashSet(question.ids());
        Period span = span(Minute.of(question.from() - TrailSearch.LEAD_MS), Minute.of(question.to()));
        boolean wantsAll = question.chunksEach() == Integer.MAX_VALUE;
        (wantsAll
                        ? chunksOf(ids, span)
                        : ids.longStream().boxed().flatMap(id -> newestOf(id, span, question.chunksEach())))
                .forEach(filed -> paths.add(ShardReader.within(question.from(), question.to(), updateOf(filed))));
        if (wantsAll) {
            Period since = span(Minute.of(question.from()), lastMinute);
            lookUp(Index.SURVIVOR, ids, since)
                    .longStream()
                    .filter(id -> newestOf(id, since, 1).findAny().isPresent())
                    .forEach(merged::add);
        }
        return answer(question.to(), paths, merged, Map.of(), 0);
    }

    Answer identified(Question.Identified question) {
        var paths = new Paths();
        LongSet keys = keysOf(question.identities());
        Period span = span(0, lastMinute);
        Archive.each(
                        archive.packs(catalog, span, Index.IDENTITY, keys).toList().reversed().stream(),
                        pack -> newestFirst(
                                pack,
                                LongSet.of(archive.lookUp(archive.open(pack.head()), Index.IDENTITY, keys)),
                                span))
                .flatMap(List::stream)
                .takeWhile(_ -> paths.tracks() < question.tracks())
                .filter(filed -> !paths.has(filed.track()))
                .map(ArchivedTrails::updateOf)
                .filter(Chunk::wasShown)
                .forEachOrdered(chunk -> paths.add(chunk.with(List.of(), List.of())));
        return answer(Long.MAX_VALUE, paths, LongList.of(), Map.of(), 0);
    }

    Answer area(Question.Area asked) {
        long first = Minute.of(asked.from()) - Presence.SILENT_MINUTES;
        int after = AreaScan.minutesAfter(manifest.origin().gaps(), asked);
        Period span = span(first, Minute.of(asked.to()) + after);
        Period earlier = span(Minute.of(asked.from()) - Presence.SILENT_MINUTES_IN_DISTRESS, first - 1);
        Bbox box = AreaScan.widened(asked.box());
        LongSet followed = new LongOpenHashSet(asked.followed());
        Stream<Read> reads;
        if (asked.identities().isEmpty()) {
            read(
                            packsIn(box, earlier),
                            pack -> blocksIn(pack, box).stream()
                                    .filter(Pack.Block::hasEmergency)
                                    .toList(),
                            earlier,
                            _ -> true)
                    .flatMap(read -> read.chunks.stream())
                    .filter(filed -> filed.decode().hasEmergency())
                    .forEach(filed -> followed.add(filed.track()));
            reads = read(packsIn(box, span), pack -> blocksIn(pack, box), span, _ -> true);
        } else {
            LongSet ids = lookUp(Index.IDENTITY, keysOf(asked.identities()), new Period(earlier.from(), span.to()));
            followed.addAll(ids);
            reads = read(ids, span);
        }
        var excerpt = new Excerpt();
        chunksOf(followed, earlier).forEach(excerpt::add);
        long[] to = {asked.to()};
        reads.takeWhile(read -> {
                    boolean isEnough =
                            excerpt.bytes() > BYTES_PER_PLAYBACK && read.packFrom - after > Minute.of(asked.from());
                    to[0] = isEnough ? Math.min(to[0], (read.packFrom - after) * Minute.LENGTH_MS - 1) : to[0];
                    return !isEnough;
                })
                .forEachOrdered(read -> read.chunks.forEach(excerpt::add));
        var scan = new AreaScan(
                excerpt,
                manifest.origin(),
                ShardHistory.View.endingWith(lastMinute),
                asked.during(asked.from(), to[0]));
        return answer(scan.run(), scan.paths, LongList.of(), scan.presences, excerpt.restoredUntil());
    }

    private Stream<PackEntry> packsIn(Bbox box, Period span) {
        return archive.hasOldIndex(catalog, span) ? archive.packs(catalog, span) : archive.packs(catalog, span, box);
    }

    private List<Pack.Block> blocksIn(Pack pack, Bbox box) {
        return archive.blocksIn(pack, pack.isOld() ? LongLegs.reaching(box) : box);
    }

    private Period span(long first, long last) {
        return Minute.span(first, Math.min(last, lastMinute));
    }

    private static LongSet keysOf(List<String> identities) {
        return new LongOpenHashSet(ShardReader.keysOf(identities));
    }

    private static Chunk updateOf(FiledChunk filed) {
        return StoredMinutes.endIfRestored(filed.decode(), filed.block());
    }

    private LongSet lookUp(Index index, LongSet keys, Period span) {
        return LongLinkedOpenHashSet.toSet(Archive.each(
                        archive.packs(catalog, span, index, keys),
                        pack -> archive.lookUp(archive.open(pack.head()), index, keys))
                .flatMapToLong(Arrays::stream));
    }

    private Stream<FiledChunk> chunksOf(LongSet ids, Period span) {
        return ids.isEmpty()
                ? Stream.empty()
                : read(ids, span).flatMap(read -> read.chunks.stream()).filter(eachOnce());
    }

    /** A minute is stored twice if its object was missing for a while. */
    private static Predicate<FiledChunk> eachOnce() {
        var seen = new HashSet<List<Object>>();
        return filed -> seen.add(List.of(filed.minute(), filed.generation(), ByteBuffer.wrap(filed.encoded())));
    }

    /** Once time has stepped back, here or before a restore, or a day is stored twice, the newest update can be in any pack. */
    private Stream<FiledChunk> newestOf(long id, Period span, int count) {
        boolean isInOrder = manifest.clock().stepsBack() == 0
                && manifest.origin().asOf() == 0
                && catalog.days().stream().map(Day::number).distinct().count()
                        == catalog.days().size();
        LongSet ids = LongSet.of(id);
        return Archive.each(
                        archive.packs(catalog, span, Index.TRACK, ids).toList().reversed().stream(),
                        pack -> newestFirst(pack, ids, span))
                .flatMap(chunks -> chunks.stream().limit(count))
                .limit(isInOrder ? count : Long.MAX_VALUE);
    }

    private List<FiledChunk> newestFirst(PackEntry pack, LongSet ids, Period span) {
        return archive.blocksWith(archive.open(pack.head()), Index.TRACK, ids).stream()
                .flatMap(block -> FiledChunk.read(archive.content(block), span, ids::contains).stream())
                .map(filed -> Map.entry(filed.decode().version(), filed))
                .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
                .map(Map.Entry::getValue)
                .toList();
    }

    private Stream<Read> read(LongSet ids, Period span) {
        return read(
                archive.packs(catalog, span, Index.TRACK, ids),
                pack -> archive.blocksWith(pack, Index.TRACK, ids),
                span,
                ids::contains);
    }

    private Stream<Read> read(
            Stream<PackEntry> packs, Function<Pack, List<Pack.Block>> blocks, Period span, LongPredicate tracks) {
        return Archive.each(
                archive.blocks(packs, blocks)
                        .filter(found -> found.block().span().overlaps(span)),
                found -> new Read(
                        Minute.of(found.packFrom()), FiledChunk.read(archive.content(found.block()), span, tracks)));
    }

    private Answer answer(
            long coveredTo, Paths paths, LongList merged, Map<Long, Presence> presences, long newestRestored) {
        return new Answer(
                catalog.earliest(),
                0,
                manifest.origin().gaps(),
                0,
                coveredTo,
                paths.joined(),
                merged,
                presences,
                newestRestored);
    }
}
