package harborwatch.node.gossip;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Finds out whether other programs, or a quota, keep this node from its cores. Peers cannot tell, since a scheduler still serves
 * short tasks such as an append at once. So when workers wait although the process is not using its cores, a longer task is
 * timed. That goes on after the workers have left, so that they do not return too soon.
 */
public final class Starvation {
    public static final long REVIEW_EVERY_MS = 250;

    private static final double SUSPECT_IF_WAITING = 0.2;
    private static final double BUSY_BY_ITSELF = 0.65;
    // How many times longer a task takes than this process's own work explains.
    private static final double STARVED_FROM = 2;
    private static final double PRESSED_FROM = 1.5;

    private static final int REVIEWS_TO_STARVE = 3;
    // Workers that begin on one beat wait for each other. A wait that a task has shown to be harmless stays so for a
    // while.
    private static final long HARMLESS_FOR_MS = 4_000;
    private static final double HARMLESS_GROWTH = 1.5;
    private static final long PRESSED_FOR_MS = 2_000;
    private static final long REPEAT_AFTER_MS = 1_000;
    private static final long RECOVERED_AFTER_MS = 10_000;

    /** What a node says of its cores. */
    public enum State {
        FED,
        /** It could not do better with another node's work. */
        PRESSED,
        STARVED
    }

    /**
     * What it measures with.
     *
     * @param waitedMs for how long the workers have stood still in the midst of a step, in all
     * @param usedMs the process's CPU time, divided by its cores
     * @param stretch runs a task, and gives its length over its CPU time
     */
    public record Gauges(
            LongSupplier monotonicMs, LongSupplier waitedMs, LongSupplier usedMs, DoubleSupplier stretch) {}

    private final Gauges gauges;
    private long reviewedAtMs;
    private long waitedMs;
    private long usedMs;
    private int starvedReviews;
    private long timedAtMs = Long.MIN_VALUE / 2;
    private double harmlessWaiting;
    private long harmlessUntilMs = Long.MIN_VALUE;
    private long pressedAtMs = Long.MIN_VALUE / 2;
    private State state = State.FED;

    public Starvation(Gauges gauges) {
        this.gauges = gauges;
        reviewedAtMs = gauges.monotonicMs.getAsLong();
    }

    /**
     * Can take a good part of a second, so it needs a thread of its own.
     *
     * @param isAnotherStarved it may share its cores with this node, which then does no better
     */
    public State review(boolean isAnotherStarved) {
        long nowMs = gauges.monotonicMs.getAsLong();
        long waited = gauges.waitedMs.getAsLong();
        long used = gauges.usedMs.getAsLong();
        double elapsedMs = (double) Math.max(1, nowMs - reviewedAtMs);
        double usedShare = (double) (used - usedMs) / elapsedMs;
        double waiting = (double) (waited - waitedMs) / elapsedMs;
        boolean isHarmless = nowMs < harmlessUntilMs && waiting < HARMLESS_GROWTH * harmlessWaiting;
        boolean isSuspect = waiting >= SUSPECT_IF_WAITING && usedShare < BUSY_BY_ITSELF && !isHarmless;
        reviewedAtMs = nowMs;
        waitedMs = waited;
        usedMs = used;

        boolean mayStarve = isSuspect || starvedReviews > 0 || state == State.STARVED;
        // A verdict lasts for seconds, so it need not be borne out at each review.
        boolean isDue = state == State.STARVED
                ? nowMs - timedAtMs >= REPEAT_AFTER_MS
                : mayStarve || (isAnotherStarved && nowMs - pressedAtMs >= REPEAT_AFTER_MS);
        double slowdown = isDue ? slowdown(usedShare) : 0;
        timedAtMs = isDue ? nowMs : timedAtMs;
        starvedReviews = mayStarve && slowdown >= STARVED_FROM ? starvedReviews + 1 : 0;
        pressedAtMs = slowdown >= PRESSED_FROM ? nowMs : pressedAtMs;
        if (isSuspect && nowMs - pressedAtMs >= PRESSED_FOR_MS) {
            harmlessWaiting = waiting;
            harmlessUntilMs = nowMs + HARMLESS_FOR_MS;
        }
        if (starvedReviews >= REVIEWS_TO_STARVE
                || (state == State.STARVED && nowMs - pressedAtMs < RECOVERED_AFTER_MS)) {
            state = State.STARVED;
        } else {
            state = nowMs - pressedAtMs < PRESSED_FOR_MS ? State.PRESSED : State.FED;
        }
        return state;
    }

    /** In place of a review, while the cores are known to be taken for a short time only. It forgets what it has found. */
    State excuse() {
        reviewedAtMs = gauges.monotonicMs.getAsLong();
        waitedMs = gauges.waitedMs.getAsLong();
        usedMs = gauges.usedMs.getAsLong();
        starvedReviews = 0;
        state = State.FED;
        return state;
    }

    /** The process's own threads may be busier during the task than they were before it. */
    private double slowdown(double usedShareBefore) {
        long fromMs = gauges.monotonicMs.getAsLong();
        long usedBeforeMs = gauges.usedMs.getAsLong();
        double stretch = gauges.stretch.getAsDouble();
        double usedShare = (double) (gauges.usedMs.getAsLong() - usedBeforeMs)
                / Math.max(1, gauges.monotonicMs.getAsLong() - fromMs);
        return stretch * (1 - Math.max(usedShareBefore, usedShare));
    }
}
