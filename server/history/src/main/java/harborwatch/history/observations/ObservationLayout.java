package harborwatch.history.observations;

import harborwatch.history.archive.Archive;
import harborwatch.history.archive.Extent;
import harborwatch.history.archive.Footprint;
import harborwatch.history.archive.Index;
import harborwatch.history.archive.Inventory;
import harborwatch.history.archive.Layout;
import harborwatch.history.archive.Pack;
import harborwatch.history.archive.PackWriter;
import harborwatch.history.archive.Series;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Cells;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.TrackedObservations;
import harborwatch.model.UntrackedReport;
import harborwatch.stream.segment.LaneReader;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.segment.SegmentPart;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Observations in the archive. A block is the data lanes of a segment, each after its length. A replica's segment is cut
 * into several by place, with its late reports apart, so that each block covers little water and few seconds.
 */
public final class ObservationLayout implements Layout {
    /** A late position is filed under its arrival. */
    static final long LATENESS_MS = 86_400_000;

    // Keys of the index that are no identity's: of the blocks with late positions, and of all in a pack that tells
    // those.
    private static final long HAS_LATE = 1;
    private static final long TELLS_LATE = 2;

    private static final int ROWS_PER_BLOCK = 24_000;
    /** Its earliest rows, if a segment fills several blocks. */
    private static final int LATE_ONE_IN = 8;

    /** On the replica's thread. What is due is as in {@link ObservationStore#expire}. */
    public static Inventory.Stock stockOf(ObservationStore store, long dueBefore, long dueAgeMs, ShardClock clock) {
        ObservationStore.View view = store.view();
        long unfinished = Math.min(view.open().span().earliest(), clock.logTime() - Gaps.LATEST_MS);
        return new Inventory.Stock(
                new ObservationLayout(),
                view.stored().stream()
                        .map(segment -> new Inventory.Item(
                                segment.id(),
                                new Period(
                                        segment.span().earliest(),
                                        segment.span().latest()),
                                segment.bytes(),
                                clock.runningMs() - segment.writtenAt(),
                                store.isOver(segment, dueBefore, dueAgeMs),
                                () -> contentOf(segment, store.view())))
                        .toList(),
                unfinished,
                view.completeFrom());
    }

    @Override
    public Series series() {
        return Series.OBSERVATIONS;
    }

    @Override
    public void write(Stream<ByteBuffer> contents, List<Extent> kept, PackWriter out) {
        var all = new TrackedObservations();
        contents.forEachOrdered(content -> {
            all.clear();
            forEachLane(content, lane -> LaneReader.readAll(lane, all));
            Observations rows = all.rows();
            int[] order = IntStream.range(0, all.size())
                    .filter(row -> isIn(kept, rows, row))
                    .toArray();
            LongArrays.radixSortIndirect(order, rows.time, 0, order.length, true);
            int late = order.length > 2 * ROWS_PER_BLOCK ? order.length / LATE_ONE_IN : 0;
            long[] leaves = Cells.leavesOf(rows);
            writeByPlace(all, Arrays.copyOfRange(order, 0, late), leaves, out);
            writeByPlace(all, Arrays.copyOfRange(order, late, order.length), leaves, out);
        });
    }

    @Override
    public long latenessMs() {
        return LATENESS_MS;
    }

    @Override
    public List<Pack.Block> blocksFor(Archive archive, Pack pack, List<Extent> kept) {
        List<Pack.Block> late = blocksWithLate(archive, pack);
        return pack.blocks().stream()
                .filter(block -> kept.stream()
                        .anyMatch(extent -> extent.box().intersects(block.box())
                                && (extent.period().overlaps(block.span()) || late.contains(block))))
                .toList();
    }

    /** Those that may have late positions, which in a pack from before 0.13.0 is all. */
    static List<Pack.Block> blocksWithLate(Archive archive, Pack pack) {
        return archive.lookUp(pack, Index.IDENTITY, LongSet.of(TELLS_LATE)).length == 0
                ? pack.blocks()
                : archive.blocksWith(pack, Index.IDENTITY, LongSet.of(HAS_LATE));
    }

    static void forEachLane(ByteBuffer block, Consumer<ByteBuffer> visitor) {
        for (var in = new ByteReader(block); in.remaining() > 0; ) {
            visitor.accept(in.take(in.getCount()));
        }
    }

    /** One block, with no index. */
    static byte[] encode(TrackedObservations some) {
        ByteWriter[] lanes = Lanes.empty();
        SegmentPart.read(new SegmentEncoder().encode(some, 0)).appendTo(lanes);
        return blockOf(lane -> lanes[lane].view()).toBytes();
    }

    private static ByteBuffer contentOf(Segment segment, ObservationStore.View view) {
        return blockOf(lane ->
                        Objects.requireNonNull(view.lane(segment, lane), "the replica has dropped a segment meanwhile"))
                .view();
    }

    private static ByteWriter blockOf(IntFunction<ByteBuffer> lanes) {
        var out = new ByteWriter();
        IntStream.range(0, Lanes.DATA_LANES)
                .mapToObj(lanes)
                .forEach(lane -> out.putVarint(lane.remaining()).putBytes(lane));
        return out;
    }

    private static boolean isIn(List<Extent> extents, Observations rows, int row) {
        for (Extent extent : extents) {
            if ((extent.period().contains(rows.time[row])
                            || extent.period().contains(UntrackedReport.measuredMs(rows, row)))
                    && extent.box().contains(rows.latE7[row], rows.lonE7[row])) {
                return true;
            }
        }
        return false;
    }

    /** In stretches of the S2 curve that a sample finds equally full. Each keeps its rows' order. */
    private static void writeByPlace(TrackedObservations all, int[] order, long[] leaves, PackWriter out) {
        int count = Math.ceilDiv(order.length, ROWS_PER_BLOCK);
        long[] sample = IntStream.iterate(0, at -> at < order.length, at -> at + 61)
                .mapToLong(at -> leaves[order[at]])
                .sorted()
                .toArray();
        long[] ends = IntStream.range(1, count)
                .mapToLong(block -> sample[block * sample.length / count])
                .toArray();
        List<IntArrayList> blocks =
                Stream.generate(IntArrayList::new).limit(count).toList();
        for (int row : order) {
            int found = Arrays.binarySearch(ends, leaves[row]);
            blocks.get(found < 0 ? ~found : found).add(row);
        }
        blocks.stream().filter(block -> !block.isEmpty()).forEach(block -> writeBlock(bySensor(all, block), out));
    }

    /** The encoder packs a sensor's plots only if they come in a run. */
    private static TrackedObservations bySensor(TrackedObservations all, IntArrayList some) {
        var runs = new LinkedHashMap<String, IntArrayList>();
        some.forEach(row -> runs.computeIfAbsent(all.rows().sensor[row], _ -> new IntArrayList())
                .add(row));
        var sorted = new IntArrayList(some.size());
        runs.values().forEach(sorted::addAll);
        return all.pick(sorted.toIntArray());
    }

    private static void writeBlock(TrackedObservations block, PackWriter out) {
        Observations rows = block.rows();
        var footprint = new Footprint();
        for (int row = 0; row < rows.size(); row++) {
            footprint.add(rows.latE7[row], rows.lonE7[row]);
            if (UntrackedReport.isLate(rows, row)) {
                out.index(Index.IDENTITY, HAS_LATE, out.nextBlock());
            }
        }
        out.index(Index.IDENTITY, TELLS_LATE, out.nextBlock());
        new LongOpenHashSet(block.tracks()).forEach(track -> out.index(Index.TRACK, track, out.nextBlock()));
        LongOpenHashSet.toSet(Arrays.stream(rows.identity, 0, rows.size()).filter(key -> key != Identity.NONE))
                .forEach(identity -> out.index(Index.IDENTITY, identity, out.nextBlock()));
        ByteWriter[] lanes = Lanes.empty();
        SegmentPart part = SegmentPart.read(new SegmentEncoder().encode(block, 0));
        part.appendTo(lanes);
        out.addBlock(
                blockOf(lane -> lanes[lane].view()),
                footprint,
                new Period(part.span().earliest(), part.span().latest()),
                false);
    }
}
