package harborwatch.history.observations;

import com.google.common.collect.Comparators;
import harborwatch.history.archive.Archive;
import harborwatch.history.archive.Catalog;
import harborwatch.history.archive.Index;
import harborwatch.history.archive.Pack;
import harborwatch.history.archive.PackEntry;
import harborwatch.history.archive.Piece;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.TrackedObservations;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/** Answers one query from what the archive has of one shard. It blocks on the store. */
public final class ArchivedObservations {
    private static final long FIRST_WINDOW_MS = 30_000;
    /** Looking into a pack counts as reading so much. */
    private static final long BYTES_PER_PACK = 64 << 10;

    private final Archive archive;
    private final Catalog catalog;
    private final ObservationQuery query;
    private final Gleaning gleaning;

    /** Content of a pack that begins at a time. */
    private record Read(long packFrom, ByteBuffer content) {}

    private ArchivedObservations(Archive archive, Catalog catalog, ObservationQuery query) {
        this.archive = archive;
        this.catalog = catalog;
        this.query = query;
        gleaning = new Gleaning(
                query,
                new ObservationPage(new TrackedObservations(), query.through(), 0, Gaps.NONE, catalog.earliest()));
    }

    /** Those from before a time. A replica has the rest, so the page is complete for them. */
    public static ObservationPage answer(Archive archive, Catalog catalog, ObservationQuery asked, long before) {
        Cursor end = Comparators.min(asked.through(), Cursor.before(before));
        ObservationPage page = new ArchivedObservations(archive, catalog, asked.between(asked.after(), end)).run();
        return page.through().equals(end) ? page.through(asked.through()) : page;
    }

    /** In windows that double, since the page may be full after a second, or not after a month. */
    private ObservationPage run() {
        var seen = new HashSet<Piece>();
        long from = Math.max(query.after().time(), catalog.earliest());
        for (long width = FIRST_WINDOW_MS;
                from <= catalog.latest() && gleaning.goesOnAt(from);
                from += width, width *= 2) {
            read(packsIn(new Period(from, Math.min(from + width - 1, gleaning.lastTime())))
                    .filter(pack -> seen.add(pack.head()))
                    .sorted(Comparator.comparingLong(pack -> pack.span().from()))
                    .toList());
        }
        return gleaning.finish();
    }

    private void read(List<PackEntry> packs) {
        Stream<Archive.Found> blocks = archive.blocks(packs.stream(), this::blocksOf)
                .filter(next ->
                        next.block().span().overlaps(new Period(query.after().time(), gleaning.lastTime())));
        Archive.each(blocks, next -> new Read(next.packFrom(), archive.content(next.block())))
                .takeWhile(read -> gleaning.goesOnAt(read.packFrom))
                .forEachOrdered(read -> {
                    gleaning.countRead(read.content.remaining());
                    ObservationLayout.forEachLane(read.content, gleaning::collect);
                });
        gleaning.countRead(packs.size() * BYTES_PER_PACK);
    }

    private Stream<PackEntry> packsIn(Period window) {
        return query.identities().isEmpty()
                ? archive.packs(catalog, window, query.box())
                : archive.packs(catalog, window, Index.IDENTITY, query.identities());
    }

    private List<Pack.Block> blocksOf(Pack pack) {
        if (query.onlyLate()) {
            return archive.blocksIn(pack, query.box()).stream()
                    .filter(ObservationLayout.blocksWithLate(archive, pack)::contains)
                    .toList();
        }
        if (!query.tracks().isEmpty()) {
            return archive.blocksWith(pack, Index.TRACK, query.tracks());
        }
        return query.identities().isEmpty()
                ? archive.blocksIn(pack, query.box())
                : archive.blocksWith(pack, Index.IDENTITY, query.identities());
    }
}
