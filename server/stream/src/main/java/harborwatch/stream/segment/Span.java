package harborwatch.stream.segment;

import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;

/** The times of the earliest and the latest of some observations. */
public record Span(long earliest, long latest) {
    public static final Span EMPTY = new Span(Long.MAX_VALUE, Long.MIN_VALUE);

    public static Span of(long[] times, int count) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            earliest = Math.min(earliest, times[i]);
            latest = Math.max(latest, times[i]);
        }
        return new Span(earliest, latest);
    }

    public boolean isEmpty() {
        return earliest > latest;
    }

    public Span union(Span other) {
        return new Span(Math.min(earliest, other.earliest), Math.max(latest, other.latest));
    }

    /** Both times are included. */
    public boolean touches(long from, long to) {
        return earliest <= to && latest >= from && !isEmpty();
    }

    public void write(ByteWriter out) {
        out.putLong(earliest).putLong(latest);
    }

    public static Span read(ByteReader in) {
        return new Span(in.getLong(), in.getLong());
    }
}
