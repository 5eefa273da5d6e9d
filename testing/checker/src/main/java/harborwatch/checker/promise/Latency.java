package harborwatch.checker.promise;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/** Milliseconds from first send to seen on one stream, filed by the second of the run in which each was sent. */
public final class Latency {
    private static final long LONGEST_MS = 1_000_000;
    private static final int DIGITS = 2;
    private static final int WINDOW_S = 10;

    private final List<AbstractHistogram> bySecond = new ArrayList<>();
    private final LongArrayList stallBySecond = new LongArrayList();
    private final Int2LongOpenHashMap lastHeardByShard = new Int2LongOpenHashMap();
    private final Histogram harbor = new Histogram(LONGEST_MS, DIGITS);
    private final Histogram sea = new Histogram(LONGEST_MS, DIGITS);

    /** Times are counted from the run's start. */
    public void record(long sentMs, long seenMs, boolean inHarbor) {
        long latencyMs = Math.clamp(seenMs - sentMs, 0, LONGEST_MS);
        bySecond.get(reach(sentMs)).recordValue(latencyMs);
        (inHarbor ? harbor : sea).recordValue(latencyMs);
    }

    /** A shard stalls while it publishes nothing though an observation waits for it. */
    void heardFrom(int shard, long oldestSentMs, long seenMs) {
        long sinceMs = Math.max(lastHeardByShard.put(shard, seenMs), oldestSentMs);
        int second = reach(sinceMs);
        stallBySecond.set(second, Math.max(stallBySecond.getLong(second), seenMs - sinceMs));
    }

    /** Of the observations sent in the chosen seconds. */
    public Histogram during(IntPredicate seconds) {
        var sum = new Histogram(LONGEST_MS, DIGITS);
        for (int second = 0; second < bySecond.size(); second++) {
            if (seconds.test(second)) {
                sum.add(bySecond.get(second));
            }
        }
        return sum;
    }

    /** The highest p99 of any ten seconds in a row, counting the chosen seconds only. */
    public long worstWindowP99(IntPredicate seconds) {
        long worst = 0;
        for (int first = 0; first == 0 || first + WINDOW_S <= bySecond.size(); first++) {
            int from = first;
            int to = Math.min(bySecond.size(), first + WINDOW_S) - 1;
            if (seconds.test(from) && seconds.test(to)) {
                Histogram window = during(second -> second >= from && second <= to && seconds.test(second));
                worst = Math.max(worst, window.getValueAtPercentile(99));
            }
        }
        return worst;
    }

    /** Of the stalls that began in the chosen seconds. */
    public long longestStallMs(IntPredicate seconds) {
        long longest = 0;
        for (int second = 0; second < stallBySecond.size(); second++) {
            longest = Math.max(longest, seconds.test(second) ? stallBySecond.getLong(second) : 0);
        }
        return longest;
    }

    public long harborP99() {
        return harbor.getValueAtPercentile(99);
    }

    public long seaP99() {
        return sea.getValueAtPercentile(99);
    }

    public int seconds() {
        return bySecond.size();
    }

    private int reach(long timeMs) {
        int second = (int) (timeMs / 1000);
        while (bySecond.size() <= second) {
            bySecond.add(new IntCountsHistogram(LONGEST_MS, DIGITS));
            stallBySecond.add(0);
        }
        return second;
    }
}
