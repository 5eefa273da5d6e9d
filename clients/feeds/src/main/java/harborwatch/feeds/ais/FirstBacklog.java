package harborwatch.feeds.ais;

import harborwatch.feeds.decode.Units;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Judges a link's first reports, which no known ship dates. If their seconds run faster than they come, they are a backlog, and
 * only its end tells in which minute they lie. See journal/first-ais-backlog.md.
 */
final class FirstBacklog {
    enum Verdict {
        /** The link has reached the present, or never was behind. */
        DATE,
        WAIT,
        /** It fell silent before it had caught up, so nothing tells the minute. */
        REFUSE
    }

    /** Seconds gained in a second. Less is lost among the ships' own seconds. */
    private static final double GAINING = 0.25;
    /** A link that gains so quickly is not limited by its sensor, and pauses only when it has nothing more. */
    private static final double RUSHING = 2.5;

    /** A burst that lasted this long was cut off, and did not end by itself. */
    private static final long BUSY_MS = 900;

    private static final long LIVE_LAG_MS = 4_000;
    private static final long CAUGHT_UP_MS = 10_000;
    private static final long SURE_GAIN_MS = 5_000;
    private static final long SILENCE_MS = 5_000;
    private static final long LEAST_WATCH_MS = 2_000;
    private static final long MOST_WATCH_MS = 6_000;
    private static final long MOST_WINDOW_MS = 8_000;
    /** A report that came in time must still be so when it is let go. */
    private static final long TIMELY_MS = 27_000;

    private static final long MOST_STEP_BACK_MS = 2_000;
    private static final long LONGEST_STEP_MS = 15_000;
    private static final double OUT_OF_ORDER_SHARE = 0.2;

    private static final int FEW = 3;
    private static final int MANY = 8;

    private final long[] arrivalsMs;
    private final long[] lagsMs;
    private final int count;
    /** A backlog keeps the order of its seconds. Where relays have scattered them, they tell nothing. */
    private final boolean isInOrder;

    /** {@code timesMs} are right but for whole minutes, and end as late as they can. */
    FirstBacklog(long[] arrivalsMs, long[] timesMs) {
        this.arrivalsMs = arrivalsMs;
        count = arrivalsMs.length;
        lagsMs = IntStream.range(0, count)
                .mapToLong(i -> arrivalsMs[i] - timesMs[i])
                .toArray();
        long outOfOrder = IntStream.range(1, count)
                .mapToLong(i -> timesMs[i] - timesMs[i - 1])
                .filter(stepMs -> stepMs < -MOST_STEP_BACK_MS || stepMs > LONGEST_STEP_MS)
                .count();
        isInOrder = outOfOrder <= OUT_OF_ORDER_SHARE * count;
    }

    /** {@code silentMs} is how long nothing has come since the last. */
    Verdict judge(long silentMs) {
        if (count == 0 || !isInOrder) {
            return Verdict.DATE;
        }
        long tookMs = arrivalsMs[count - 1] - arrivalsMs[0];
        long lagMs = median(lagsMs, Math.max(0, count - FEW), count);
        long gainMs = median(lagsMs, 0, Math.min(FEW, count)) - lagMs;
        boolean isBacklog = gainMs > SURE_GAIN_MS;
        if (isBacklog && gainMs > RUSHING * tookMs && (tookMs < BUSY_MS || (silentMs > 0 && lagMs < CAUGHT_UP_MS))) {
            return Verdict.DATE;
        }
        if (isGaining(Math.clamp(MOST_WINDOW_MS * tookMs / Math.max(1, gainMs), LEAST_WATCH_MS, MOST_WINDOW_MS))) {
            return silentMs < SILENCE_MS ? Verdict.WAIT : isBacklog && count >= MANY ? Verdict.REFUSE : Verdict.DATE;
        }
        return tookMs + silentMs < watchMs(tookMs, lagMs) ? Verdict.WAIT : Verdict.DATE;
    }

    /** A gain takes seconds to show. A quiet link whose seconds are those of the present is not kept waiting for that. */
    private static long watchMs(long tookMs, long lagMs) {
        if (lagMs < LIVE_LAG_MS) {
            return tookMs < BUSY_MS ? 0 : LEAST_WATCH_MS;
        }
        return lagMs > Units.MAX_DELAY_MS
                ? MOST_WATCH_MS
                : Math.clamp(TIMELY_MS - lagMs, LEAST_WATCH_MS, MOST_WATCH_MS);
    }

    /** Compares the halves of what came last. Medians pass over a transponder whose clock is wrong. */
    private boolean isGaining(long windowMs) {
        if (count <= FEW) {
            return false;
        }
        int from = Math.max(0, count - MANY);
        while (from > 0 && arrivalsMs[count - 1] - arrivalsMs[from - 1] <= windowMs) {
            from--;
        }
        int half = (from + count) / 2;
        long apartMs = median(arrivalsMs, half, count) - median(arrivalsMs, from, half);
        return apartMs > 0 && median(lagsMs, from, half) - median(lagsMs, half, count) > GAINING * apartMs;
    }

    private static long median(long[] values, int from, int to) {
        return Arrays.stream(values, from, to).sorted().toArray()[(to - from) / 2];
    }
}
