package harborwatch.node.gossip;

import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import harborwatch.stream.cluster.ClusterTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time: the median of the clocks that are heard now. Two other witnesses check it. When most clocks step
 * away from the reports' times, it goes on by elapsed time alone. When the clocks are split evenly, elapsed time or
 * else the reports say which half is right. Each time is kept as an offset from the monotonic clock. Thread-safe.
 */
public final class ClusterClock implements ClusterTime {
    private static final Logger log = LoggerFactory.getLogger(ClusterClock.class);
    private static final long AGREE_WITHIN_MS = 2_000;
    private static final int ENOUGH_CLOCKS = 3;
    /** A node whose word is older than this is asked whether its clock has been set back. */
    private static final long ASK_FROM_MS = 100;
    /** How far two clocks may drift apart while a best reading is trusted: 500 parts in a million, as in NTP. */
    private static final long DRIFT_MS = 5;
    // Counted in reviews, so that a pause of this process ages nothing.
    private static final int REVIEWS_TO_TRUST_BEST_READING = 50;
    private static final int REVIEWS_TO_TRUST_A_STEP = 5;

    private enum Basis {
        NONE,
        /** The slower of two clocks that disagree. */
        DEFAULT,
        REPORTS,
        CLOCKS
    }

    private record Time(long offsetMs, Basis basis) {}

    /**
     * A node's newest word, and its wall clock's offset by its least delayed word.
     *
     * @param isSteady false while this is its only word of late
     */
    private record Peer(ClockNews news, long heardAtMs, long offsetMs, long measuredInReview, boolean isSteady) {
        long offsetOf(long itsTimeMs) {
            return offsetMs + itsTimeMs - news.wallMs();
        }
    }

    private final LongSupplier wallMs;
    private final LongSupplier monotonicMs;
    private final Map<Integer, Peer> peers = new HashMap<>();
    private final Set<Integer> seemSetBack = new TreeSet<>();
    private final Map<Integer, Long> echoAskedAtMs = new HashMap<>();
    private final ReportTimes reports = new ReportTimes();
    private volatile Time time = new Time(0, Basis.NONE);
    private volatile long reviews;
    private volatile long steppedInReview = -REVIEWS_TO_TRUST_A_STEP;
    private volatile long mayBeSlowByMs;
    private int members = Integer.MAX_VALUE;
    private boolean inDoubt;
    private long decidedAtMs = Long.MIN_VALUE;

    public ClusterClock(LongSupplier wallMs, LongSupplier monotonicMs) {
        this.wallMs = wallMs;
        this.monotonicMs = monotonicMs;
    }

    @Override
    public long nowMs() {
        Time current = time;
        return current.basis() == Basis.NONE ? 0 : monotonicMs.getAsLong() + current.offsetMs();
    }

    @Override
    public boolean isCertain() {
        Basis basis = time.basis();
        return (basis == Basis.REPORTS || basis == Basis.CLOCKS)
                && reviews - steppedInReview >= REVIEWS_TO_TRUST_A_STEP;
    }

    /** By this node's own clock until the cluster's is known. */
    public long bestEstimateMs() {
        long nowMs = nowMs();
        return nowMs == 0 ? wallMs.getAsLong() : nowMs;
    }

    /** Samples a batch, before a worker here judges it. */
    public synchronized void noteReports(Observations batch) {
        if (batch.size() == 0) {
            return;
        }
        long timeMs = batch.time[batch.size() / 2];
        long nowMs = monotonicMs.getAsLong();
        reports.add(timeMs, nowMs);
        if (nowMs != decidedAtMs && !admits(time.offsetMs(), timeMs - nowMs) && (inDoubt || !isCertain())) {
            decide();
        }
    }

    /**
     * False if a report would be refused as {@code future} only because one of two clocks was chosen over the other. It is
     * sent again, by when more is known or its time has come.
     */
    public boolean canJudge(Observations batch) {
        long doubtMs = mayBeSlowByMs;
        if (doubtMs == 0) {
            return true;
        }
        long limitMs = nowMs() + Verdict.FUTURE_AFTER_MS;
        return Arrays.stream(batch.time, 0, batch.size()).noneMatch(ms -> ms > limitMs && ms <= limitMs + doubtMs);
    }

    /** A node's clock less this one's, or 0 if it has not been heard. */
    public synchronized long offsetOf(int node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : peer.offsetMs() + monotonicMs.getAsLong() - wallMs.getAsLong();
    }

    /** Word that was held up, or overtaken, looks just like a clock that was set back. Only an answer tells them apart. */
    synchronized void hear(int node, ClockNews news) {
        long offsetMs = news.wallMs() - monotonicMs.getAsLong();
        Peer last = peers.get(node);
        Long askedAtMs = echoAskedAtMs.remove(node);
        if (last == null || offsetMs >= last.offsetMs()) {
            take(node, news, offsetMs, reviews);
            return;
        }
        if (last.offsetMs() - offsetMs > ASK_FROM_MS) {
            if (askedAtMs != null) {
                hearAnswer(node, news, askedAtMs);
                return;
            }
            seemSetBack.add(node);
        }
        if (!agree(offsetMs, last.offsetMs())) {
            return;
        }
        if (reviews - last.measuredInReview() < REVIEWS_TO_TRUST_BEST_READING) {
            take(node, news, last.offsetMs(), last.measuredInReview());
        } else {
            take(node, news, Math.max(offsetMs, last.offsetMs() - DRIFT_MS), reviews);
        }
    }

    /** The nodes that should now be asked for their {@link #news}. Each is given once for what it has said so far. */
    synchronized List<Integer> takeNodesToAsk() {
        List<Integer> nodes = List.copyOf(seemSetBack);
        seemSetBack.clear();
        return nodes;
    }

    /** The node read its clock between the question and now. A slow answer says little, so the reading moves only as far as it must. */
    synchronized void hearAnswer(int node, ClockNews news, long askedAtMs) {
        long lastMs = Objects.requireNonNull(peers.get(node)).offsetMs();
        long leastMs = news.wallMs() - monotonicMs.getAsLong();
        take(node, news, Math.clamp(lastMs, leastMs, news.wallMs() - askedAtMs), reviews);
    }

    /** For a node of 0.14.0, which does not tell its time. Its next word left after this echo, and so serves as its answer. */
    synchronized void hearEcho(int node, long askedAtMs) {
        echoAskedAtMs.put(node, askedAtMs);
    }

    private void take(int node, ClockNews news, long offsetMs, long measuredInReview) {
        long nowMs = monotonicMs.getAsLong();
        Peer last = peers.get(node);
        boolean isSteady = last != null
                && nowMs - last.heardAtMs() < Gossip.DOWN_AFTER_MS
                && (last.isSteady() || news.wallMs() != last.news().wallMs());
        peers.put(node, new Peer(news, nowMs, offsetMs, measuredInReview, isSteady));
        if (inDoubt || time.basis() == Basis.NONE) {
            decide();
        }
    }

    /** To be called with each heartbeat. Returns what that should say. */
    synchronized ClockNews review(int memberCount) {
        members = memberCount;
        reviews = reviews + 1;
        decide();
        return news();
    }

    synchronized ClockNews news() {
        long nowMs = monotonicMs.getAsLong();
        var seen = reports.reading();
        return new ClockNews(
                wallMs.getAsLong(),
                time.basis() == Basis.CLOCKS ? nowMs + time.offsetMs() : 0,
                seen.map(reading -> nowMs + reading.offsetMs()).orElse(0L),
                seen.map(reading -> nowMs - reading.atMs()).orElse(0L));
    }

    private void decide() {
        long nowMs = monotonicMs.getAsLong();
        decidedAtMs = nowMs;
        long ownOffsetMs = wallMs.getAsLong() - nowMs;
        // A lone word may have been held up for seconds, so it can only bear this node's clock out.
        List<Peer> live = peers.values().stream()
                .filter(peer -> nowMs - peer.heardAtMs() < Gossip.DOWN_AFTER_MS)
                .filter(peer -> peer.isSteady() || agree(peer.offsetMs(), ownOffsetMs))
                .toList();
        long[] clocks = LongStream.concat(
                        LongStream.of(ownOffsetMs), live.stream().mapToLong(Peer::offsetMs))
                .sorted()
                .toArray();
        if (clocks.length < Math.min(members / 2 + 1, ENOUGH_CLOCKS)) {
            return;
        }
        long slow = clocks[(clocks.length - 1) / 2];
        long fast = clocks[clocks.length / 2];
        Time next = choose(slow, fast, agreedEarlier(live), timeOfReports(live));
        if (time.basis() != Basis.NONE && !agree(next.offsetMs(), time.offsetMs())) {
            steppedInReview = reviews;
            log.warn("time-stepped by_ms={}", next.offsetMs() - time.offsetMs());
        }
        boolean wasInDoubt = inDoubt;
        inDoubt = !agree(slow, next.offsetMs()) || !agree(fast, next.offsetMs());
        if (inDoubt && !wasInDoubt) {
            log.warn("clocks-in-doubt slow_ms={} fast_ms={}", slow - next.offsetMs(), fast - next.offsetMs());
        }
        // A gap of a few seconds may be a word that was held up, and reports suit the clocks on both sides of it.
        long gapMs = fast - next.offsetMs();
        boolean isOpen = next.basis() == Basis.DEFAULT || gapMs <= Verdict.FUTURE_AFTER_MS;
        mayBeSlowByMs = isOpen && gapMs > AGREE_WITHIN_MS ? gapMs : 0;
        time = next;
    }

    /** {@code slow} and {@code fast} are the middle clocks, which are one and the same among an odd number. */
    private Time choose(long slow, long fast, List<Time> agreedEarlier, OptionalLong reported) {
        LongPredicate suitsReports = offsetMs -> reported.isPresent() && admits(offsetMs, reported.getAsLong());
        if (agree(slow, fast)) {
            var byClocks = new Time(slow, Basis.CLOCKS);
            // A backlog suits no time, and must not end the riding out of wrong clocks.
            boolean ridesOn = inDoubt && reported.isPresent() && time.basis() == Basis.CLOCKS;
            return Stream.concat(Stream.of(byClocks), agreedEarlier.stream())
                    .filter(candidate -> suitsReports.test(candidate.offsetMs()))
                    .findFirst()
                    .orElse(ridesOn ? time : byClocks);
        }
        for (Time earlier : agreedEarlier) {
            if (agree(earlier.offsetMs(), slow) || agree(earlier.offsetMs(), fast)) {
                return new Time(agree(earlier.offsetMs(), slow) ? slow : fast, Basis.CLOCKS);
            }
        }
        if (time.basis() == Basis.CLOCKS && suitsReports.test(time.offsetMs())) {
            return time;
        }
        if (suitsReports.test(fast) && !suitsReports.test(slow)) {
            return new Time(fast, Basis.REPORTS);
        }
        // Reports that are merely late are common, and prove nothing.
        if (suitsReports.test(slow) && !suitsReports.test(fast) && agree(slow, reported.orElseThrow())) {
            return new Time(slow, Basis.REPORTS);
        }
        return time.basis() == Basis.NONE ? new Time(slow, Basis.DEFAULT) : time;
    }

    /** This node's first. One that has just started learns it from any other. One that has a time gives way only to most. */
    private List<Time> agreedEarlier(List<Peer> live) {
        var times = new ArrayList<Time>(time.basis() == Basis.CLOCKS ? List.of(time) : List.of());
        live.stream()
                .filter(peer -> peer.news().agreedMs() != 0)
                .forEach(peer -> times.add(new Time(peer.offsetOf(peer.news().agreedMs()), Basis.CLOCKS)));
        if (time.basis() != Basis.CLOCKS) {
            return times;
        }
        List<Time> ofMost = times.stream()
                .filter(one -> times.stream()
                                .filter(other -> agree(one.offsetMs(), other.offsetMs()))
                                .count()
                        > (live.size() + 1) / 2)
                .toList();
        return ofMost.isEmpty() ? List.of(time) : ofMost;
    }

    /** The median among the nodes that saw reports last. */
    private OptionalLong timeOfReports(List<Peer> live) {
        var readings = new ArrayList<>(reports.reading().stream().toList());
        live.stream()
                .filter(peer -> peer.news().reportsMs() != 0)
                .forEach(peer -> readings.add(new ReportTimes.Reading(
                        peer.offsetOf(peer.news().reportsMs()),
                        peer.heardAtMs() - peer.news().reportsAgeMs())));
        long newestMs =
                readings.stream().mapToLong(ReportTimes.Reading::atMs).max().orElse(0);
        long[] offsets = readings.stream()
                .filter(reading -> newestMs - reading.atMs() <= ReportTimes.WINDOW_MS)
                .mapToLong(ReportTimes.Reading::offsetMs)
                .sorted()
                .toArray();
        return offsets.length == 0 ? OptionalLong.empty() : OptionalLong.of(offsets[offsets.length / 2]);
    }

    private static boolean agree(long oneMs, long otherMs) {
        return Math.abs(oneMs - otherMs) <= AGREE_WITHIN_MS;
    }

    private static boolean admits(long clockMs, long reportMs) {
        return reportMs >= clockMs - Verdict.LATE_AFTER_MS && reportMs <= clockMs + Verdict.FUTURE_AFTER_MS;
    }
}
