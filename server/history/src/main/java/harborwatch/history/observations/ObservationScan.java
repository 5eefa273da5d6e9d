package harborwatch.history.observations;

import harborwatch.history.gaps.Gaps;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.PlotBlock;
import harborwatch.model.TrackedObservations;
import harborwatch.stream.segment.LaneReader;
import harborwatch.stream.segment.Lanes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;

/** Answers one query from one replica's observations, with bounded work and memory. It blocks on the disk. */
public final class ObservationScan {
    /** About a quarter of a second's decoding. */
    private static final long MAX_BYTES = 96 << 20;
    /** Late reports make segments overlap in time. A page covers this much anyway, or paging would hardly advance. */
    private static final long LEAST_SPAN_MS = 10_000;

    /** So many pages are made at once for a reader that goes on. Late reports make each scan read half a minute more. */
    private static final int PAGES_AHEAD = 12;

    private final ObservationStore.View view;
    private final ObservationQuery query;
    private final TrackedObservations plots = new TrackedObservations();
    private ObservationPage page;
    private long bytesRead;

    /** Later pages of a query, as far as some finished segments have them. Those never change. */
    record ReadAhead(Cursor after, LongSet segments, ObservationPage pages) {
        boolean reaches(Cursor start) {
            return after.compareTo(start) <= 0 && start.compareTo(pages.through()) < 0;
        }
    }

    private ObservationScan(ObservationStore.View view, ObservationQuery query, Gaps holes, long logTime) {
        this.view = view;
        this.query = query;
        List<Segment> all = view.segments();
        long earliest =
                all.stream().mapToLong(segment -> segment.span().earliest()).reduce(logTime, Math::min);
        page = new ObservationPage(new TrackedObservations(), query.through(), view.completeFrom(), holes, earliest);
    }

    public static ObservationPage answer(ObservationStore store, ObservationQuery query, Gaps holes, long logTime) {
        ObservationStore.View view = store.view();
        var scan = new ObservationScan(view, query, holes, logTime);
        if (query.isIndexed()
                || query.after().equals(Cursor.before(query.after().time()))) {
            return scan.run(view.segments());
        }
        ReadAhead ahead = store.readAhead.getIfPresent(query.fromTheStart());
        if (ahead == null || !ahead.reaches(query.after())) {
            ObservationQuery further = query.with(query.tracks(), PAGES_AHEAD * query.limit());
            ahead = new ReadAhead(
                    query.after(),
                    LongOpenHashSet.toSet(view.held().stored().stream().mapToLong(Segment::number)),
                    new ObservationScan(view, further, holes, logTime)
                            .run(view.held().stored()));
            store.readAhead.put(query.fromTheStart(), ahead);
        }
        LongSet known = ahead.segments;
        scan.page = scan.page.filledFrom(ahead.pages, query.after(), query.limit());
        return scan.run(view.segments().stream()
                .filter(segment -> !known.contains(segment.number()))
                .toList());
    }

    private ObservationPage run(List<Segment> segments) {
        long from = query.after().time();
        List<Segment> touched = segments.stream()
                .filter(segment -> segment.span().touches(from, query.through().time()))
                .sorted(Comparator.comparingLong(segment -> segment.span().earliest()))
                .toList();
        for (Segment segment : touched) {
            Cursor start = Cursor.before(segment.span().earliest());
            if (start.compareTo(page.through()) >= 0) {
                break;
            }
            if (bytesRead >= MAX_BYTES && start.time() > from + LEAST_SPAN_MS) {
                page = new ObservationPage(page.found(), start, page.completeFrom(), page.holes(), page.earliest());
                break;
            }
            long lanes = lanesWith(query.tracks(), segment)
                    & lanesWith(
                            query.identity() == Identity.NONE ? LongSet.of() : LongSet.of(query.identity()), segment);
            for (; lanes != 0; lanes &= lanes - 1) {
                collect(new LaneReader(read(segment, Long.numberOfTrailingZeros(lanes)), this::collect));
            }
        }
        return page.first(query.limit());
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

    private void collect(LaneReader lane) {
        while (lane.next()) {
            if (page.through().compareTo(lane.time(), lane.sensor(), lane.seq()) >= 0 && query.matches(lane)) {
                lane.addTo(page.found());
            }
        }
        if (page.found().size() > 2 * query.limit()) {
            page = page.first(query.limit());
        }
    }

    private void collect(String sensor, PlotBlock block) {
        long wanted = block.mayTouch(query.after().time(), page.through().time()) ? query.candidates(sensor, block) : 0;
        if (wanted != 0) {
            plots.clear();
            block.addTo(plots, sensor, wanted, query.box());
            Observations rows = plots.rows();
            for (int row = 0; row < rows.size(); row++) {
                if (query.after().compareTo(rows.time[row], sensor, rows.seq[row]) < 0
                        && page.through().compareTo(rows.time[row], sensor, rows.seq[row]) >= 0) {
                    page.found().add(plots, row);
                }
            }
        }
    }

    private ByteBuffer read(Segment segment, int lane) {
        ByteBuffer bytes = view.lane(segment, lane);
        if (bytes == null) {
            long completeFrom = Math.max(page.completeFrom(), segment.span().latest() + 1);
            page = new ObservationPage(page.found(), page.through(), completeFrom, page.holes(), page.earliest());
            return ByteBuffer.allocate(0);
        }
        bytesRead += bytes.remaining();
        return bytes;
    }
}
