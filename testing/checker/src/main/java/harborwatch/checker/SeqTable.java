package harborwatch.checker;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One word for each observation, by sensor and {@code seq}. Zero means absent. Not thread-safe. */
public final class SeqTable {
    private static final int PAGE_BITS = 8;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    /** A page's last word is when an entry was last put in it. */
    private static final int LAST_PUT_MS = PAGE_SIZE;

    private final Map<String, Long2ObjectOpenHashMap<long[]>> pagesBySensor = new HashMap<>();
    private @Nullable String lastSensor;
    private long lastNumber;
    private long @Nullable [] lastPage;

    /** Receives entries. */
    public interface Visitor {
        void visit(String sensor, long seq, long word);
    }

    public long get(String sensor, long seq) {
        long[] page = find(sensor, seq);
        return page == null ? 0 : page[(int) seq & (PAGE_SIZE - 1)];
    }

    public void put(String sensor, long seq, long word, long nowMs) {
        long[] page = find(sensor, seq);
        if (page == null) {
            page = lastPage = new long[PAGE_SIZE + 1];
            pagesBySensor
                    .computeIfAbsent(sensor, _ -> new Long2ObjectOpenHashMap<>())
                    .put(seq >> PAGE_BITS, page);
        }
        page[(int) seq & (PAGE_SIZE - 1)] = word;
        page[LAST_PUT_MS] = Math.max(page[LAST_PUT_MS], nowMs);
    }

    /** Rows come in runs of one sensor, so the page is mostly the last one. */
    private long @Nullable [] find(String sensor, long seq) {
        if (seq >> PAGE_BITS != lastNumber || !sensor.equals(lastSensor)) {
            var pages = pagesBySensor.get(sensor);
            lastSensor = sensor;
            lastNumber = seq >> PAGE_BITS;
            lastPage = pages == null ? null : pages.get(lastNumber);
        }
        return lastPage;
    }

    /** Removes the entries that, like all their neighbours in {@code seq}, were last put before a time. */
    public void removeOlderThan(long timeMs, Visitor removed) {
        removeOlderThan(timeMs, _ -> false, removed);
    }

    /** The same, but an entry that is still needed stays, and so do its neighbours. */
    public void removeOlderThan(long timeMs, LongPredicate isNeeded, Visitor removed) {
        lastSensor = null;
        pagesBySensor.forEach((sensor, pages) -> pages.long2ObjectEntrySet().removeIf(entry -> {
            long[] page = entry.getValue();
            if (page[LAST_PUT_MS] >= timeMs || Arrays.stream(page, 0, PAGE_SIZE).anyMatch(isNeeded)) {
                return false;
            }
            visit(sensor, entry.getLongKey(), page, removed);
            return true;
        }));
    }

    public void forEach(Visitor visitor) {
        pagesBySensor.forEach((sensor, pages) -> pages.forEach((number, page) -> visit(sensor, number, page, visitor)));
    }

    private static void visit(String sensor, long pageNumber, long[] page, Visitor visitor) {
        for (int index = 0; index < PAGE_SIZE; index++) {
            if (page[index] != 0) {
                visitor.visit(sensor, pageNumber << PAGE_BITS | index, page[index]);
            }
        }
    }
}
