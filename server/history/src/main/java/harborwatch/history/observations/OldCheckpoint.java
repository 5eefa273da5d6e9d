package harborwatch.history.observations;

import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.Verdict;
import harborwatch.stream.segment.Lanes;
import harborwatch.stream.segment.SegmentEncoder;
import harborwatch.stream.segment.Span;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Observations in the checkpoint of a release before 0.7.0, which neither listed segments nor knew their age. */
public final class OldCheckpoint {
    private final ByteBuffer[] openLanes = new ByteBuffer[Lanes.COUNT];
    private final long first;
    private final Header open;
    private final long keptFrom;
    private final List<Period> holes = new ArrayList<>();

    /** No earlier segment has an observation from {@code completeFrom} on. */
    private record Header(long number, long startedAt, long completeFrom, Span span, long bytes) {
        static Header read(ByteReader in) {
            return new Header(in.getVarint(), in.getVarint(), in.getVarint(), Span.read(in), in.getVarint());
        }
    }

    /** The first version has no observations, and the second does not say since when it has. */
    public OldCheckpoint(ByteReader in, int version, long logTime) {
        boolean present = in.remaining() > 0;
        first = present ? in.getVarint() : 0;
        open = present ? Header.read(in) : new Header(0, 0, 0, Span.EMPTY, 0);
        Arrays.setAll(openLanes, _ -> in.take(present ? in.getCount() : 0));
        if (present) {
            keptFrom = version > 2 ? in.getVarint() : 0;
        } else {
            keptFrom = logTime + Verdict.FUTURE_AFTER_MS + 1;
        }
    }

    /** Ages follow from the segments' times, less outages. If time has stepped back, each jump counts as one segment at most. */
    Holdings migrate(SegmentShelf shelf, ShardClock clock) {
        var headers = new ArrayList<Header>();
        shelf.oldHeaders(first, open.number).stream()
                .map(Header::read)
                .filter(header -> shelf.has(header.number))
                .forEach(headers::add);
        headers.add(open);
        findHoles(headers);
        var segments = new ArrayList<Segment>();
        long time = clock.logTime();
        long runningMs = clock.runningMs();
        for (Header header : headers.reversed()) {
            if (!header.span.isEmpty()) {
                runningMs = clock.stepsBack() == 0
                        ? Math.min(runningMs, clock.runningMs() - clock.ageOf(0, header.span.latest()))
                        : runningMs - Math.clamp(time - header.span.latest(), 0, SegmentEncoder.LONGEST_MS);
                time = header.span.latest();
            }
            segments.add(new Segment(header.number, header.startedAt, runningMs, header.span, header.bytes, 0));
        }
        Header oldest = headers.getFirst();
        var expired = new Expired(
                oldest.completeFrom == 0 ? 0 : oldest.number, List.of(new Expired.End(oldest.completeFrom, runningMs)));
        return new Holdings(
                segments.subList(1, segments.size()).reversed(), segments.getFirst(), openLanes, expired, keptFrom);
    }

    /** After the migration: what those releases lost unseen. It may be gone from every replica, so it is no damage. */
    public List<Period> holes() {
        return holes;
    }

    private void findHoles(List<Header> headers) {
        for (int i = 1; i < headers.size(); i++) {
            Header last = headers.get(i - 1);
            long accountedFor = Math.max(last.completeFrom, last.span.latest() + 1);
            if (headers.get(i).completeFrom > accountedFor) {
                long from = last.span.latest() - Verdict.FUTURE_AFTER_MS - Verdict.LATE_AFTER_MS;
                holes.add(new Period(from, headers.get(i).completeFrom - 1));
            }
        }
    }
}
