package harborwatch.history;

import com.google.common.hash.Hashing;
import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Origin;
import harborwatch.history.observations.SegmentCopy;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.model.TrackRows;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A part of a backup as it goes through a shard's log. The node that receives it checks it and does all the decoding, so
 * that replicas cannot fail on it. Applying it twice changes nothing.
 */
final class RestoredPart {
    /** Only tells the worker that it continues another cluster, as every part does. */
    private static final byte[] NOTHING = {'N'};

    private static final int OBSERVATIONS = 'O';
    private static final int TRAILS = 'T';

    private static final int GAPS = 'G';

    private RestoredPart() {}

    /** They replace those of any earlier part. */
    static byte[] prepare(Gaps gaps, long asOf) {
        var out = new ByteWriter().putByte(GAPS);
        new Origin(gaps, asOf).write(out);
        return out.toBytes();
    }

    /**
     * @param completeFrom the time from which the backup has all observations
     * @param asOf the backup's time, or 0 if that is unknown
     * @throws FormatException if it is not such a part
     */
    static byte[] prepare(BackupItem item, byte[] content, long completeFrom, long asOf) {
        var in = ItemVersions.open(content);
        var out = new ByteWriter(content.length);
        try {
            if (item.kind().equals(BackupItem.OBSERVATIONS)) {
                SegmentCopy copy = SegmentCopy.read(in);
                boolean afterDelivery = in.remaining() > 0;
                SegmentCopy kept = (afterDelivery ? copy.withTracksOnly() : copy).checked();
                if (kept.span().isEmpty()) {
                    return NOTHING;
                }
                kept.write(out.putByte(OBSERVATIONS).putVarint(completeFrom));
            } else {
                // A backup can hold several versions of a minute.
                long hash = Hashing.farmHashFingerprint64().hashBytes(content).asLong();
                writeTrails(
                        out,
                        Minute.of(item.start()),
                        StoredMinutes.restoredGeneration(hash),
                        Chunk.read(in, _ -> true),
                        asOf);
            }
        } catch (IndexOutOfBoundsException | IllegalArgumentException | IllegalStateException e) {
            throw new FormatException(item.id() + " is damaged: " + e.getMessage());
        }
        return out.toBytes();
    }

    static void apply(ByteBuffer prepared, Timeline timeline, ShardHistory history) {
        var in = new ByteReader(prepared);
        switch (in.getByte()) {
            case OBSERVATIONS -> history.observations.addRestored(in.getVarint(), SegmentCopy.read(in), timeline);
            case GAPS -> history.onRestored(Origin.read(in));
            case TRAILS -> {
                long minute = in.getVarint();
                long generation = in.getVarint();
                long bytes = in.getVarint();
                while (in.remaining() > 0) {
                    history.stored.put(in.getBlob(), in.getBlob());
                }
                history.stored.onWritten(minute, generation, bytes);
            }
            default -> {}
        }
    }

    private static void writeTrails(ByteWriter out, long minute, long generation, List<Chunk> chunks, long asOf) {
        var rows = new TrackRows();
        chunks.forEach(chunk -> rows.add(chunk.last(), 0));
        var entries = new ByteWriter();
        var writer = new MinuteWriter(
                minute,
                rows,
                slots -> Arrays.stream(slots).mapToObj(chunks::get).toList(),
                generation,
                new Long2LongOpenHashMap(),
                chunk -> chunk.mayBeLastBefore(asOf),
                block -> block.forEach(entry -> entries.putBlob(entry.getKey()).putBlob(entry.getValue())));
        writer.writeUpTo(1);
        out.putByte(TRAILS).putVarint(minute).putVarint(generation).putVarint(writer.bytesWritten());
        out.putBytes(entries.view());
    }
}
