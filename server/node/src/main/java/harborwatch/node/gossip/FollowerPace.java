package harborwatch.node.gossip;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the nodes that are slow, by how long they take to store the entries of the logs that this node leads. That covers a
 * slow disk, link or CPU alike, and goes on when the node has no workers. Only a node that is much slower than the others
 * counts, so a cluster that is slow throughout blames none. Thread-safe.
 */
public final class FollowerPace {
    private static final long WINDOW_MS = 1_000;
    private static final int WINDOWS_TO_BE_SLOW = 2;
    private static final int WINDOWS_TO_RECOVER = 10;
    private static final double SLOWER_BY_FACTOR = 3;
    private static final double SLOWER_BY_MS = 10;
    /** If the others take longer than this, they could not do better with more work. */
    private static final double PROMPT_MS = 25;
    /** Nor could this node, while a worker here is busy for more of its time than this. */
    private static final double BUSY_FRACTION = 0.5;
    /** A resting shard commits less often than once a window. */
    private static final long FORGET_AFTER_MS = 5_000;

    /** Nodes in neither list could not be judged. */
    public record Verdicts(List<Integer> slow, List<Integer> prompt) {}

    private static final class Follower {
        double totalMs;
        int appends;
        long judgedAtMs;
        boolean slow;
        int windowsOtherwise;

        double meanMs() {
            return totalMs / appends;
        }
    }

    private final Map<Integer, Follower> followers = new HashMap<>();
    private Verdicts verdicts = new Verdicts(List.of(), List.of());
    private double busiest;
    private long windowEndMs = Long.MIN_VALUE;

    public synchronized void onAppended(int node, double tookMs) {
        Follower follower = followers.computeIfAbsent(node, _ -> new Follower());
        follower.totalMs += tookMs;
        follower.appends++;
    }

    /** Takes the share of its time that a worker on this node was busy. */
    public synchronized void onWorkerBusy(double fraction) {
        busiest = Math.max(busiest, fraction);
    }

    synchronized Verdicts review(long nowMs) {
        if (nowMs < windowEndMs) {
            return verdicts;
        }
        windowEndMs = nowMs + WINDOW_MS;
        List<Follower> timed = followers.values().stream()
                .filter(follower -> follower.appends > 0)
                .toList();
        double[] means = timed.stream().mapToDouble(Follower::meanMs).sorted().toArray();
        double usualMs = means.length < 2 ? Double.MAX_VALUE : means[(means.length - 1) / 2];
        for (Follower follower : timed) {
            if (usualMs <= PROMPT_MS) {
                boolean lags = follower.meanMs() > Math.max(SLOWER_BY_FACTOR * usualMs, usualMs + SLOWER_BY_MS);
                judge(follower, lags && (follower.slow || busiest < BUSY_FRACTION));
                follower.judgedAtMs = nowMs;
            }
            follower.totalMs = 0;
            follower.appends = 0;
        }
        followers
                .values()
                .removeIf(follower -> follower.judgedAtMs == 0 || nowMs - follower.judgedAtMs > FORGET_AFTER_MS);
        busiest = 0;
        Set<Integer> slow = new TreeSet<>();
        Set<Integer> prompt = new TreeSet<>();
        followers.forEach((node, follower) -> (follower.slow ? slow : prompt).add(node));
        verdicts = new Verdicts(List.copyOf(slow), List.copyOf(prompt));
        return verdicts;
    }

    private static void judge(Follower follower, boolean slowNow) {
        follower.windowsOtherwise = slowNow == follower.slow ? 0 : follower.windowsOtherwise + 1;
        if (follower.windowsOtherwise >= (slowNow ? WINDOWS_TO_BE_SLOW : WINDOWS_TO_RECOVER)) {
            follower.slow = slowNow;
            follower.windowsOtherwise = 0;
        }
    }
}
