package harborwatch.history.archive;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Puts into the first shard's manifest what only 0.12.0 wrote. */
public final class OldManifests {
    private OldManifests() {}

    public static void addGap(ObjectStore store, Period gap) {
        rewrite(store, List.of(gap), List.of(), trails -> trails);
    }

    public static void addStall(ObjectStore store, Period stall) {
        rewrite(store, List.of(), List.of(stall), trails -> trails);
    }

    /** Gives the first pack of trails a head in which every block lies at one point. */
    public static void indexTrailsAt(ObjectStore store, int latE7, int lonE7) {
        var archive = new Archive(store);
        Day day = archive.manifest(0).of(Series.TRAILS).days().getFirst();
        var packs = new ArrayList<>(archive.packsOf(day));
        PackEntry first = packs.getFirst();
        var footprint = new Footprint();
        footprint.add(latE7, lonE7);
        var out = new PackWriter();
        for (Pack.Block block : archive.open(first.head()).blocks()) {
            byte[] content = block.piece().readFrom(store);
            out.addBlock(new ByteWriter().putBytes(content, content.length), footprint, block.span(), false);
        }
        Pack head = archive.open(out.upload(store, "shard-0/1-"));
        Piece old = out.upload(store, "shard-0/1-", new Pack(head.blocks(), head.pages(), true)::write);
        packs.set(0, new PackEntry(old, first.span(), first.rawBytes(), first.writtenAt(), first.items(), true, 0));
        Piece listing = new PackWriter().upload(store, "shard-0/1-", all -> all.putList(packs, PackEntry::write));
        rewrite(
                store,
                List.of(),
                List.of(),
                trails -> trails.replacing(
                        day, new Day(day.number(), listing, day.span(), day.bytes(), day.writtenAt(), null)));
    }

    public static boolean hasOldTrails(ObjectStore store) {
        var archive = new Archive(store);
        return archive.packs(archive.manifest(0).of(Series.TRAILS), Extent.ALL.period())
                .anyMatch(pack -> archive.open(pack.head()).isOld());
    }

    private static void rewrite(
            ObjectStore store, List<Period> gaps, List<Period> stalls, UnaryOperator<Catalog> trails) {
        Manifest last = new Archive(store).manifest(0);
        var next = new Manifest(
                0,
                last.version() + 1,
                last.cluster(),
                "",
                last.shards(),
                last.clock(),
                last.terms(),
                List.of(
                        last.of(Series.OBSERVATIONS).withGaps(gaps.stream()),
                        trails.apply(last.of(Series.TRAILS)),
                        last.of(Series.ALERTS)),
                last.origin().withStalls(stalls));
        store.create(Manifest.name(0, next.version()), next.encode());
    }
}
