package harborwatch.stream.admission;

import harborwatch.model.TrackRows;
import harborwatch.stream.admission.Triage.Plan;
import harborwatch.stream.shard.Batch;
import java.util.function.Supplier;

/** Keeps what {@link Triage} needs to know, and its last plan. */
final class Planner {
    static final long EVERY_MS = 250;

    private static final long FAMILIAR_FOR_MS = 900;
    /** Reading so many takes a twentieth of the worker's time. */
    private static final int FAMILIAR_TRACKS_A_MS = 100;

    private static final double SHARES_MEMORY_MS = 60_000;
    private static final double SHARES_MEMORY_IF_SLOWER_MS = 1_000;

    /** What a plan is needed for. */
    enum Need {
        NOTHING,
        /** Turns are counted in rows, so they give nearly all the time to a sender whose rows start tracks. */
        ORDER,
        THINNING,
        CLOSING_ALL
    }

    /**
     * @param areSparedBehind whether even those who are served first have to wait
     * @param delayMs see {@link Triage.Load}
     */
    record Queue(boolean isBacklogged, boolean areSparedBehind, long delayMs, long shortForMs) {}

    private final Supplier<TrackRows> committedTracks;
    private final Pace pace;
    private final Demand demand;
    private Familiar familiar = Familiar.NOTHING;
    private long familiarUntilMs;
    private Plan plan = Plan.OPEN;
    private long plannedAtMs;
    private double sharedCapacity;

    Planner(Supplier<TrackRows> committedTracks, Pace pace, long nowMs) {
        this.committedTracks = committedTracks;
        this.pace = pace;
        demand = new Demand(nowMs);
        plannedAtMs = nowMs;
    }

    Plan plan() {
        return plan;
    }

    /** It is read only while a plan is needed. */
    Familiar familiar() {
        return familiar;
    }

    void onOffered(Batch batch, long nowMs) {
        demand.add(batch, plan.forSender(batch.submit.sender()), familiar, nowMs);
    }

    boolean isDue(long nowMs) {
        return nowMs - plannedAtMs >= EVERY_MS;
    }

    void replan(Need need, Queue queue, long nowMs) {
        // A flood's births and tracks lower what the worker serves, and must not shrink the others' shares.
        double memoryMs = queue.areSparedBehind ? SHARES_MEMORY_IF_SLOWER_MS : SHARES_MEMORY_MS;
        sharedCapacity = Math.max(
                1_000 * pace.steadyCapacity(),
                sharedCapacity * StrictMath.exp((double) (plannedAtMs - nowMs) / memoryMs));
        if (need == Need.NOTHING) {
            familiar = Familiar.NOTHING;
        } else if (familiar.equals(Familiar.NOTHING) || nowMs >= familiarUntilMs) {
            TrackRows tracks = committedTracks.get();
            familiar = new Familiar(tracks);
            familiarUntilMs = nowMs + Math.max(FAMILIAR_FOR_MS, tracks.size() / FAMILIAR_TRACKS_A_MS);
        }
        plan = switch (need) {
            case NOTHING -> Plan.OPEN;
            case ORDER -> Triage.order(load(queue, nowMs), plan);
            case THINNING -> Triage.plan(load(queue, nowMs), plan);
            case CLOSING_ALL -> Triage.closeAll(load(queue, nowMs));
        };
        demand.fade(nowMs);
        plannedAtMs = nowMs;
    }

    private Triage.Load load(Queue queue, long nowMs) {
        return new Triage.Load(
                demand.flows(nowMs),
                demand.flushes(nowMs),
                1_000 * pace.capacity(),
                1_000 * pace.steadyCapacity(),
                1_000 * pace.bestCapacity(),
                sharedCapacity,
                queue.delayMs,
                queue.isBacklogged,
                queue.shortForMs,
                familiar);
    }
}
