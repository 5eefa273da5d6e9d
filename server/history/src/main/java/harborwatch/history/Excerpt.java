package harborwatch.history;

import harborwatch.model.Bbox;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The archived chunks that one playback may need. The archive's indexes have picked them, so it reads them all. */
final class Excerpt implements FinalMinutes {
    private final NavigableMap<Long, List<FiledChunk>> byMinute = new TreeMap<>();
    private long bytes;
    private long restoredUntil;

    void add(FiledChunk chunk) {
        byMinute.computeIfAbsent(chunk.minute(), _ -> new ArrayList<>()).add(chunk);
        bytes += chunk.encoded().length;
        if (StoredMinutes.isRestored(chunk.block())) {
            restoredUntil = Math.max(restoredUntil, (chunk.minute() + 1) * Minute.LENGTH_MS);
        }
    }

    long bytes() {
        return bytes;
    }

    /** The end of its last minute that came from a backup, or 0. */
    long restoredUntil() {
        return restoredUntil;
    }

    @Override
    public Iterable<Long> minutes(long first, long last) {
        return first > last
                ? List.of()
                : byMinute.subMap(first, true, last, true).keySet();
    }

    @Override
    public LongCollection blocksIn(long minute, Bbox box, boolean onlyEmergencies) {
        var blocks = new LongRBTreeSet();
        byMinute.getOrDefault(minute, List.of()).forEach(chunk -> blocks.add(chunk.block()));
        return blocks;
    }

    @Override
    public LongCollection blocksOf(LongSet ids, long minute) {
        return blocksIn(minute, Bbox.WORLD, false);
    }

    @Override
    public List<Chunk> block(long minute, long block, LongPredicate wanted) {
        return byMinute.getOrDefault(minute, List.of()).stream()
                .filter(chunk -> chunk.block() == block && wanted.test(chunk.track()))
                .map(FiledChunk::decode)
                .toList();
    }

    @Override
    public boolean indexesIdentities(long minute) {
        return false;
    }

    @Override
    public LongSet tracksWith(long[] identities, int era, int limit) {
        return LongSet.of();
    }

    @Override
    public int mostBlocks() {
        return Integer.MAX_VALUE;
    }
}
