package harborwatch.history;

import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.Bbox;
import harborwatch.model.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Lists and reads what one replica holds, for a backup. It blocks on the disk. */
final class ShardBackup {
    static final int VERSION = 1;
    static final String OBSERVATIONS = "observations";
    static final String TRAILS = "trails";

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

    /** The time from which no observation has expired, then the items. */
    ByteBuffer list() {
        var out = new ByteWriter().putVarint(history.observations.completeFrom());
        List<SegmentCopy.Listed> segments = SegmentCopy.list(history.observations);
        long sequence = history.sequence();
        int shard = history.shard;
        for (SegmentCopy.Listed segment : segments) {
            String id = "%s-%013d-%d-%d".formatted(OBSERVATIONS, segment.startedAt(), shard, segment.number());
            new BackupItem(id, segment.extent(), 1, sequence).write(out);
        }
        var bytesByMinute = new TreeMap<>(history.archive.sizesUpTo(view.lastArchivedMinute()));
        var open = new ArrayList<Long>();
        synchronized (history.lock) {
            for (Minute minute : view.minutes()) {
                bytesByMinute.merge(minute.number, (long) minute.rows().size() * USUAL_BYTES_PER_TRACK, Long::sum);
                open.add(minute.number);
            }
        }
        bytesByMinute.forEach((minute, bytes) -> {
            String id = "%s-%013d-%d".formatted(TRAILS, minute * Minute.LENGTH_MS, shard);
            String version = open.contains(minute) ? "open" + sequence : "final" + bytes;
            if (bytes > 0) {
                new BackupItem(id, version, (int) Math.ceilDiv(bytes, BYTES_PER_PART), sequence).write(out);
            }
        });
        return out.view();
    }

    /** Empty if the item has expired. */
    ByteBuffer read(BackupItem item, int part) {
        var out = new ByteWriter(1 << 20).putByte(VERSION);
        if (item.id().startsWith(OBSERVATIONS)) {
            SegmentCopy segment = SegmentCopy.of(history.observations, item.number(3), item.version());
            if (segment == null) {
                return ByteBuffer.allocate(0);
            }
            segment.write(out);
            out.putByte(AFTER_DELIVERY);
        } else {
            // A track stays in its part also if the minute becomes final between two reads.
            List<Chunk> chunks = chunks(
                    Minute.of(item.number(1)), id -> Math.floorMod(HashCommon.murmurHash3(id), item.parts()) == part);
            if (item.number(1) < history.archive.droppedBefore() && chunks.isEmpty()) {
                return ByteBuffer.allocate(0);
            }
            Chunk.write(out, chunks);
        }
        return out.view();
    }

    private List<Chunk> chunks(long number, LongPredicate wanted) {
        var chunks = new ArrayList<Chunk>();
        if (number <= view.lastArchivedMinute()) {
            for (long block : history.archive.blocksIn(number, Bbox.WORLD)) {
                chunks.addAll(history.archive.block(number, block, wanted));
            }
        }
        for (Minute minute : view.minutes()) {
            if (minute.number == number) {
                history.forEachChunk(minute, slot -> wanted.test(minute.rows().id(slot)), chunks::add);
            }
        }
        return chunks;
    }
}
