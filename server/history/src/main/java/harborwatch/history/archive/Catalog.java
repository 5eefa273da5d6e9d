package harborwatch.history.archive;

import harborwatch.history.gaps.Gaps;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the archive has of one shard's series.
 *
 * @param days in order. A day comes twice if its first listing was damaged.
 * @param through all before this time has been archived, or lies in a gap
 * @param droppedBefore how far the worker had dropped its own copy when that was last accounted for
 * @param expiredBefore before this time, only what is held is left
 * @param gaps what was dropped before it could be archived
 */
public record Catalog(
        Series series, List<Day> days, long through, long droppedBefore, long expiredBefore, List<Period> gaps) {
    /** More than the rest of a minute that has begun early. */
    private static final long AHEAD_MS = 120_000;

    static Catalog empty(Series series) {
        return new Catalog(series, List.of(), 0, 0, 0, List.of());
    }

    /** Or {@link Long#MAX_VALUE}. */
    public long earliest() {
        return days.stream().mapToLong(day -> day.span().from()).min().orElse(Long.MAX_VALUE);
    }

    /** Or 0. */
    public long latest() {
        return days.stream().mapToLong(day -> day.span().to()).max().orElse(0);
    }

    public long bytes() {
        return days.stream().mapToLong(Day::bytes).sum();
    }

    /** What neither the archive has, nor a replica that has dropped all before a time. */
    public List<Period> missingBeside(long replicaDroppedBefore) {
        return Period.union(
                Stream.concat(gapsBeside(replicaDroppedBefore).stream(), Stream.of(Period.before(expiredBefore))));
    }

    /** {@code hasSteppedBack} is of log time. Otherwise an earlier time is a former worker's, and says nothing. */
    Catalog advancedTo(long nowThrough, long nowDroppedBefore, boolean hasSteppedBack) {
        return new Catalog(
                series,
                days,
                hasSteppedBack ? nowThrough : Math.max(through, nowThrough),
                nowDroppedBefore == 0 ? droppedBefore : nowDroppedBefore,
                expiredBefore,
                gapsBeside(nowDroppedBefore));
    }

    /**
     * While a clock is slow, {@code through} is too. What was archived before then lies ahead of it, and is no gap once time has
     * leapt forward again.
     */
    Catalog afterLeap(long fromLogTime, long leapMs) {
        return leapMs > 0 && latest() > fromLogTime + Gaps.LATEST_MS
                ? new Catalog(series, days, through, Math.max(droppedBefore, through + leapMs), expiredBefore, gaps)
                : this;
    }

    /** Whether it may have something in a span that lies well ahead of a log time, as after a clock has stepped back. */
    public boolean hasAhead(long logTime, Period span) {
        Period ahead = span.intersection(new Period(logTime + AHEAD_MS, Long.MAX_VALUE));
        return ahead.from() <= ahead.to()
                && days.stream().anyMatch(day -> day.span().overlaps(ahead));
    }

    Catalog withGaps(Stream<Period> others) {
        return new Catalog(series, days, through, droppedBefore, expiredBefore, Period.union(others));
    }

    Catalog expiredTo(long time) {
        return new Catalog(series, days, through, droppedBefore, Math.max(expiredBefore, time), gaps);
    }

    Catalog replacing(@Nullable Day old, @Nullable Day fresh) {
        List<Day> all = Stream.concat(days.stream().filter(day -> !day.equals(old)), Stream.ofNullable(fresh))
                .sorted(Comparator.comparingLong(Day::number))
                .toList();
        return new Catalog(series, all, through, droppedBefore, expiredBefore, gaps);
    }

    private List<Period> gapsBeside(long replicaDroppedBefore) {
        var unrecorded = new Period(Math.max(through, droppedBefore), replicaDroppedBefore - 1);
        return Period.union(
                Stream.concat(gaps.stream(), Stream.of(unrecorded)).filter(gap -> gap.to() >= expiredBefore));
    }

    void write(ByteWriter out) {
        out.putByte(series.ordinal()).putList(days, Day::write);
        Period.write(out.putLong(through).putLong(droppedBefore).putLong(expiredBefore), gaps);
    }

    static Catalog read(ByteReader in) {
        return new Catalog(
                Series.values()[in.getByte()],
                in.getList(Day::read),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                Period.read(in));
    }
}
