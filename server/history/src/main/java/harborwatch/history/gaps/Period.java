package harborwatch.history.gaps;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** From one time to another, both included. */
public record Period(long from, long to) {
    public static Period before(long time) {
        return new Period(0, time - 1);
    }

    /** In order of time, without empty ones, and with those that touch made one. */
    public static List<Period> union(Stream<Period> periods) {
        var joined = new ArrayList<Period>();
        periods.filter(period -> period.from <= period.to)
                .sorted(Comparator.comparingLong(Period::from))
                .forEachOrdered(next -> {
                    if (joined.isEmpty() || joined.getLast().to + 1 < next.from) {
                        joined.add(next);
                    } else {
                        Period last = joined.removeLast();
                        joined.add(new Period(last.from, Math.max(last.to, next.to)));
                    }
                });
        return List.copyOf(joined);
    }

    /** The time after the last of some periods that are in order, or 0. */
    public static long after(List<Period> periods) {
        return periods.isEmpty() ? 0 : periods.getLast().to + 1;
    }

    public boolean contains(long time) {
        return from <= time && time <= to;
    }

    public boolean overlaps(Period other) {
        return from <= other.to && other.from <= to;
    }

    /** The shortest that encloses both. */
    public Period spanning(Period other) {
        return new Period(Math.min(from, other.from), Math.max(to, other.to));
    }

    /** It ends before it begins if they do not overlap. */
    public Period intersection(Period other) {
        return new Period(Math.max(from, other.from), Math.min(to, other.to));
    }

    /** Its parts in some periods that are in order. */
    public List<Period> within(List<Period> others) {
        var parts = new ArrayList<Period>(1);
        for (Period other : others) {
            if (overlaps(other)) {
                parts.add(intersection(other));
            }
        }
        return parts;
    }

    /** What is left of it, in order. */
    public List<Period> without(List<Period> others) {
        var left = new ArrayList<Period>();
        long start = from;
        for (Period other : union(others.stream().filter(this::overlaps))) {
            left.add(new Period(start, other.from - 1));
            start = other.to + 1;
        }
        left.add(new Period(start, to));
        return union(left.stream());
    }

    public boolean encloses(Period other) {
        return from <= other.from && other.to <= to;
    }

    public static void write(ByteWriter out, List<Period> periods) {
        out.putVarint(periods.size());
        periods.forEach(period -> out.putLong(period.from).putLong(period.to));
    }

    public static List<Period> read(ByteReader in) {
        return in.getList(_ -> new Period(in.getLong(), in.getLong()));
    }

    /** The time itself, or the moment after the period that holds it. */
    public static long firstOutside(List<Period> periods, long time) {
        for (Period period : periods) {
            if (period.contains(time)) {
                return period.to + 1;
            }
        }
        return time;
    }
}
