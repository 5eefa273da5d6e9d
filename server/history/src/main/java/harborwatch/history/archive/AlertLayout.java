package harborwatch.history.archive;

import com.google.common.primitives.Longs;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.alert.Alert;
import harborwatch.model.alert.AlertCodec;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Closed alerts in the archive, where one shard's manifest has those of the whole cluster. A pack has one block. */
public final class AlertLayout implements Layout {
    public static final int HOME_SHARD = 0;

    private static final int USUAL_BYTES = 300;

    /** Shards keep closed alerts for any length of time, so their dates alone say which have expired in the archive. */
    public static Inventory.Stock stockOf(List<Alert> closed, long wholeBefore) {
        return new Inventory.Stock(
                new AlertLayout(),
                closed.stream()
                        .map(alert -> new Inventory.Item(
                                idOf(alert),
                                spanOf(alert),
                                USUAL_BYTES,
                                0,
                                false,
                                () -> new ByteWriter()
                                        .putBlob(AlertCodec.encode(alert))
                                        .view()))
                        .sorted(Comparator.comparingLong(item -> item.span().to()))
                        .toList(),
                wholeBefore,
                0);
    }

    /** Those of some closed alerts that the archive has yet to take. */
    public static List<Alert> awaited(Archive archive, String cluster, List<Alert> closed) {
        return archive.read(cluster, HOME_SHARD + 1, manifests -> {
            var known = new Comparison(
                    archive, manifests.get(HOME_SHARD).of(Series.ALERTS), stockOf(closed, 0), Duration.ZERO);
            LongSet ids = LongOpenHashSet.toSet(known.awaited().stream().mapToLong(Inventory.Item::id));
            return closed.stream().filter(alert -> ids.contains(idOf(alert))).toList();
        });
    }

    /** The newest wanted version of each that was open or changed in a span. It stops at a limit. */
    public static List<Alert> find(Archive archive, String cluster, Period span, Predicate<Alert> isWanted, int limit) {
        return archive.read(cluster, HOME_SHARD + 1, manifests -> {
            var newest = new HashMap<Long, Alert>();
            Archive.each(
                            archive.blocks(
                                    archive.packs(manifests.get(HOME_SHARD).of(Series.ALERTS), span), Pack::blocks),
                            found -> read(archive.content(found.block())))
                    .flatMap(List::stream)
                    .filter(alert -> spanOf(alert).overlaps(span) && isWanted.test(alert))
                    .takeWhile(_ -> newest.size() < limit)
                    .forEachOrdered(alert -> newest.merge(
                            alert.id(), alert, BinaryOperator.maxBy(Comparator.comparingLong(Alert::version))));
            return List.copyOf(newest.values());
        });
    }

    @Override
    public Series series() {
        return Series.ALERTS;
    }

    /** Wherever it was raised, since its craft may have come into a held area later. */
    @Override
    public void write(Stream<ByteBuffer> contents, List<Extent> kept, PackWriter out) {
        List<Alert> alerts = contents.flatMap(content -> read(content).stream())
                .filter(alert ->
                        kept.stream().anyMatch(extent -> extent.period().overlaps(spanOf(alert))))
                .toList();
        var block = new ByteWriter();
        alerts.forEach(alert -> block.putBlob(AlertCodec.encode(alert)));
        alerts.stream()
                .map(AlertLayout::spanOf)
                .reduce(Period::spanning)
                .ifPresent(span -> out.addBlock(block, new Footprint(), span, false));
    }

    private static long idOf(Alert alert) {
        return Inventory.Item.idOf(alert.id(), alert.version(), alert.raisedMs());
    }

    public static Period spanOf(Alert alert) {
        long closedMs = Objects.requireNonNull(alert.closed()).timeMs();
        return new Period(
                Math.min(alert.raisedMs(), closedMs),
                Longs.max(alert.raisedMs(), closedMs, alert.origin().timeMs()));
    }

    private static List<Alert> read(ByteBuffer block) {
        var alerts = new ArrayList<Alert>();
        for (var in = new ByteReader(block); in.remaining() > 0; ) {
            alerts.add(AlertCodec.decode(in.getBlob()));
        }
        return alerts;
    }
}
