package harborwatch.history.observations;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.segment.Lanes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finished segments in a replica's store: in its series, each header and then the lanes. A mark says which have expired.
 * It is durable before they go, so whatever else is missing has been lost.
 */
final class SegmentShelf {
    /** Only version 1 is ever read. Later checkpoints list the headers. */
    private static final int VERSION = 2;

    private static final int HEADER = -1;
    /** Keys of trails begin with their version. */
    private static final byte[] MARK = {(byte) 0xff};

    private final KeyValueStore store;
    private final KeyValueStore series;

    SegmentShelf(KeyValueStore store) {
        this.store = store;
        series = store.series();
    }

    void putHeader(Segment segment) {
        var header = new ByteWriter().putByte(VERSION);
        segment.write(header);
        series.put(key(segment.number(), HEADER), header.toBytes());
    }

    void putLane(long segment, int lane, ByteBuffer bytes) {
        series.put(key(segment, lane), bytes);
    }

    /**
     * Null if the segment has expired.
     *
     * @throws IllegalStateException if the store has lost it
     */
    @Nullable
    ByteBuffer lane(long segment, int lane) {
        byte[] bytes = get(series, key(segment, lane));
        if (bytes == null && segment >= expiredBelow()) {
            throw new IllegalStateException(reportLost(segment));
        }
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }

    void verify(List<Segment> segments) {
        segments.stream()
                .filter(segment -> !has(segment.number()))
                .findFirst()
                .ifPresent(segment -> reportLost(segment.number()));
    }

    /** A segment lies in one file or two, so its ends stand for all of it. Reads find any other loss. */
    boolean has(long segment) {
        return get(series, key(segment, HEADER)) != null && get(series, key(segment, Lanes.COUNT - 1)) != null;
    }

    long expiredBelow() {
        byte[] mark = get(store, MARK);
        return mark == null ? 0 : new ByteReader(mark).getVarint();
    }

    void expireBelow(long number) {
        store.put(MARK, new ByteWriter().putVarint(number).toBytes());
        series.deleteRange(key(0, HEADER), key(number, HEADER));
    }

    /** Those that a release before 0.7.0 stored, after their version. The end is exclusive. */
    List<ByteReader> oldHeaders(long first, long end) {
        var headers = new ArrayList<ByteReader>();
        for (long[] next = {first}; next[0] < end; ) {
            byte[] from = key(next[0], HEADER);
            next[0] = end;
            series.scan(from, key(end, HEADER), (key, value) -> {
                next[0] = ByteBuffer.wrap(key).getLong() + 1;
                // Expiry can leave the end of a segment behind.
                if (Arrays.equals(key, key(next[0] - 1, HEADER))) {
                    headers.add(new ByteReader(value).expectVersion("a segment of observations", 1));
                }
                return false;
            });
        }
        return headers;
    }

    private String reportLost(long segment) {
        String why = "the store lacks segment " + segment + " of observations, which has not expired";
        store.markDamaged(why);
        return why;
    }

    private static byte @Nullable [] get(KeyValueStore store, byte[] key) {
        var found = new ArrayList<byte[]>(1);
        store.scan(key, Arrays.copyOf(key, key.length + 1), (_, value) -> !found.add(value));
        return found.isEmpty() ? null : found.getFirst();
    }

    /** Negative if the key is not a lane's. */
    static int laneOf(byte[] key) {
        return key.length == Long.BYTES + 1 && key[0] >= 0 ? key[Long.BYTES] - 1 : -1;
    }

    private static byte[] key(long segment, int lane) {
        return ByteBuffer.allocate(Long.BYTES + 1)
                .putLong(segment)
                .put((byte) (lane + 1))
                .array();
    }
}
