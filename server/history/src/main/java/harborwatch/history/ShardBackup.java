package harborwatch.history;

import harborwatch.history.gaps.Period;
import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Lists and reads what one replica holds, for a backup. It blocks on the disk. */
final class ShardBackup {
    static final int VERSION = 1;

    /**
     * Follows a segment if its backup waited for forwarded observations to arrive, as those of 0.5.0 did not. A copy with no
     * track is then of one that has a track elsewhere, or that was saved after the backup's moment.
     */
    private static final int AFTER_DELIVERY = 1;

    private static final int BYTES_PER_PART = 2 << 20;
    private static final int USUAL_BYTES_PER_TRACK = 250;

    private final ShardHistory history;
    private final ShardHistory.View view;

    ShardBackup(ShardHistory history, ShardHistory.View view) {
        this.history = history;
        this.view = view;
    }

    /** The items, then what is gone. In this order, nothing that expires meanwhile is in neither. */
    ByteBuffer list() {
        var items = new ArrayList<BackupItem>();
        List<SegmentCopy.Listed> segments = SegmentCopy.list(history.observations);
        long sequence = history.sequence();
        int shard = history.shard;
        for (SegmentCopy.Listed segment : segments) {
            String id =
                    "%s-%013d-%d-%d".formatted(BackupItem.OBSERVATIONS, segment.startedAt(), shard, segment.number());
            var span = new Period(segment.span().earliest(), segment.span().latest());
            items.add(new BackupItem(id, segment.extent(), 1, sequence, span));
        }
        var bytesByMinute = new TreeMap<>(history.stored.sizesUpTo(view.lastStoredMinute()));
        var open = new ArrayList<Long>();
        synchronized (history.lock) {
            for (Minute minute : view.minutes()) {
                bytesByMinute.merge(minute.number, (long) minute.rows().size() * USUAL_BYTES_PER_TRACK, Long::sum);
                open.add(minute.number);
            }
        }
        bytesByMinute.forEach((minute, bytes) -> {
            String id = "%s-%013d-%d".formatted(BackupItem.TRAILS, minute * Minute.LENGTH_MS, shard);
            String version = open.contains(minute) ? "open" + sequence : BackupItem.FINAL + bytes;
            if (bytes > 0) {
                items.add(new BackupItem(id, version, (int) Math.ceilDiv(bytes, BYTES_PER_PART), sequence));
            }
        });
        var out = new ByteWriter().putVarint(items.size());
        items.forEach(item -> item.write(out));
        out.putVarint(history.observations.expiredBelow()).putVarint(history.observations.completeFrom());
        out.putVarint(history.stored.droppedBefore(view.logTime()));
        history.gaps().write(out);
        return out.putVarint(history.newestUndatedTime()).view();
    }

    /** Empty if the item has expired. */
    ByteBuffer read(BackupItem item, int part) {
        var out = new ByteWriter(1 << 20).putByte(VERSION);
        if (item.kind().equals(BackupItem.OBSERVATIONS)) {
            SegmentCopy segment = SegmentCopy.of(history.observations, item.segment(), item.version());
            if (segment == null) {
                return ByteBuffer.allocate(0);
            }
            segment.write(out);
            out.putByte(AFTER_DELIVERY);
        } else {
            // A track stays in its part also if the minute becomes final between two reads.
            long number = Minute.of(item.start());
            Optional<Phase> end =
                    ShardHistory.endOfRestoredTracks(history.origin()).or(item::endOfRestoredTracks);
            List<Chunk> chunks =
                    chunks(number, end, id -> Math.floorMod(HashCommon.murmurHash3(id), item.parts()) == part);
            if (!history.stored.has(number) && view.minutes().stream().noneMatch(open -> open.number == number)) {
                return ByteBuffer.allocate(0);
            }
            Chunk.write(out, chunks);
        }
        return out.view();
    }

    private List<Chunk> chunks(long number, Optional<Phase> endOfRestored, LongPredicate wanted) {
        var chunks = new ArrayList<Chunk>();
        List<Period> stalls = ShardHistory.stallsNear(history.origin(), number, number);
        if (number <= view.lastStoredMinute()) {
            for (long block : history.stored.blocksIn(number, Bbox.WORLD)) {
                for (Chunk chunk : history.stored.block(number, block, wanted)) {
                    chunks.add(
                            StoredMinutes.isRestored(block)
                                    ? endOfRestored.map(chunk::endedBy).orElse(chunk)
                                    : chunk.markedWith(stalls, number));
                }
            }
        }
        for (Minute minute : view.minutes()) {
            if (minute.number == number) {
                Map<Long, List<Chunk>> stored = chunks.stream().collect(Collectors.groupingBy(Chunk::id));
                view.forEachChunk(minute, slot -> wanted.test(minute.rows().id(slot)), chunk -> {
                    if (stored.getOrDefault(chunk.id(), List.of()).stream().noneMatch(chunk::isCopyOf)) {
                        chunks.add(chunk.markedWith(stalls, number));
                    }
                });
            }
        }
        return chunks;
    }
}
