package harborwatch.history.observations;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.Verdict;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a replica remembers of the segments that have expired.
 *
 * @param below the number after the last one's
 * @param ends more than one only if a later segment had earlier times, as after a wrong clock
 */
record Expired(long below, List<End> ends) {
    static final Expired NOTHING = new Expired(0, List.of());

    /** A step forward of up to a minute counts as running time, so a date can be that much too early. */
    private static final long DOUBT_MS = 60_000 + Verdict.FUTURE_AFTER_MS + 1;

    /** Observations from before a time have gone, which had been saved by a running time. */
    record End(long before, long writtenAt) {}

    Expired and(Segment segment) {
        return new Expired(segment.number() + 1, ends)
                .and(new End(segment.span().latest() + 1, segment.writtenAt()));
    }

    Expired and(End end) {
        return new Expired(
                below,
                Stream.concat(ends.stream().filter(each -> each.before > end.before), Stream.of(end))
                        .toList());
    }

    /** After all that has gone, except that the times of a clock that was ahead must not hide all that follows. */
    long completeFrom(ShardClock clock) {
        long from = 0;
        for (End end : ends) {
            long date = clock.dateOf(end.writtenAt);
            // It may be the clocks of now that are wrong, so only what time has stepped back over is in doubt.
            boolean wasAhead = end.before > Math.max(date, clock.lowestSince(end.writtenAt)) + DOUBT_MS;
            from = Math.max(from, wasAhead ? date + Verdict.FUTURE_AFTER_MS + 1 : end.before);
        }
        return from;
    }

    void write(ByteWriter out) {
        out.putVarint(below).putVarint(ends.size());
        ends.forEach(end -> out.putLong(end.before).putLong(end.writtenAt));
    }

    static Expired read(ByteReader in) {
        return new Expired(in.getVarint(), in.getList(_ -> new End(in.getLong(), in.getLong())));
    }
}
