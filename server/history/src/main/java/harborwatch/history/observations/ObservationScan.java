package harborwatch.history.observations;

import harborwatch.history.gaps.Gaps;
import harborwatch.model.Squares;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.segment.Lanes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Answers one query from one replica's observations. It blocks on the disk. */
public final class ObservationScan {
    /** So many pages are made at once for a reader that goes on. Late reports make each scan read half a minute more. */
    private static final int PAGES_AHEAD = 12;

    private final ObservationStore.View view;
    private final ObservationQuery query;
    private final Gleaning gleaning;

    /** Later pages of a query, as far as some finished segments have them. Those never change. */
    record ReadAhead(Cursor after, LongSet segments, ObservationPage pages) {
        boolean reaches(Cursor start) {
            return after.compareTo(start) <= 0 && start.compareTo(pages.through()) < 0;
        }
    }

    private ObservationScan(ObservationStore.View view, ObservationQuery query, ObservationPage begun) {
        this.view = view;
        this.query = query;
        gleaning = new Gleaning(query, begun);
    }

    public static ObservationPage answer(ObservationStore store, ObservationQuery query, Gaps holes, long logTime) {
        ObservationStore.View view = store.view();
        long earliest = view.segments().stream()
                .mapToLong(segment -> segment.span().earliest())
                .reduce(logTime, Math::min);
        Supplier<ObservationPage> blank = () ->
                new ObservationPage(new TrackedObservations(), query.through(), view.completeFrom(), holes, earliest);
        if (query.isIndexed()
                || query.after().equals(Cursor.before(query.after().time()))) {
            return new ObservationScan(view, query, blank.get()).run(view.segments());
        }
        ReadAhead ahead = store.readAhead.getIfPresent(query.fromTheStart());
        if (ahead == null || !ahead.reaches(query.after())) {
            ObservationQuery further = query.with(query.tracks(), PAGES_AHEAD * query.limit());
            ahead = new ReadAhead(
                    query.after(),
                    LongOpenHashSet.toSet(view.stored().stream().mapToLong(Segment::number)),
                    new ObservationScan(view, further, blank.get()).run(view.stored()));
            store.readAhead.put(query.fromTheStart(), ahead);
        }
        LongSet known = ahead.segments;
        return new ObservationScan(view, query, blank.get().filledFrom(ahead.pages, query.after(), query.limit()))
                .run(view.segments().stream()
                        .filter(segment -> !known.contains(segment.number()))
                        .toList());
    }

    private ObservationPage run(List<Segment> segments) {
        List<Segment> touched = segments.stream()
                .filter(segment -> segment.span()
                        .touches(query.after().time(), query.through().time()))
                .sorted(Comparator.comparingLong(segment -> segment.span().earliest()))
                .toList();
        Optional<LongSet> squares = Squares.of(query.box());
        for (Segment segment : touched) {
            if (!gleaning.goesOnAt(segment.span().earliest())) {
                break;
            }
            if (squares.isPresent() && !Lanes.mayLieIn(squares.get(), read(segment, Lanes.SQUARES))) {
                continue;
            }
            long lanes = lanesWith(query.tracks(), segment) & lanesWith(query.identities(), segment);
            for (; lanes != 0; lanes &= lanes - 1) {
                gleaning.collect(read(segment, Long.numberOfTrailingZeros(lanes)));
            }
        }
        return gleaning.finish();
    }

    /** A bit for each data lane that may hold one of the keys: all, if there are none. */
    private long lanesWith(LongSet keys, Segment segment) {
        var indexLanes = new HashMap<Integer, ByteBuffer>();
        return keys.longStream()
                .map(key -> Lanes.lookUp(
                        key, indexLanes.computeIfAbsent(Lanes.indexLane(key), lane -> read(segment, lane))))
                .reduce((some, more) -> some | more)
                .orElse(-1L);
    }

    private ByteBuffer read(Segment segment, int lane) {
        ByteBuffer bytes = view.lane(segment, lane);
        if (bytes == null) {
            gleaning.noteExpiredBefore(segment.span().latest() + 1);
            return ByteBuffer.allocate(0);
        }
        gleaning.countRead(bytes.remaining());
        return bytes;
    }
}
