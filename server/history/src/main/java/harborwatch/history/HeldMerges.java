package harborwatch.history;

import harborwatch.history.archive.Archive;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.Index;
import harborwatch.history.archive.Manifest;
import harborwatch.history.archive.PackEntry;
import harborwatch.history.archive.Series;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A held track may be merged long after its hold, and on any shard. Without that update it would seem to have ended. */
record HeldMerges(Archive archive) {
    /** By hold, those of its tracks that are merged in a pack. */
    Map<Extent, LongSet> in(PackEntry pack, List<Extent> holds) {
        LongSet merged = unlessDamaged(() -> archive.valuesOf(archive.open(pack.head()), Index.SURVIVOR), LongSet.of());
        if (merged.isEmpty()) {
            return Map.of();
        }
        List<Manifest> shards = archive.read(0, all -> all);
        return Archive.each(
                        holds.stream().distinct(),
                        hold -> Map.entry(hold, heldOf(merged, AreaScan.neededFor(hold), shards)))
                .filter(held -> !held.getValue().isEmpty())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private LongSet heldOf(LongSet tracks, Extent extent, List<Manifest> shards) {
        return LongOpenHashSet.toSet(shards.stream()
                .flatMapToLong(shard -> unlessDamaged(() -> heldOf(tracks, extent, shard), tracks)
                        .longStream()));
    }

    private LongSet heldOf(LongSet tracks, Extent extent, Manifest shard) {
        return LongOpenHashSet.toSet(archive.packs(shard.of(Series.TRAILS), extent.period())
                .flatMap(pack -> archive.blocksWith(archive.open(pack.head()), Index.TRACK, tracks).stream())
                .filter(block -> extent.overlaps(new Extent(block.box(), block.span())))
                .flatMap(block -> FiledChunk.read(archive.content(block), extent.period(), tracks::contains).stream())
                .filter(filed -> TrailLayout.touches(extent, filed.minute(), filed.decode()))
                .mapToLong(FiledChunk::track));
    }

    /** One bad object must not keep all later ones from expiring. */
    private static LongSet unlessDamaged(Supplier<LongSet> read, LongSet otherwise) {
        try {
            return read.get();
        } catch (ArchiveException e) {
            if (!e.isDamage()) {
                throw e;
            }
            return otherwise;
        }
    }
}
