package harborwatch.checker.promise;

import harborwatch.model.Verdict;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** How many observations were sent, and how they were answered. A repeat counts again. */
public final class Tally {
    private final long[] byVerdict = new long[Verdict.values().length];
    private final Histogram answerMs = new Histogram(2);
    private long sent;
    private long unknown;
    private long timely;
    private long timelyUnsaved;

    void sent(int rows) {
        sent += rows;
    }

    void packetAnsweredAfter(long waitMs, int rows) {
        answerMs.recordValueWithCount(Math.max(0, waitMs), rows);
    }

    void answered(@Nullable Verdict verdict, boolean wasTimely) {
        if (verdict == null) {
            unknown++;
        } else {
            byVerdict[verdict.ordinal()]++;
        }
        timely += wasTimely ? 1 : 0;
        timelyUnsaved += wasTimely && verdict != Verdict.SAVED ? 1 : 0;
    }

    public long sent() {
        return sent;
    }

    public long count(Verdict verdict) {
        return byVerdict[verdict.ordinal()];
    }

    /** The share of the reports that were in time when first sent, and yet are not known to be saved. */
    public double timelyUnsavedShare() {
        return (double) timelyUnsaved / Math.max(1, timely);
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "sent %,d: saved %,d, late %,d, future %,d, overload %,d, unknown %,d; %.3f%% of timely reports unsaved"
                        + "; p99 to an answer %,d ms",
                sent,
                count(Verdict.SAVED),
                count(Verdict.LATE),
                count(Verdict.FUTURE),
                count(Verdict.OVERLOAD),
                unknown,
                100 * timelyUnsavedShare(),
                answerMs.getValueAtPercentile(99));
    }
}
