package harborwatch.history.observations;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import harborwatch.stream.commit.Commit;
import harborwatch.stream.log.KeyValueStore;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentPart;
import harborwatch.stream.segment.Span;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's observations, which it copies from the records without decoding them. The open segment is in memory and
 * in the checkpoint. A finished one is in the store, where its header comes before its lanes. The replica's thread
 * changes this, and any thread reads.
 */
public final class ObservationStore {
    private static final int VERSION = 1;
    private static final int HEADER = -1;
    /** A finished segment is stored a little at each commit, so that the replica's thread is never held long. */
    private static final int BYTES_PER_COMMIT = 256 << 10;

    /** Any write takes as long as so many bytes do. */
    private static final int LEAST_BYTES_A_WRITE = 16 << 10;

    /** The lanes' ends leave the processor's cache between two commits. */
    private static final int PARTS_AT_ONCE = 16;

    private static final Segment NONE = new Segment(0, 0, 0, Span.EMPTY, 0);

    final Cache<ObservationQuery, ObservationScan.ReadAhead> readAhead = CacheBuilder.newBuilder()
            .maximumSize(2)
            .expireAfterAccess(20, TimeUnit.SECONDS)
            .build();

    private final KeyValueStore store;
    // Oldest first. The list is replaced and the lanes only grow, so a reader needs no copy of either.
    private List<Segment> stored = List.of();
    private long storedBytes;
    private long keptFrom;
    private Segment open = NONE;
    private ByteWriter[] openLanes = Lanes.empty();

    private final List<SegmentPart> waiting = new ArrayList<>();
    private @Nullable Unwritten unwritten;
    private int nextLane;

    /** A finished segment that is not yet whole in the store. */
    record Unwritten(long number, ByteBuffer[] lanes) {}

    /** What is kept at one moment. */
    record View(
            KeyValueStore store,
            List<Segment> stored,
            Segment open,
            ByteBuffer[] openLanes,
            @Nullable Unwritten unwritten,
            long keptFrom) {
        List<Segment> segments() {
            return Stream.concat(stored.stream(), Stream.of(open)).toList();
        }

        /** Null if the segment has expired meanwhile. */
        @Nullable
        ByteBuffer lane(Segment segment, int lane) {
            if (segment.number() == open.number()) {
                return openLanes[lane];
            }
            if (unwritten != null && segment.number() == unwritten.number()) {
                return unwritten.lanes()[lane];
            }
            @Nullable ByteBuffer[] found = {null};
            store.scan(key(segment.number(), lane), key(segment.number(), lane + 1), (_, value) -> {
                found[0] = ByteBuffer.wrap(value);
                return false;
            });
            return found[0];
        }
    }

    /** {@code store} is {@link KeyValueStore#series}. */
    public ObservationStore(KeyValueStore store) {
        this.store = store;
    }

    public void add(SegmentPart part, Commit commit) {
        if (part.begins()) {
            appendWaiting();
            if (!open.span().isEmpty()) {
                store(open, view().openLanes());
            }
            begin(commit);
        }
        synchronized (this) {
            waiting.add(part);
            if (part.begins() || waiting.size() == PARTS_AT_ONCE) {
                appendWaiting();
            }
        }
    }

    /** Just after the commit's own part, which has begun a segment. Does nothing if the copy is here already. */
    public void addRestored(long completeFrom, SegmentCopy copy, Commit commit) {
        var segment = new Segment(
                open.number() - 1,
                copy.startedAt(),
                Math.max(completeFrom, open.completeFrom()),
                copy.span(),
                copy.bytes());
        if (stored.stream()
                .noneMatch(each -> each.span().equals(segment.span())
                        && each.bytes() == segment.bytes()
                        && each.startedAt() == segment.startedAt())) {
            store(segment, copy.lanes());
            synchronized (this) {
                append(segment);
                open = new Segment(
                        open.number(), open.startedAt(), timeAfter(segment, commit), open.span(), open.bytes());
            }
        }
    }

    /** Until this log time the shard ran a release before 0.5.0, which kept no observations. */
    public synchronized void noteUnkept(long logTime) {
        keptFrom = logTime + Verdict.FUTURE_AFTER_MS + 1;
    }

    /** To be called at every commit. */
    public void carryOnWriting() {
        writeLanes(BYTES_PER_COMMIT);
    }

    /** No observation from this time on has expired. */
    public synchronized long completeFrom() {
        return (stored.isEmpty() ? open : stored.getFirst()).completeFrom();
    }

    public synchronized long bytes() {
        appendWaiting();
        return storedBytes + open.bytes();
    }

    /** When the oldest segment that is kept was begun, or {@code now} if there is none. */
    public long keptFrom(long now) {
        return view().segments().stream()
                .filter(segment -> segment.bytes() > 0)
                .mapToLong(Segment::startedAt)
                .min()
                .orElse(now);
    }

    /** How fast it has grown since a time, or since the start of the segment that was open then. */
    public double bytesPerMs(long since, long now) {
        long bytes = 0;
        long from = now;
        for (Segment segment : view().segments().reversed()) {
            if (from > since && segment.bytes() > 0) {
                bytes += segment.bytes();
                from = segment.startedAt();
            }
        }
        return from < now ? (double) bytes / (now - from) : 0;
    }

    /** Adds the size of each segment, under a time that never falls from one to the next. */
    public void addSizesTo(Map<Long, Long> bytesByTime) {
        long time = Long.MAX_VALUE - 1;
        for (Segment segment : view().segments().reversed()) {
            time = segment.span().isEmpty()
                    ? time
                    : Math.min(time, segment.span().latest());
            bytesByTime.merge(time, segment.bytes(), Long::sum);
        }
    }

    /**
     * Drops the oldest segments. One that was dated ahead by a wrong clock holds the later ones back from expiring by
     * age, but not from making room.
     *
     * @param forRoomBefore a time as in {@link #addSizesTo}
     */
    public void expire(long byAgeBefore, long forRoomBefore) {
        readAhead.cleanUp();
        List<Segment> all = stored();
        int dropped = 0;
        for (int i = 0; i < all.size(); i++) {
            long latest = all.get(i).span().latest();
            dropped = latest < forRoomBefore || (latest < byAgeBefore && i == dropped) ? i + 1 : dropped;
        }
        if (dropped > 0) {
            setStored(all.subList(dropped, all.size()));
            store.deleteRange(key(0, HEADER), key(all.get(dropped - 1).number() + 1, HEADER));
        }
    }

    /** Writes the open segment as it is now, on any thread. */
    public Consumer<ByteWriter> capture() {
        writeLanes(Integer.MAX_VALUE);
        View now = view();
        return out -> {
            now.open.write(out.putVarint((now.stored.isEmpty() ? now.open : now.stored.getFirst()).number()));
            for (ByteBuffer lane : now.openLanes) {
                out.putVarint(lane.remaining()).putBytes(lane);
            }
            out.putVarint(now.keptFrom);
        };
    }

    /**
     * A replay writes any later segments again.
     *
     * @param version the checkpoint's: the first has no observations, and the second does not say since when it has
     */
    public synchronized void restore(ByteReader in, int version, long logTime) {
        unwritten = null;
        waiting.clear();
        boolean present = in.remaining() > 0;
        long first = present ? in.getVarint() : 0;
        open = present ? Segment.read(in) : NONE;
        openLanes = Lanes.empty();
        for (int lane = 0; present && lane < Lanes.COUNT; lane++) {
            openLanes[lane].putBytes(in.take(in.getCount()));
        }
        keptFrom = version > 2 ? in.getVarint() : 0;
        if (!present) {
            noteUnkept(logTime);
        }
        setStored(readHeaders(first, open.number()));
    }

    synchronized View view() {
        appendWaiting();
        return new View(
                store,
                stored,
                open,
                Arrays.stream(openLanes).map(ByteWriter::view).toArray(ByteBuffer[]::new),
                unwritten,
                keptFrom);
    }

    private synchronized void appendWaiting() {
        for (SegmentPart part : waiting) {
            long bytes = open.bytes() + part.appendTo(openLanes);
            open = new Segment(
                    open.number(),
                    open.startedAt(),
                    open.completeFrom(),
                    open.span().union(part.span()),
                    bytes);
        }
        waiting.clear();
    }

    private void store(Segment segment, ByteBuffer[] lanes) {
        writeLanes(Integer.MAX_VALUE);
        var header = new ByteWriter().putByte(VERSION);
        segment.write(header);
        store.put(key(segment.number(), HEADER), header.toBytes());
        nextLane = 0;
        synchronized (this) {
            unwritten = new Unwritten(segment.number(), lanes);
        }
    }

    private void writeLanes(int enoughBytes) {
        Unwritten segment = unwritten;
        if (segment == null) {
            return;
        }
        for (int written = 0; nextLane < Lanes.COUNT && written < enoughBytes; nextLane++) {
            ByteBuffer lane = segment.lanes()[nextLane];
            byte[] bytes = new byte[lane.remaining()];
            lane.get(lane.position(), bytes);
            store.put(key(segment.number(), nextLane), bytes);
            written += Math.max(bytes.length, LEAST_BYTES_A_WRITE);
        }
        synchronized (this) {
            unwritten = nextLane == Lanes.COUNT ? null : segment;
        }
    }

    private synchronized void begin(Commit commit) {
        if (!open.span().isEmpty()) {
            append(open);
        }
        open = new Segment(
                2 * commit.position().sequence() + 1, commit.logTime(), timeAfter(open, commit), Span.EMPTY, 0);
        Arrays.setAll(openLanes, lane -> new ByteWriter(openLanes[lane].size() * 9 / 8));
    }

    /** After every observation so far, except that times which a wrong clock let in must not hide all that follows. */
    private static long timeAfter(Segment last, Commit commit) {
        long after = Math.max(last.completeFrom(), last.span().latest() + 1);
        return Math.min(after, commit.logTime() + Verdict.FUTURE_AFTER_MS + 1);
    }

    private List<Segment> readHeaders(long first, long end) {
        var headers = new ArrayList<Segment>();
        for (long[] next = {first}; next[0] < end; ) {
            byte[] from = key(next[0], HEADER);
            next[0] = end;
            store.scan(from, key(end, HEADER), (key, value) -> {
                next[0] = ByteBuffer.wrap(key).getLong() + 1;
                // Expiry can leave the end of a segment behind.
                if (Arrays.equals(key, key(next[0] - 1, HEADER))) {
                    headers.add(
                            Segment.read(new ByteReader(value).expectVersion("a segment of observations", VERSION)));
                }
                return false;
            });
        }
        return headers;
    }

    private synchronized List<Segment> stored() {
        return stored;
    }

    private void append(Segment segment) {
        setStored(Stream.concat(stored.stream(), Stream.of(segment)).toList());
    }

    private synchronized void setStored(List<Segment> segments) {
        stored = List.copyOf(segments);
        storedBytes = stored.stream().mapToLong(Segment::bytes).sum();
    }

    private static byte[] key(long segment, int lane) {
        return ByteBuffer.allocate(Long.BYTES + 1)
                .putLong(segment)
                .put((byte) (lane + 1))
                .array();
    }
}
