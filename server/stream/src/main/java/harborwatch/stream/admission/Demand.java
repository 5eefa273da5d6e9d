package harborwatch.stream.admission;

import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.stream.admission.Triage.Flow;
import harborwatch.stream.shard.Batch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures what a worker is offered: each source's rate in each area, how often it reports an object, and its usual delay.
 * Each sender is measured by itself, so that another's flood is never laid to it, even under the same sensor's name.
 */
final class Demand {
    /** A report that overruns its source's usual delay by this much is stale. Half of it is within a scan's disorder. */
    static final long STALE_AFTER_MS = 2_200;

    /** Over a radar's turn. */
    private static final double MEMORY_MS = 3_000;
    /** The sum of a sender's flows is steadier than each, so it is followed this quickly, but for this much noise. */
    private static final double QUICK_MEMORY_MS = 300;

    private static final double QUICK_NOISE = 1.4;
    private static final long FORGET_AFTER_MS = 12_000;
    // What lies beyond these is never thinned, and is refused once it has waited too long.
    private static final int MOST_SOURCES = 4_096;
    private static final int MOST_FLOWS = 16_384;

    private final Int2ObjectLinkedOpenHashMap<Sender> senders = new Int2ObjectLinkedOpenHashMap<>();
    private int sourceCount;
    private int flowCount;
    private long fadedAtMs;

    private static final class Sender {
        final Int2ObjectLinkedOpenHashMap<Source> sources = new Int2ObjectLinkedOpenHashMap<>(2);
        double quickRows;
        double quickStaleRows;

        /** What turns the rows a millisecond that it has sent over some seconds into the rows a second that it sends now. */
        double scale(double elapsedMs) {
            double quickRate = quickRate(quickRows, elapsedMs);
            double rate = sources.values().stream()
                    .flatMap(source -> source.byArea.values().stream())
                    .mapToDouble(count -> count.rows / (count.overMs + elapsedMs))
                    .sum();
            double change = rate > 0 ? quickRate / rate : 0;
            return 1_000 * change / Math.clamp(change, 1 / QUICK_NOISE, QUICK_NOISE);
        }
    }

    private static final class Count {
        double rows;
        double overMs = MEMORY_MS / 3;
        long sinceMs;
    }

    /** Its turn is the time between reports at a few places, or of a few ships, that it watches for their next. */
    private static final class Source {
        private static final int WATCHED = 32;
        /** Places are cells of level 16, about 140 m across. */
        private static final int BITS_BELOW_A_PLACE = 29;

        private static final long ONE_SWEEP_MS = 20;

        final Int2ObjectLinkedOpenHashMap<Count> byArea = new Int2ObjectLinkedOpenHashMap<>(2);
        /** For each, its key, when it was last heard, and in which scan or else how often since. */
        final long[] watched = new long[3 * WATCHED];

        double turnMs = 2_500;
        long usualDelayMs = Long.MAX_VALUE / 2;
        long heardAtMs;

        /** The usual delay falls at once and rises slowly, so that a flush does not pass for it. */
        void hear(long delayMs, long nowMs) {
            usualDelayMs = Math.clamp(delayMs, 0, usualDelayMs + Math.min(nowMs - heardAtMs, 1_000) / 4);
            heardAtMs = nowMs;
        }

        void watch(Observations rows, int row, long leaf, int halvings) {
            long key = rows.identity[row] == Identity.NONE ? leaf >>> BITS_BELOW_A_PLACE : rows.identity[row];
            int at = 3 * ((int) HashCommon.mix(key) & (WATCHED - 1));
            long gapMs = rows.time[row] - watched[at + 1];
            boolean isLost = Math.abs(gapMs) > 2 * FORGET_AFTER_MS;
            boolean isNumbered = rows.scan[row] != Observations.NO_SCAN;
            if (isLost || (watched[at] == key && gapMs > ONE_SWEEP_MS)) {
                long turns = isNumbered ? rows.scan[row] - watched[at + 2] : (1 + watched[at + 2]) << halvings;
                turnMs += isLost || turns <= 0 ? 0 : ((double) gapMs / turns - turnMs) / 8;
                watched[at] = key;
                watched[at + 1] = rows.time[row];
                watched[at + 2] = isNumbered ? rows.scan[row] : 0;
            } else if (watched[at] == key && !isNumbered && rows.identity[row] != Identity.NONE) {
                watched[at + 2]++;
            }
        }
    }

    Demand(long nowMs) {
        fadedAtMs = nowMs;
    }

    /** Counts a batch, and marks its rows that are stale or fresh, or that {@code thinning} does not want. */
    void add(Batch batch, Thinning thinning, Familiar familiar, long nowMs) {
        Observations rows = batch.submit.observations();
        long[] leaves = batch.submit.leaves();
        Sender sender = senders.computeIfAbsent(batch.submit.sender(), _ -> new Sender());
        for (int row = 0; row < rows.size(); ) {
            int key = Thinning.sourceOf(rows, row);
            int area = familiar.areaOf(rows, row, leaves[row], thinning);
            int halvings = thinning.halvings().get(key);
            boolean isClosed = thinning.closed().contains(area);
            Source source = source(sender, key, batch.logTime - rows.time[row], nowMs);
            long usualTime = batch.logTime - (source == null ? 0 : source.usualDelayMs);
            int offered = 0;
            int first = row;
            do {
                batch.heldUpMs = Math.min(batch.heldUpMs, usualTime - rows.time[row]);
                if (rows.time[row] < usualTime - STALE_AFTER_MS) {
                    batch.stale.set(row);
                    sender.quickStaleRows++;
                    batch.wantedRows++;
                } else if (isClosed || (halvings > 0 && Thinning.skips(key, halvings, rows, row))) {
                    // Counted alike whether or not the sender has kept the others back.
                    offered += Thinning.isProbe(rows, row) ? Thinning.PROBE_EVERY : 0;
                } else {
                    offered++;
                    batch.wantedRows++;
                    batch.liveRows += rows.time[row] < usualTime - STALE_AFTER_MS / 2 ? 0 : 1;
                    if (source != null) {
                        source.watch(rows, row, leaves[row], halvings);
                    }
                }
                row++;
            } while (row < rows.size()
                    && Thinning.sourceOf(rows, row) == key
                    && familiar.areaOf(rows, row, leaves[row], thinning) == area);
            if (count(sender, source, area, offered, nowMs)) {
                batch.fresh.set(first, row);
            }
        }
    }

    void fade(long nowMs) {
        double elapsedMs = (double) (nowMs - fadedAtMs);
        double kept = StrictMath.exp(-elapsedMs / MEMORY_MS);
        double quicklyKept = StrictMath.exp(-elapsedMs / QUICK_MEMORY_MS);
        fadedAtMs = nowMs;
        sourceCount = 0;
        flowCount = 0;
        for (Sender sender : senders.values()) {
            sender.quickRows *= quicklyKept;
            sender.quickStaleRows *= quicklyKept;
            sender.sources.values().removeIf(source -> nowMs - source.heardAtMs > 5 * FORGET_AFTER_MS);
            sourceCount += sender.sources.size();
            for (Source source : sender.sources.values()) {
                source.byArea
                        .values()
                        .removeIf(count -> count.rows < 0.1 || nowMs - source.heardAtMs > FORGET_AFTER_MS);
                for (Count count : source.byArea.values()) {
                    count.rows *= kept;
                    count.overMs = count.overMs * kept + MEMORY_MS * (1 - kept);
                }
                flowCount += source.byArea.size();
            }
        }
        senders.values().removeIf(sender -> sender.sources.isEmpty());
    }

    /** Call it before {@link #fade}. */
    List<Flow> flows(long nowMs) {
        double elapsedMs = (double) Math.max(1, nowMs - fadedAtMs);
        var flows = new ArrayList<Flow>();
        senders.forEach((id, sender) -> {
            double scale = sender.scale(elapsedMs);
            sender.sources.forEach((key, source) -> source.byArea.forEach((area, count) -> flows.add(
                    new Flow(id, key, area, scale * count.rows / (count.overMs + elapsedMs), source.turnMs))));
        });
        return flows;
    }

    /** By sender, the stale rows a second, which are in no flow. Call it before {@link #fade}. */
    Int2DoubleMap flushes(long nowMs) {
        double elapsedMs = (double) Math.max(1, nowMs - fadedAtMs);
        var flushes = new Int2DoubleOpenHashMap();
        senders.forEach((id, sender) -> flushes.put((int) id, 1_000 * quickRate(sender.quickStaleRows, elapsedMs)));
        flushes.values().removeIf(rate -> rate < 1);
        return flushes;
    }

    private static double quickRate(double rows, double elapsedMs) {
        return rows * -StrictMath.expm1(-elapsedMs / QUICK_MEMORY_MS) / elapsedMs;
    }

    private @Nullable Source source(Sender sender, int key, long delayMs, long nowMs) {
        Source source = sender.sources.get(key);
        if (source == null && sourceCount < MOST_SOURCES) {
            source = new Source();
            sender.sources.put(key, source);
            sourceCount++;
        }
        if (source != null) {
            source.hear(delayMs, nowMs);
        }
        return source;
    }

    /** True if the flow has only just begun. */
    private boolean count(Sender sender, @Nullable Source source, int area, int rows, long nowMs) {
        if (source != null && rows > 0 && (source.byArea.containsKey(area) || flowCount++ < MOST_FLOWS)) {
            Count count = source.byArea.get(area);
            if (count == null) {
                count = new Count();
                count.sinceMs = nowMs;
                source.byArea.put(area, count);
            }
            count.rows += rows;
            sender.quickRows += rows;
            return nowMs - count.sinceMs < MEMORY_MS;
        }
        return false;
    }
}
