package harborwatch.history.observations;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import harborwatch.history.gaps.Period;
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
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica's observations, which it copies from the records without decoding them. The open segment is in memory and
 * in the checkpoint. A finished one is in the store, and the checkpoint lists it. The replica's thread changes this, and
 * any thread reads.
 */
public final class ObservationStore {
    /** A finished segment is stored a little at each commit, so that the replica's thread is never held long. */
    private static final int BYTES_PER_COMMIT = 256 << 10;

    /** Any write takes as long as so many bytes do. */
    private static final int LEAST_BYTES_A_WRITE = 16 << 10;

    /** The lanes' ends leave the processor's cache between two commits. */
    private static final int PARTS_AT_ONCE = 16;

    /** About 100 MB, for an export that reads a dozen spans at once. */
    private static final int ROWS_READ_AHEAD = 1_000_000;

    final Cache<ObservationQuery, ObservationScan.ReadAhead> readAhead = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(ROWS_READ_AHEAD)
            .<ObservationQuery, ObservationScan.ReadAhead>weigher((_, ahead) ->
                    ahead.pages().found().size() + ahead.segments().size())
            .expireAfterAccess(20, TimeUnit.SECONDS)
            .build();

    private final SegmentShelf shelf;
    // Oldest first. The list is replaced, so a reader needs no copy of it.
    private List<Segment> stored = List.of();
    private long storedBytes;
    private long keptFrom;
    private Segment open = Segment.NONE;
    // Two sets take turns, since new ones would live just long enough to be promoted. So readers copy what they need.
    private ByteWriter[] openLanes = Lanes.empty();
    private ByteWriter[] earlierLanes = Lanes.empty();

    private Expired expired = Expired.NOTHING;
    private long completeFrom;
    /** Log time less running time, which changes only when the clocks jump. */
    private long offsetMs;

    private volatile long runningMs;
    private long lastWrittenAt;

    private final List<SegmentPart> waiting = new ArrayList<>();
    private @Nullable Unwritten unwritten;
    private int nextLane;

    /** A finished segment that is not yet whole in the store. */
    record Unwritten(long number, ByteBuffer[] lanes) {}

    /** What is kept at one moment. */
    record View(
            ObservationStore store,
            List<Segment> stored,
            Segment open,
            int[] openLengths,
            Expired expired,
            long completeFrom) {
        List<Segment> segments() {
            return Stream.concat(stored.stream(), Stream.of(open)).toList();
        }

        /** Null if the segment has expired meanwhile. */
        @Nullable
        ByteBuffer lane(Segment segment, int lane) {
            boolean wasOpen = segment.number() == open.number();
            if (wasOpen && openLengths[lane] == 0) {
                return ByteBuffer.allocate(0);
            }
            ByteBuffer bytes = store.copyIfInMemory(segment.number(), lane);
            bytes = bytes == null ? store.shelf.lane(segment.number(), lane) : bytes;
            return wasOpen && bytes != null ? bytes.slice(0, openLengths[lane]) : bytes;
        }
    }

    public ObservationStore(KeyValueStore store) {
        shelf = new SegmentShelf(store);
    }

    /** At every commit, before its observations are added. */
    public void advanceTo(ShardClock clock) {
        runningMs = clock.runningMs();
        if (offsetMs != clock.logTime() - clock.runningMs()) {
            setExpired(expired, clock);
        }
    }

    public void add(SegmentPart part, Commit commit) {
        if (part.begins()) {
            appendWaiting();
            if (!open.span().isEmpty()) {
                store(open, Arrays.stream(openLanes).map(ByteWriter::view).toArray(ByteBuffer[]::new));
            }
            begin(commit);
        }
        synchronized (this) {
            waiting.add(part);
            lastWrittenAt = runningMs;
            if (part.begins() || waiting.size() == PARTS_AT_ONCE) {
                appendWaiting();
            }
        }
    }

    /**
     * Just after the commit's own part, which has begun a segment. Does nothing if the copy is here already.
     *
     * @param backupFrom the observations before this time had expired when the backup was begun
     */
    public void addRestored(long backupFrom, SegmentCopy copy, ShardClock clock) {
        long digest = copy.digest();
        if (stored.stream().anyMatch(each -> each.digest() == digest)) {
            return;
        }
        long writtenAt = Math.max(
                runningAt(copy.span().latest(), clock),
                stored.isEmpty() ? Long.MIN_VALUE : stored.getLast().writtenAt());
        var segment = new Segment(open.number() - 1, copy.startedAt(), writtenAt, copy.span(), copy.bytes(), digest);
        store(segment, copy.lanes());
        synchronized (this) {
            // An archive makes up for what has expired here, but never had these.
            keptFrom = Math.max(keptFrom, backupFrom);
            append(segment);
            setExpired(expired.and(new Expired.End(backupFrom, runningAt(backupFrom, clock))), clock);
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
        return completeFrom;
    }

    /** The segments with lower numbers have expired. */
    public synchronized long expiredBelow() {
        return expired.below();
    }

    /** The time in which the shard ran a release that kept no observations, or that had expired before its backup. */
    public synchronized Period unkept() {
        return Period.before(keptFrom);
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

    /** Adds the size of each segment under its age: the time for which the shard has run since it was written. */
    public void addSizesTo(Map<Long, Long> bytesByAge) {
        View held = view();
        long now = runningMs;
        held.stored().forEach(segment -> bytesByAge.merge(now - segment.writtenAt(), segment.bytes(), Long::sum));
        bytesByAge.merge(0L, held.open().bytes(), Long::sum);
    }

    /**
     * Drops segments in the order in which they were written.
     *
     * @param before those go whose observations are all earlier than this
     * @param ageMs and so do those that are at least this old, as in {@link #addSizesTo}
     * @param mayGo by a segment's id in the archive. Any other stays, with all that follow it.
     */
    public void expire(long before, long ageMs, LongPredicate mayGo, ShardClock clock) {
        readAhead.cleanUp();
        if (forget(segment -> isOver(segment, before, ageMs) && mayGo.test(segment.id()), clock)) {
            shelf.expireBelow(expired.below());
        }
    }

    boolean isOver(Segment segment, long before, long ageMs) {
        return segment.span().latest() < before || runningMs - segment.writtenAt() >= ageMs;
    }

    /** Writes the open segment as it is now, on any thread. */
    public Consumer<ByteWriter> capture() {
        writeLanes(Integer.MAX_VALUE);
        return holdings()::write;
    }

    /** A replay writes any later segments again. A store that has lost one of these is marked as damaged. */
    public synchronized void restore(Holdings held, ShardClock clock) {
        unwritten = null;
        waiting.clear();
        readAhead.invalidateAll();
        runningMs = clock.runningMs();
        open = held.open();
        openLanes = Lanes.empty();
        for (int lane = 0; lane < Lanes.COUNT; lane++) {
            openLanes[lane].putBytes(held.openLanes()[lane]);
        }
        keptFrom = held.keptFrom();
        setStored(held.stored());
        setExpired(held.expired(), clock);
        long expiredBelow = shelf.expiredBelow();
        forget(segment -> segment.number() < expiredBelow, clock);
        if (expiredBelow < expired.below()) {
            shelf.expireBelow(expired.below());
        }
        shelf.verify(stored);
    }

    public Holdings migrate(OldCheckpoint old, ShardClock clock) {
        return old.migrate(shelf, clock);
    }

    synchronized View view() {
        appendWaiting();
        int[] lengths = Arrays.stream(openLanes).mapToInt(ByteWriter::size).toArray();
        return new View(this, stored, open, lengths, expired, completeFrom);
    }

    synchronized Holdings holdings() {
        appendWaiting();
        ByteBuffer[] lanes = Arrays.stream(openLanes)
                .map(lane -> ByteBuffer.wrap(lane.toBytes()))
                .toArray(ByteBuffer[]::new);
        return new Holdings(stored, open, lanes, expired, keptFrom);
    }

    private synchronized @Nullable ByteBuffer copyIfInMemory(long segment, int lane) {
        if (segment == open.number()) {
            return ByteBuffer.wrap(openLanes[lane].toBytes());
        }
        return unwritten != null && segment == unwritten.number()
                ? new ByteWriter(0).putBytes(unwritten.lanes()[lane]).view()
                : null;
    }

    /** True if there were any. */
    private synchronized boolean forget(Predicate<Segment> isOver, ShardClock clock) {
        List<Segment> over = stored.stream().takeWhile(isOver).toList();
        Expired gone = expired;
        for (Segment segment : over) {
            gone = gone.and(segment);
        }
        setStored(stored.subList(over.size(), stored.size()));
        setExpired(gone, clock);
        return !over.isEmpty();
    }

    private synchronized void setExpired(Expired gone, ShardClock clock) {
        expired = gone;
        completeFrom = gone.completeFrom(clock);
        offsetMs = clock.logTime() - clock.runningMs();
    }

    private static long runningAt(long time, ShardClock clock) {
        return clock.runningMs() - Math.max(0, clock.logTime() - time);
    }

    private synchronized void appendWaiting() {
        for (SegmentPart part : waiting) {
            open = open.grown(part.span(), part.appendTo(openLanes)).writtenAt(lastWrittenAt);
        }
        waiting.clear();
    }

    private void store(Segment segment, ByteBuffer[] lanes) {
        writeLanes(Integer.MAX_VALUE);
        shelf.putHeader(segment);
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
            shelf.putLane(segment.number(), nextLane, lane);
            written += Math.max(lane.remaining(), LEAST_BYTES_A_WRITE);
        }
        synchronized (this) {
            unwritten = nextLane == Lanes.COUNT ? null : segment;
        }
    }

    static long numberBegunBy(Commit commit) {
        return 2 * commit.position().sequence() + 1;
    }

    private synchronized void begin(Commit commit) {
        if (!open.span().isEmpty()) {
            append(open);
            ByteWriter[] free = earlierLanes;
            // Else a busy track that went from lane to lane would leave each of them large.
            Arrays.setAll(free, lane -> free[lane].isMostlyUnused() ? new ByteWriter() : free[lane]);
            earlierLanes = openLanes;
            openLanes = free;
        }
        open = new Segment(numberBegunBy(commit), commit.logTime(), runningMs, Span.EMPTY, 0, 0);
        Arrays.stream(openLanes).forEach(ByteWriter::clear);
    }

    private void append(Segment segment) {
        setStored(Stream.concat(stored.stream(), Stream.of(segment)).toList());
    }

    private synchronized void setStored(List<Segment> segments) {
        stored = List.copyOf(segments);
        storedBytes = stored.stream().mapToLong(Segment::bytes).sum();
    }
}
