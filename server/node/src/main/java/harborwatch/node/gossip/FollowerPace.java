package harborwatch.node.gossip;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * Finds the nodes that are slow, by how long they take to store the entries of the logs that this node leads. That covers a
 * slow disk or link, and goes on when the node has no workers. A node that is short of CPU may still store promptly, so it
 * watches its own workers wait for a core. Only a node that is much slower than the others counts, so a cluster that is slow
 * throughout blames none. Thread-safe.
 */
public final class FollowerPace {
    private static final long WINDOW_MS = 500;
    private static final int WINDOWS_TO_BE_SLOW = 3;
    private static final int WINDOWS_TO_RECOVER = 18;
    private static final double SLOWER_BY_FACTOR = 3;
    private static final double SLOWER_BY_MS = 10;
    /** If the others take longer than this, they could not do better with more work. */
    private static final double PROMPT_MS = 25;
    /** Nor could this node, while a worker here is busy for more of its time than this. */
    private static final double BUSY_FRACTION = 0.5;
    /** A busy node has lulls, as when it has just closed areas. */
    private static final long BUSY_FOR_MS = 4_000;
    /** A follower that takes longer than this is slow however busy its leader is. */
    private static final double STALLING_MS = 200;
    /** A worker that waits for a core for more of its time than this is starved. */
    private static final double STARVED_FRACTION = 0.35;
    /** A resting shard commits less often than once a window. */
    private static final long FORGET_AFTER_MS = 5_000;

    /**
     * Nodes in neither list could not be judged.
     *
     * @param hasTime whether this node could run more workers
     * @param starved whether its workers are short of CPU while other nodes have time
     */
    public record Verdicts(List<Integer> slow, List<Integer> prompt, boolean hasTime, boolean starved) {}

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
    private Verdicts verdicts = new Verdicts(List.of(), List.of(), false, false);
    private final Follower self = new Follower();
    private double busiest;
    private double longestWait;
    private long starvedUntilMs = Long.MIN_VALUE;
    private long busyUntilMs = Long.MIN_VALUE;
    private long windowEndMs = Long.MIN_VALUE;

    public synchronized void onAppended(int node, double tookMs) {
        Follower follower = followers.computeIfAbsent(node, _ -> new Follower());
        follower.totalMs += tookMs;
        follower.appends++;
    }

    /** Takes the shares of its time that a worker on this node was busy, and that it waited for a core. */
    public synchronized void onWorkerLoad(double busyFraction, double waitingFraction) {
        busiest = Math.max(busiest, busyFraction);
        longestWait = Math.max(longestWait, waitingFraction);
    }

    synchronized Verdicts review(long nowMs, BooleanSupplier othersHaveTime) {
        if (nowMs < windowEndMs) {
            return verdicts;
        }
        windowEndMs = nowMs + WINDOW_MS;
        busyUntilMs = busiest >= BUSY_FRACTION ? nowMs + BUSY_FOR_MS : busyUntilMs;
        starvedUntilMs = longestWait > STARVED_FRACTION ? nowMs + BUSY_FOR_MS : starvedUntilMs;
        // A starved node's timings say little of others.
        boolean canJudge = nowMs >= starvedUntilMs;
        boolean hasTime = canJudge && nowMs >= busyUntilMs;
        judge(self, longestWait > STARVED_FRACTION && othersHaveTime.getAsBoolean());
        List<Follower> timed = followers.values().stream()
                .filter(follower -> follower.appends > 0)
                .toList();
        double[] means = timed.stream().mapToDouble(Follower::meanMs).sorted().toArray();
        double usualMs = means.length < 2 ? Double.MAX_VALUE : means[(means.length - 1) / 2];
        for (Follower follower : timed) {
            if (usualMs <= PROMPT_MS) {
                boolean lags = follower.meanMs() > Math.max(SLOWER_BY_FACTOR * usualMs, usualMs + SLOWER_BY_MS);
                judge(follower, lags && (follower.slow || hasTime || (canJudge && follower.meanMs() > STALLING_MS)));
                follower.judgedAtMs = nowMs;
            }
            follower.totalMs = 0;
            follower.appends = 0;
        }
        followers
                .values()
                .removeIf(follower -> follower.judgedAtMs == 0 || nowMs - follower.judgedAtMs > FORGET_AFTER_MS);
        busiest = 0;
        longestWait = 0;
        Set<Integer> slow = new TreeSet<>();
        Set<Integer> prompt = new TreeSet<>();
        followers.forEach((node, follower) -> (follower.slow ? slow : prompt).add(node));
        verdicts = new Verdicts(List.copyOf(slow), List.copyOf(prompt), hasTime && !self.slow, self.slow);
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
