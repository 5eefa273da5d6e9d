package harborwatch.node.gossip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Finds the nodes that are slow, by how long they take to store the entries of the logs that this node leads, beyond their link's
 * own best round trip. That covers a slow disk, link or CPU alike, near or far, and goes on when the node has no workers. Only a
 * node that is much slower than the others counts, so a cluster that is slow throughout blames none. Thread-safe.
 */
public final class FollowerPace {
    private static final long WINDOW_MS = 1_000;
    /** Longer than a window, so that one hiccup is not enough. */
    private static final long SLOW_AFTER_MS = 1_100;

    /** So many hiccups in a row need no more time to show that they are not one. */
    private static final int SLOW_AFTER_STALLS = 3;

    /** So long after another says that it is starved, this node knows whether they share their cores. */
    private static final long OWN_CORES_TIMED_MS = Gossip.BEAT_EVERY_MS + Starvation.REVIEW_EVERY_MS;

    private static final long RECOVERED_AFTER_MS = 10_000;
    private static final double SLOWER_BY_FACTOR = 3;
    private static final double SLOWER_BY_MS = 10;
    /** If the others take this much longer than their links, they could not do better with more work. */
    private static final double PROMPT_MS = 25;
    /** Nor could this node, while a worker here is busy for more of its time than this. */
    private static final double BUSY_FRACTION = 0.5;
    /** A resting shard commits less often than once a window. */
    private static final long FORGET_AFTER_MS = 5_000;

    // A route can change. But a link that is slow must not soon pass for one that has always been so.
    private static final long BEST_HOLDS_MS = 10_000;
    private static final long BEST_HOLDS_IF_SLOW_MS = 300_000;

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    /** Nodes in neither list could not be judged. Where all are slow, none is listed as slow. A node that lists itself as slow is short of CPU: see {@link Starvation}. */
    public record Verdicts(List<Integer> slow, List<Integer> prompt) {
        Verdicts withSlow(int node) {
            return new Verdicts(Stream.concat(slow.stream(), Stream.of(node)).toList(), prompt);
        }
    }

    private record Appends(long atMs, double totalMs, double longestMs, int count) {}

    private record RoundTrip(long atMs, long tookMs) {}

    private static final class Follower {
        final Deque<Appends> window = new ArrayDeque<>();
        /** Each is quicker than all later ones, so the first is the best. */
        final Deque<RoundTrip> roundTrips = new ArrayDeque<>();

        // Since the last review.
        double totalMs;
        double longestMs;
        int appends;

        long appendedAtMs = LONG_AGO;
        long judgedAtMs = LONG_AGO;
        long laggedAtMs = LONG_AGO;
        long promptAtMs = LONG_AGO;
        long fedAtMs = LONG_AGO;
        boolean slow;
        boolean starved;
        boolean isExcused;

        void advanceTo(long nowMs) {
            if (appends > 0) {
                window.add(new Appends(nowMs, totalMs, longestMs, appends));
                appendedAtMs = nowMs;
            }
            totalMs = 0;
            longestMs = 0;
            appends = 0;
            window.removeIf(old -> nowMs - old.atMs >= WINDOW_MS);
            while (roundTrips.size() > 1
                    && nowMs - roundTrips.getFirst().atMs > (slow ? BEST_HOLDS_IF_SLOW_MS : BEST_HOLDS_MS)) {
                roundTrips.removeFirst();
            }
        }

        boolean isTimed() {
            return !window.isEmpty() && !roundTrips.isEmpty();
        }

        double bestMs() {
            return (double) roundTrips.getFirst().tookMs;
        }

        double excessMs() {
            double ms = window.stream().mapToDouble(Appends::totalMs).sum();
            return Math.max(0, ms / window.stream().mapToInt(Appends::count).sum() - bestMs());
        }

        boolean isLate(Appends some, double mostMs) {
            return some.totalMs / some.count - bestMs() > mostMs;
        }

        /** The separate spells in the window in which it answered very late. The prompt answers after one would hide it in a mean. */
        int stalls(double mostMs) {
            int stalls = 0;
            long lateAtMs = LONG_AGO;
            for (Appends some : window) {
                if (some.longestMs - bestMs() > Math.max(mostMs, Gossip.BEAT_EVERY_MS / 2.0)) {
                    stalls += some.atMs - lateAtMs > 3 * Gossip.BEAT_EVERY_MS / 2 ? 1 : 0;
                    lateAtMs = some.atMs;
                }
            }
            return stalls;
        }

        /** The window's mean shows the start of a lag late. */
        long promptUntilMs(double mostMs, long nowMs) {
            return window.stream()
                    .filter(some -> isLate(some, mostMs))
                    .map(some -> some.atMs - Gossip.BEAT_EVERY_MS)
                    .findFirst()
                    .orElse(nowMs);
        }
    }

    private final Map<Integer, Follower> followers = new TreeMap<>();
    private double busiest;
    private long busiestAtMs = LONG_AGO;
    private long reviewedAtMs;
    private long fedAtMs = LONG_AGO;
    private long calmAtMs = LONG_AGO;
    private long overloadedAtMs = LONG_AGO;

    public synchronized void onAppended(int node, double tookMs) {
        Follower follower = followers.computeIfAbsent(node, _ -> new Follower());
        follower.totalMs += tookMs;
        follower.longestMs = Math.max(follower.longestMs, tookMs);
        follower.appends++;
    }

    /** Takes the share of its time that a worker on this node was busy. */
    public synchronized void onWorkerBusy(double fraction) {
        if (fraction >= busiest || reviewedAtMs - busiestAtMs > WINDOW_MS) {
            busiest = fraction;
            busiestAtMs = reviewedAtMs;
        }
    }

    /** A worker here is refusing reports. If that is for its links, the follower that it waits for only looks the slower. */
    public synchronized void onWorkerOverloaded() {
        overloadedAtMs = reviewedAtMs;
    }

    /** Excuses the followers whose links may only be the first to fill, and all of them if most links are short of room. */
    public synchronized void onLinks(boolean areMostTight, IntPredicate isNewlyTight) {
        overloadedAtMs = areMostTight ? reviewedAtMs : overloadedAtMs;
        followers.forEach((node, follower) -> {
            follower.slow &= !areMostTight;
            follower.isExcused = isNewlyTight.test(node);
        });
    }

    /** The nodes whose round trips it needs. */
    synchronized List<Integer> followers() {
        return List.copyOf(followers.keySet());
    }

    synchronized void onRoundTrip(int node, long tookMs, long nowMs) {
        Follower follower = followers.get(node);
        if (follower != null) {
            follower.roundTrips.removeIf(earlier -> earlier.tookMs >= tookMs);
            follower.roundTrips.add(new RoundTrip(nowMs, tookMs));
        }
    }

    /**
     * @param isStarved the nodes that say that they are short of CPU
     * @param isFed whether this one is not
     */
    synchronized Verdicts review(long nowMs, IntPredicate isStarved, boolean isFed) {
        reviewedAtMs = nowMs;
        fedAtMs = isFed ? nowMs : fedAtMs;
        followers.values().forEach(follower -> follower.advanceTo(nowMs));
        followers.values().removeIf(follower -> nowMs - follower.appendedAtMs > FORGET_AFTER_MS);
        List<Follower> timed = followers.values().stream()
                .filter(Follower::isTimed)
                .sorted(Comparator.comparingDouble(Follower::excessMs))
                .toList();
        if (timed.size() >= 2) {
            Follower usual = timed.get((timed.size() - 1) / 2);
            if (usual.excessMs() <= PROMPT_MS + usual.bestMs() / 4) {
                calmAtMs = nowMs;
                timed.forEach(follower -> judge(follower, usual.excessMs(), nowMs));
            } else {
                timed.forEach(follower -> follower.promptAtMs = nowMs);
                overloadedAtMs = nowMs - calmAtMs > SLOW_AFTER_MS ? nowMs : overloadedAtMs;
            }
        } else {
            calmAtMs = nowMs;
        }
        var slow = new ArrayList<Integer>();
        var prompt = new ArrayList<Integer>();
        followers.forEach((node, follower) -> {
            boolean isJudged = nowMs - follower.judgedAtMs <= FORGET_AFTER_MS;
            follower.slow &= isJudged;
            follower.fedAtMs = isStarved.test(node) ? follower.fedAtMs : nowMs;
            follower.starved = nowMs - follower.fedAtMs > OWN_CORES_TIMED_MS
                    && (follower.starved ? nowMs - fedAtMs < RECOVERED_AFTER_MS : isFed && couldTakeWork(nowMs));
            if (follower.slow || follower.starved) {
                slow.add(node);
            } else if (isJudged || wasOverloaded(nowMs)) {
                prompt.add(node);
            }
        });
        return new Verdicts(List.copyOf(slow), List.copyOf(prompt));
    }

    private boolean couldTakeWork(long nowMs) {
        return busiest < BUSY_FRACTION && !wasOverloaded(nowMs);
    }

    /** Links that are all too narrow each drain now and then, and moving work would only add to their load. */
    private boolean wasOverloaded(long nowMs) {
        return nowMs - overloadedAtMs < RECOVERED_AFTER_MS;
    }

    private void judge(Follower follower, double usualMs, long nowMs) {
        // TCP may need a second round trip for a large append.
        double mostMs = follower.bestMs() + Math.max(SLOWER_BY_FACTOR * usualMs, usualMs + SLOWER_BY_MS);
        boolean couldTakeWork = couldTakeWork(nowMs);
        boolean lags = follower.excessMs() > mostMs && (follower.slow || couldTakeWork);
        if (!couldTakeWork || nowMs - follower.judgedAtMs > FORGET_AFTER_MS) {
            follower.promptAtMs = nowMs;
        } else if (!lags) {
            follower.promptAtMs = Math.max(follower.promptAtMs, follower.promptUntilMs(mostMs, nowMs));
        }
        follower.judgedAtMs = nowMs;
        if (follower.slow) {
            follower.laggedAtMs = lags ? nowMs : follower.laggedAtMs;
            follower.slow = nowMs - follower.laggedAtMs < RECOVERED_AFTER_MS;
        } else if (lags
                && !follower.isExcused
                && (follower.window.getLast().atMs - follower.promptAtMs > SLOW_AFTER_MS
                        || follower.stalls(mostMs) >= SLOW_AFTER_STALLS)
                && follower.isLate(follower.window.getLast(), mostMs)) {
            follower.laggedAtMs = nowMs;
            follower.slow = true;
        }
    }
}
