package harborwatch.history;

import com.google.common.collect.Lists;
import harborwatch.history.archive.Archive;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.Footprint;
import harborwatch.history.archive.Index;
import harborwatch.history.archive.Inventory;
import harborwatch.history.archive.Layout;
import harborwatch.history.archive.PackEntry;
import harborwatch.history.archive.PackWriter;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.Status;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;

/** Trails in the archive: {@link FiledChunk}s by cell, then by track, and then by time. */
final class TrailLayout implements Layout {
    /** About 4 km. */
    private static final int CELL_LEVEL = 11;

    private static final int LARGEST_BLOCK = 128 << 10;
    /** From this size on, a block ends with its cell. */
    private static final int SMALLEST_BLOCK = 32 << 10;

    private final LongSet heldEnds;

    private record Placed(long cell, FiledChunk filed) {}

    private TrailLayout(LongSet heldEnds) {
        this.heldEnds = heldEnds;
    }

    /** On the replica's thread. */
    static Inventory.Stock stockOf(StoredMinutes stored, Budget.Cut due, Timeline timeline, long firstUnstoredMinute) {
        var items = new ArrayList<Inventory.Item>();
        stored.forEachWriting((minute, generation) -> {
            Period span = Minute.span(minute, minute);
            items.add(new Inventory.Item(
                    idOf(minute, generation),
                    span,
                    stored.sizeOf(minute),
                    timeline.ageOf(span.from(), span.to()),
                    due.takes(Keys.eraOfMinute(minute)),
                    () -> contentOf(stored, minute, generation)));
        });
        return new Inventory.Stock(
                new TrailLayout(LongSet.of()),
                items,
                firstUnstoredMinute * Minute.LENGTH_MS,
                stored.droppedBefore(timeline.logTime()));
    }

    static long idOf(long minute, long generation) {
        return Inventory.Item.idOf(minute, generation);
    }

    @Override
    public Series series() {
        return Series.TRAILS;
    }

    @Override
    public Map<Extent, LongSet> endsHeld(Archive archive, PackEntry pack, List<Extent> holds) {
        return new HeldMerges(archive).in(pack, holds);
    }

    @Override
    public Layout keepingEndsOf(LongSet tracks) {
        return new TrailLayout(tracks);
    }

    @Override
    public void write(Stream<ByteBuffer> contents, List<Extent> kept, PackWriter out) {
        List<Extent> needed = kept.stream().map(AreaScan::neededFor).toList();
        var all = new ArrayList<Placed>();
        contents.flatMap(content -> FiledChunk.read(content, Extent.ALL.period(), _ -> true).stream())
                .forEachOrdered(filed -> {
                    Chunk chunk = filed.decode();
                    if (needed.stream().anyMatch(extent -> touches(extent, filed.minute(), chunk))) {
                        all.add(new Placed(cellOf(chunk), filed));
                    } else if (chunk.last().status(0).isFinal() && heldEnds.contains(chunk.id())) {
                        all.add(new Placed(
                                cellOf(chunk),
                                FiledChunk.of(chunk.with(List.of(), List.of()), filed.minute(), filed.generation())));
                    }
                });
        all.sort(Comparator.comparingLong(Placed::cell).thenComparingLong(each -> each.filed.track()));
        int bytes = 0;
        for (int from = 0, end = 1; end <= all.size(); end++) {
            bytes += all.get(end - 1).filed.encoded().length;
            if (end == all.size()
                    || bytes >= (all.get(end).cell == all.get(end - 1).cell ? LARGEST_BLOCK : SMALLEST_BLOCK)) {
                writeBlock(Lists.transform(all.subList(from, end), Placed::filed), out);
                from = end;
                bytes = 0;
            }
        }
    }

    private static ByteBuffer contentOf(StoredMinutes stored, long minute, long generation) {
        var out = new ByteWriter();
        for (long block : stored.blocksIn(minute, Bbox.WORLD)) {
            if (MinuteWriter.generationOf(block) == generation) {
                stored.block(minute, block, _ -> true)
                        .forEach(chunk ->
                                FiledChunk.of(chunk, minute, generation).write(out));
            }
        }
        if (!stored.has(minute) || out.size() == 0) {
            throw new IllegalStateException("the replica has dropped a minute meanwhile");
        }
        return out.view();
    }

    private static long cellOf(Chunk chunk) {
        return Cells.parent(Cells.leafAt(chunk.last().latE7(0), chunk.last().lonE7(0)), CELL_LEVEL);
    }

    static boolean touches(Extent extent, long minute, Chunk chunk) {
        Bbox box = extent.box();
        return extent.period().overlaps(Minute.span(minute, minute))
                && (box.contains(chunk.last().latE7(0), chunk.last().lonE7(0))
                        || placesOf(chunk, minute).anyMatch(point -> point.isIn(box)));
    }

    private static Stream<Point> placesOf(Chunk chunk, long minute) {
        return Stream.concat(chunk.points().stream(), LongLegs.placesOn(chunk, minute).stream());
    }

    private static void writeBlock(List<FiledChunk> chunks, PackWriter out) {
        var content = new ByteWriter();
        var footprint = new Footprint();
        var minutes = new LongSummaryStatistics();
        boolean hasEmergency = false;
        for (FiledChunk filed : chunks) {
            filed.write(content);
            minutes.accept(filed.minute());
            Chunk chunk = filed.decode();
            hasEmergency |= chunk.hasEmergency();
            footprint.add(chunk.last().latE7(0), chunk.last().lonE7(0));
            placesOf(chunk, filed.minute()).forEach(point -> footprint.add(point.latE6() * 10, point.lonE6() * 10));
            out.index(Index.TRACK, chunk.id(), out.nextBlock());
            chunk.identities().forEach(identity -> out.index(Index.IDENTITY, identity, chunk.id()));
            if (chunk.last().status(0) == Status.MERGED) {
                out.index(Index.SURVIVOR, chunk.last().mergedInto(0), chunk.id());
            }
        }
        out.addBlock(content, footprint, Minute.span(minutes.getMin(), minutes.getMax()), hasEmergency);
    }
}
