package harborwatch.stream.admission;

import harborwatch.model.DistressLane;
import harborwatch.model.ObservationIds;
import harborwatch.model.Observations;
import harborwatch.model.Thinning;
import harborwatch.model.TrackRows;
import harborwatch.model.Verdict;
import harborwatch.stream.admission.Triage.Plan;
import harborwatch.stream.message.Message.Submit;
import harborwatch.stream.shard.Batch;
import harborwatch.stream.shard.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The rows that wait for a worker, in a queue for each sender, served in turn. While more comes than can be published in time,
 * the worker is <em>overloaded</em>, and follows {@link Triage}'s plan. A row that is refused keeps its place, since only a
 * step can tell whether it is a repeat.
 */
public final class Intake {
    private static final double STEP_MS = 40;
    /** Each record has a fixed cost, and an overloaded worker's rows wait anyway. */
    private static final double OVERLOADED_STEP_MS = 100;

    private static final double CATCHING_UP_STEP_MS = 200;

    /** A step's upkeep looks like the cost of its rows, so it has fewer than these only if births make it very long. */
    private static final int USEFUL_STEP_ROWS = 1_000;

    private static final int FEWEST_STEP_ROWS = 64;
    /** Distress and refusals wait for a step, so the usual load gives way too before a starved worker's takes longer, besides its reviews. */
    private static final double LONGEST_STEP_MS = 350;
    /** About 3 MB of record, and within the log's limit even if every row has the longest names. */
    private static final int MOST_STEP_ROWS = 16_000;

    private static final long PLAN_EVERY_MS = 250;
    private static final long FAMILIAR_FOR_MS = 900;
    /** Reading so many takes a twentieth of the worker's time. */
    private static final int FAMILIAR_TRACKS_A_MS = 100;
    // Overload begins with this much live work in a queue that is not draining. A cold worker is cured by doing the
    // work,
    // so its pace foretells nothing, and only its real wait counts, and how fast that grows.
    private static final long BURST_MS = 1_200;
    private static final long COLD_WAIT_MS = 2_200;
    private static final double LEAST_GROWTH = 0.2;
    private static final double MOST_LIVE_IN_A_FLUSH = 0.8;
    private static final long STANDING_MS = 500;
    private static final long COLD_FOR_MS = 10_000;
    private static final long STANDING_AFTER_MS = 3_000;
    /** It also begins once the whole path has stayed this slow, with rows left behind. */
    private static final long SLOW_MS = 2_000;
    /** It ends this long after the last plan that refused anything, or the last delay as long. */
    private static final long CALM_MS = 1_000;
    /** With no question for repeats. */
    private static final long FLOOD_OVER_AFTER_MS = 500;
    // The longest delays over the whole path. A burst that ends by itself may use most of the 3 s that are promised.
    private static final long LONGEST_MS = Overdue.AFTER_MS;
    private static final long LONGEST_OVERLOADED_MS = 1_200;
    /** A row whose cell has moved, or whose track is a neighbour's, waits in the links' queues twice more. */
    private static final long LONGEST_ON_FULL_LINKS_MS = 1_700;
    /** A growing wait is judged by what it will be so much later. Stale rows give up by that, so a flush costs no live report. */
    private static final long FORESIGHT_MS = 700;
    /** A longer step, or gap between steps, was a pause of the process or the log, which says nothing of capacity. */
    private static final long LONGEST_GAP_MS = 500;

    /** Two such steps in a row are no pause: the worker is short of CPU, and so is all that follows it on its node. */
    private static final long SLOW_STEP_MS = 250;

    /** A new coast's picture is completed at most so much later for the sake of its reports. */
    private static final long LONGEST_ROWS_FIRST_MS = 7_000;

    private static final double CAPACITY_MEMORY_MS = 1_000;
    private static final double BEST_CAPACITY_MEMORY_MS = 15_000;
    private static final double SHARES_MEMORY_MS = 60_000;
    /** In steady rows, what starting a track costs in its own step. Most of its cost comes later. */
    private static final int BIRTH_ROWS = 4;

    private static final long FORGET_SENDER_AFTER_MS = 10_000;

    private static final class Queue {
        /** What is resent, and then the oldest. After a takeover they come in any order. */
        final PriorityQueue<Batch> batches =
                new PriorityQueue<>(Comparator.<Batch, Boolean>comparing(batch -> !batch.submit.isResent())
                        .thenComparingLong(batch -> batch.arrivedAtMs)
                        .thenComparingLong(batch -> batch.submit.requestId()));

        final DistressLane distress = new DistressLane();
        /** For batches of distress alone. */
        final DistressLane urgent = new DistressLane();

        long addedAtMs;
    }

    /** The one that was served longest ago comes first. */
    private final LinkedHashMap<Integer, Queue> senders = new LinkedHashMap<>();

    /** Batches with no rows, or only distress, which wait for no turn. */
    private final Deque<Batch> urgent = new ArrayDeque<>();

    private final Transit transit = new Transit();
    private final Demand demand;
    private final NewCoast newCoast;
    private final GracePeriod gracePeriod = new GracePeriod();
    private final Overdue overdue;
    private final Supplier<TrackRows> committedTracks;
    private Familiar familiar = Familiar.NOTHING;
    private Plan plan = Plan.OPEN;
    private long familiarUntilMs;
    private long plannedAtMs;
    private boolean areDisksFull;
    private boolean isOverloaded;
    private long overloadedAtMs;
    /** Whether any queue will end by itself, so that it begins no overload, and loses only the rows that are overdue. */
    private boolean isCatchingUp;
    /** As the overload began. With none, there is nothing that births could take time from, and they are not rationed. */
    private boolean hasKnownWater;

    /** The queue that overload began with is given time to drain. */
    private long firstLongestMs;

    private long refusedAtMs = Long.MIN_VALUE / 2;
    private long questionedAtMs = Long.MIN_VALUE / 2;
    private long slowMs;
    private long plannedWaitMs;
    /** By how much the longest wait has lately grown in each millisecond. */
    private double waitGrowth;

    private int batches;
    private int wantedRows;
    private int liveRows;
    private int stepRows = FEWEST_STEP_ROWS;
    /** In this step. A row that is likely to start a track counts as several. */
    private int stepWork;

    private List<Slice> stepSlices = List.of();
    private int takenRows;
    private int allowedRows = Integer.MAX_VALUE;
    private long allowedMs = Long.MAX_VALUE;
    /** A refusal would leave such a row in doubt, so an overload does not shorten its wait. */
    private long resentWaitMs;

    private long deliveryMs;
    private long plannedDeliveryMs;
    private final SlowStart freshRows = new SlowStart();
    private final BirthRation ration = new BirthRation();
    /** For how long every step has left rows behind. */
    private long backloggedMs;

    private double lastStepMs;
    /** How long the last step took, if it and the one before were slow. Else 0. */
    private long slowStepMs;

    private boolean wasAsked;
    private long steppedAtMs;
    private long warmAtMs = Long.MAX_VALUE;
    // These fade.
    private double servedRows;
    private double births;
    private double workedMs;
    private double steppedWork;
    private double steppedMs;
    private double bestCapacity;
    private double sharedCapacity;

    /** The successor of a worker that {@code wasOverloaded} starts so, and does not wait for a long queue to tell it. */
    public Intake(long nowMs, Supplier<TrackRows> committedTracks, boolean wasOverloaded, Overdue overdue) {
        this.overdue = overdue;
        this.committedTracks = committedTracks;
        demand = new Demand(nowMs);
        newCoast = new NewCoast(committedTracks.get().size() == 0);
        plannedAtMs = nowMs;
        steppedAtMs = nowMs;
        if (wasOverloaded) {
            beginOverload(0, nowMs);
            warmAtMs = nowMs;
        } else if (!newCoast.isBeingFound(nowMs)) {
            gracePeriod.begin(nowMs);
        }
    }

    public Batch add(Submit submit, ObservationIds found, long logTime, long nowMs) {
        long waitedMs = transit.waitedMs(submit, nowMs);
        var batch = new Batch(submit, found, nowMs - waitedMs, logTime - waitedMs);
        if (!batch.isExpired(nowMs)) {
            demand.add(batch, plan.forSender(submit.sender()), familiar, nowMs);
        }
        Queue queue = senders.computeIfAbsent(submit.sender(), _ -> new Queue());
        (isUrgent(submit.observations(), queue, nowMs) ? urgent : queue.batches).add(batch);
        queue.addedAtMs = nowMs;
        warmAtMs = batch.rows() > 0 ? Math.min(warmAtMs, nowMs + COLD_FOR_MS) : warmAtMs;
        newCoast.onOffered(batch.rows(), nowMs);
        count(batch, 1);
        return batch;
    }

    /** Only those who are about to refuse reports ask for repeats. */
    public void onAskedForRepeats(long nowMs) {
        questionedAtMs = nowMs;
    }

    /** Rows that are refused at once make no queue, so nothing else would tell the officers. */
    public void setDisksFull(boolean areFull) {
        areDisksFull = areFull;
    }

    public boolean isEmpty() {
        return batches == 0;
    }

    /** True if nothing is gained by waiting for more. After a very long step, its answers must not wait for another. */
    public boolean hasFullStep() {
        return lastStepMs <= LONGEST_GAP_MS && (wantedRows >= stepRows || (backloggedMs > 0 && batches > 0));
    }

    /** Whether rows have lately had to wait for several steps. */
    public boolean isBehind() {
        return backloggedMs > PLAN_EVERY_MS;
    }

    /** Many of the rows that wait are now another's, and cost nothing more. */
    public void onCellsReleased(long nowMs) {
        gracePeriod.begin(nowMs);
    }

    public boolean isOverloaded() {
        return isOverloaded;
    }

    /**
     * Finding a whole coast at once takes several times its usual work, for some seconds. Nearly half of that is reviewing and showing
     * the new tracks, which can wait, whereas a row that waits is refused.
     */
    public boolean putsRowsFirst(long nowMs) {
        // What came during one long step is no backlog yet, and must not meet another.
        boolean isBehind = backloggedMs > PLAN_EVERY_MS || (isCatchingUp && longestWaitMs(nowMs) > PLAN_EVERY_MS);
        return newCoast.isBeingFound(nowMs) && isBehind && backloggedMs < LONGEST_ROWS_FIRST_MS;
    }

    /** Whether the tracker may be getting only parts of its sensors' scans. */
    public boolean losesScans(long nowMs) {
        return isOverloaded || (newCoast.isBeingFound(nowMs) && nowMs - refusedAtMs <= CALM_MS);
    }

    /** The rows that this step may save. */
    public int takenRows() {
        return takenRows;
    }

    public Plan plan() {
        return plan;
    }

    /** From now on a step saves at most so many rows, besides distress. The others wait, and are refused when their time is up. */
    public void allow(int mostRows, boolean areLinksFull) {
        allowedRows = mostRows;
        allowedMs = areLinksFull ? LONGEST_ON_FULL_LINKS_MS : Long.MAX_VALUE;
    }

    /** A row now takes so long from its step to a screen. In an overload, that comes off every sender's wait. */
    public void expectDeliveryIn(long ms) {
        deliveryMs = ms;
    }

    public Stream<Batch> waiting() {
        return Stream.concat(urgent.stream(), senders.values().stream().flatMap(queue -> queue.batches.stream()));
    }

    /**
     * Takes the rows for the next step.
     *
     * @param hasRoom false if only distress may be admitted
     * @param aheadMs how long a step now takes to be committed and published
     */
    public List<Slice> takeStep(boolean hasRoom, long aheadMs, long nowMs) {
        long pathMs = Math.min(aheadMs, LONGEST_GAP_MS);
        if (nowMs - steppedAtMs > LONGEST_GAP_MS && longestWaitMs(nowMs) > LONGEST_GAP_MS) {
            gracePeriod.onPauseOver(nowMs);
        }
        if (nowMs - plannedAtMs >= PLAN_EVERY_MS) {
            replan(aheadMs, nowMs);
        }
        // Those who go first make the others' steps longer.
        long sparedMs = plan.spared().isEmpty() ? 0 : LONGEST_GAP_MS;
        long ownStepMs = isFloodAt(nowMs) ? Math.round(lastStepMs) : slowStepMs / 2;
        // What piled up while the worker was away is no overload, unless it stays.
        long longestMs = isOverloaded
                ? Math.max(
                        LONGEST_OVERLOADED_MS - Math.min(ownStepMs, LONGEST_GAP_MS),
                        firstLongestMs - (nowMs - overloadedAtMs) / 4)
                : backloggedMs > SLOW_MS ? LONGEST_MS - sparedMs : Long.MAX_VALUE;
        var slices = new ArrayList<Slice>();
        stepSlices = slices;
        wasAsked = true;
        stepWork = 0;
        takenRows = 0;
        freshRows.beginStep(nowMs < warmAtMs, nowMs);
        long timelyWaitMs = isOverloaded && deliveryMs > LONGEST_GAP_MS
                ? Math.max(LONGEST_OVERLOADED_MS - LONGEST_GAP_MS, LONGEST_MS - deliveryMs)
                : Long.MAX_VALUE;
        long anyWaitMs = !hasRoom
                ? -1
                : Math.min(
                        Math.min(allowedMs - pathMs, timelyWaitMs),
                        slowStepMs == 0 ? Long.MAX_VALUE : LONGEST_MS - 2 * slowStepMs);
        long longestWaitMs = Math.min(anyWaitMs, longestMs - pathMs);
        resentWaitMs = Math.min(anyWaitMs, LONGEST_MS - pathMs);
        while (!urgent.isEmpty() && stepWork < MOST_STEP_ROWS / 4) {
            Batch batch = urgent.remove();
            batch.next = batch.rows();
            slices.add(new Slice(batch, 0, batch.rows(), Verdict.SAVED));
            stepWork += batch.rows();
            takenRows += batch.rows();
            count(batch, -1);
        }
        senders.forEach((sender, queue) -> {
            if (plan.spared().contains((int) sender)) {
                serve(
                        queue,
                        MOST_STEP_ROWS / 2,
                        hasRoom ? Math.min(Math.max(LONGEST_MS, longestMs), timelyWaitMs) : -1,
                        slices,
                        nowMs);
            }
        });
        // The others fill the step up. They always get some of it, since their refusals and distress wait in line.
        int rows = Math.clamp(Math.round(LONGEST_STEP_MS * steppedWork / (steppedMs + 1)), FEWEST_STEP_ROWS, stepRows);
        int fullWork = Math.min(Math.max(rows, stepWork + rows / 4), MOST_STEP_ROWS);
        for (int before = -1; slices.size() > before && batches > urgent.size() && stepWork < fullWork; ) {
            before = slices.size();
            var turns = senders.entrySet().stream()
                    .filter(sender -> !sender.getValue().batches.isEmpty())
                    .toList();
            int share = Math.max(USEFUL_STEP_ROWS / 2, (fullWork - stepWork) / turns.size());
            for (int i = 0; i < turns.size() && stepWork < fullWork; i++) {
                senders.putLast(turns.get(i).getKey(), turns.get(i).getValue());
                serve(turns.get(i).getValue(), Math.min(stepWork + share, fullWork), longestWaitMs, slices, nowMs);
            }
        }
        slices.forEach(newCoast::onServed);
        return slices;
    }

    /** {@code tookMs} is NaN for a step whose time went on something else than its rows. */
    public void onStepDone(double tookMs, long upkeepMs, long commitMs, long tracksBorn, long nowMs) {
        int idleRows = takeIdleRows();
        if (!wasAsked || Double.isNaN(tookMs)) {
            // The worker was not ready to admit, which is a pause and no backlog.
            backloggedMs = 0;
            wasAsked = false;
            return;
        }
        wasAsked = false;
        slowStepMs = lastStepMs > SLOW_STEP_MS && tookMs > SLOW_STEP_MS ? Math.round(tookMs) : 0;
        lastStepMs = tookMs;
        long gapMs = Math.min(nowMs - steppedAtMs, LONGEST_GAP_MS);
        double fading = StrictMath.exp(-gapMs / CAPACITY_MEMORY_MS);
        ration.onStepDone(tracksBorn, tookMs, gapMs, sharedCapacity);
        servedRows = servedRows * fading + takenRows;
        steppedWork = steppedWork * fading + stepWork;
        steppedMs = steppedMs * fading + Math.clamp(tookMs - (double) upkeepMs, 0, 2.0 * LONGEST_GAP_MS);
        births = births * fading + Math.clamp(tracksBorn, 0, takenRows);
        workedMs = workedMs * fading + (backloggedMs > 0 ? gapMs : Math.min(tookMs, LONGEST_GAP_MS));
        // Upkeep that has fallen behind can fill every short step, and would leave the rows almost none of the time.
        boolean isLong = isCatchingUp && backloggedMs > 0 && plannedWaitMs > PLAN_EVERY_MS;
        // A slow log takes fewer records, so a step may be as long as half a commit.
        double wantedMs = Math.clamp(
                (double) commitMs / 2,
                isLong ? CATCHING_UP_STEP_MS : isOverloaded ? OVERLOADED_STEP_MS : STEP_MS,
                LONGEST_GAP_MS / 2.0);
        if (!freshRows.onStepDone(tookMs, tracksBorn, nowMs)
                && (stepWork >= stepRows || (stepWork > FEWEST_STEP_ROWS && tookMs > LONGEST_GAP_MS / 2.0))) {
            double rowsPerMs = Math.clamp(stepWork - idleRows, 0, stepRows)
                    / Math.max(tookMs - (isLong ? (double) upkeepMs : 0), 0.01);
            double useful = BIRTH_ROWS * tracksBorn < takenRows
                    ? USEFUL_STEP_ROWS
                    : Math.min(USEFUL_STEP_ROWS, rowsPerMs * LONGEST_GAP_MS / 2);
            double wanted =
                    Math.min(Math.max(useful, rowsPerMs * wantedMs), Math.max(stepRows * 2.0, rowsPerMs * STEP_MS / 8));
            stepRows = Math.clamp(Math.round(wanted), FEWEST_STEP_ROWS, MOST_STEP_ROWS);
        }
        backloggedMs = batches > 0 ? backloggedMs + Math.max(1, backloggedMs > 0 ? gapMs : 0) : 0;
        stepWork = 0;
        takenRows = 0;
        steppedAtMs = nowMs;
    }

    /** A step of repeats is quick, and must not make the next step of new rows long. */
    private int takeIdleRows() {
        int rows = 0;
        for (Slice slice : stepSlices) {
            rows += slice.batch().idleRows;
            slice.batch().idleRows = 0;
        }
        stepSlices = List.of();
        return rows;
    }

    private void replan(long aheadMs, long nowMs) {
        senders.values().removeIf(queue -> queue.batches.isEmpty() && nowMs - queue.addedAtMs > FORGET_SENDER_AFTER_MS);
        long waitMs = longestWaitMs(nowMs);
        // Once gateways refuse, a queue is no burst that will end by itself.
        boolean isFlood = isFloodAt(nowMs);
        if (!isFlood && isFloodAt(nowMs - CALM_MS) && demand.forgetFloods(nowMs)) {
            // What it learnt of its own pace is the flood's too.
            isOverloaded = false;
        }
        // One slow commit was a stall.
        boolean isDeliverySlow = Math.min(deliveryMs, plannedDeliveryMs) > FORESIGHT_MS;
        boolean isTooLate = isDeliverySlow && backloggedMs > PLAN_EVERY_MS && waitMs + deliveryMs > LONGEST_MS;
        plannedDeliveryMs = deliveryMs;
        long harmlessMs = isFlood || isDeliverySlow || backloggedMs > STANDING_AFTER_MS ? STANDING_MS : BURST_MS;
        // Until the queue has stood for a while, the births so far may be all that there are.
        double queuedMs = liveRows
                * (workedMs + 1)
                / (servedRows + 1 + (2 * backloggedMs > harmlessMs ? 0 : BIRTH_ROWS * births));
        // Work that came in less time than it takes is a queue that grows.
        boolean isGrowing =
                backloggedMs > PLAN_EVERY_MS && queuedMs > Math.max((double) harmlessMs, 0.9 * (double) waitMs);
        slowMs = backloggedMs == 0 || waitMs + aheadMs < SLOW_MS
                ? 0
                : slowMs + Math.min(nowMs - plannedAtMs, LONGEST_GAP_MS);
        double growth = (double) (waitMs - plannedWaitMs) / (double) (nowMs - plannedAtMs);
        waitGrowth += (Math.clamp(growth, -1, 1) - waitGrowth) / 2;
        plannedWaitMs = waitMs;
        boolean isInHand = slowStepMs == 0 && (waitGrowth < 0 || waitMs + foreseenMs() <= COLD_WAIT_MS);
        isCatchingUp = !isOverloaded
                && (newCoast.explainsQueue(waitMs, committedTracks.get().size(), nowMs)
                        || (!isFlood && !isDeliverySlow && gracePeriod.explainsQueue(isInHand, nowMs)));
        boolean isStanding = backloggedMs > STANDING_AFTER_MS && waitGrowth > LEAST_GROWTH;
        boolean isExcused = nowMs < warmAtMs && waitMs + foreseenMs() <= (isStanding ? BURST_MS : COLD_WAIT_MS);
        boolean isStarved = slowStepMs > 0 && backloggedMs > 0 && waitMs + 2 * slowStepMs > SLOW_MS;
        // A flush ends by itself too, and its rows give way once they near their limit.
        boolean isFlush = liveRows < MOST_LIVE_IN_A_FLUSH * wantedRows && waitMs + foreseenMs() <= COLD_WAIT_MS;
        boolean fallsBehind = ((isGrowing && !isFlush) || isTooLate) && !isExcused;
        boolean isShortOfTime = !isCatchingUp && (fallsBehind || isStarved || slowMs > STANDING_AFTER_MS);
        if (!isOverloaded && (isShortOfTime || areDisksFull)) {
            beginOverload(waitMs + aheadMs, nowMs);
        }
        firstLongestMs = isFlood ? 0 : firstLongestMs;
        double perSecond = 1_000 / (workedMs + 1);
        double steadyCapacity = perSecond * (servedRows + BIRTH_ROWS * births + 1);
        bestCapacity = Math.max(
                steadyCapacity,
                bestCapacity * StrictMath.exp((double) (plannedAtMs - nowMs) / BEST_CAPACITY_MEMORY_MS));
        sharedCapacity = Math.max(steadyCapacity, sharedCapacity * keptOfShares(nowMs));
        // Turns are counted in rows, so they give nearly all the time to a sender whose rows start tracks.
        boolean areTurnsUnfair = backloggedMs > 0
                && senders.size() > 1
                && (BIRTH_ROWS * births > servedRows / 2 || !plan.spared().isEmpty());
        if (isOverloaded || areTurnsUnfair) {
            if (familiar.equals(Familiar.NOTHING) || nowMs >= familiarUntilMs) {
                TrackRows tracks = committedTracks.get();
                familiar = new Familiar(tracks);
                familiarUntilMs = nowMs + Math.max(FAMILIAR_FOR_MS, tracks.size() / FAMILIAR_TRACKS_A_MS);
            }
            if (isOverloaded && overloadedAtMs >= plannedAtMs) {
                // One drone makes its area known within seconds, while the rest of a new coast is still to be found.
                hasKnownWater = familiar.hasKnownWater() && !(newCoast.isBeingFound(nowMs) && nowMs < warmAtMs);
            }
            var load = new Triage.Load(
                    demand.flows(nowMs),
                    demand.flushes(nowMs),
                    perSecond * (servedRows + 1),
                    steadyCapacity,
                    bestCapacity,
                    sharedCapacity,
                    waitMs + Math.min(aheadMs, LONGEST_GAP_MS),
                    backloggedMs > PLAN_EVERY_MS,
                    nowMs - overloadedAtMs,
                    familiar);
            plan = areDisksFull
                    ? Triage.closeAll(load)
                    : isOverloaded ? Triage.plan(load, plan) : Triage.order(load, plan);
        } else {
            plan = Plan.OPEN;
            familiar = Familiar.NOTHING;
        }
        if (isOverloaded) {
            refusedAtMs = plan.thinning().isEmpty() && waitMs + aheadMs < CALM_MS ? refusedAtMs : nowMs;
            isOverloaded = nowMs - refusedAtMs <= CALM_MS;
        }
        demand.fade(nowMs);
        plannedAtMs = nowMs;
    }

    /**
     * A flood's births and tracks lower what the worker serves, and must not shrink the others' shares. So these hold
     * through an overload, unless those who are served first fall behind too, which shows that the worker itself is slower.
     */
    private double keptOfShares(long nowMs) {
        double elapsedMs = (double) (nowMs - plannedAtMs);
        if (!isOverloaded) {
            return StrictMath.exp(-elapsedMs / SHARES_MEMORY_MS);
        }
        boolean areSparedBehind = waiting()
                .anyMatch(batch -> plan.spared().contains(batch.submit.sender())
                        && nowMs - batch.arrivedAtMs > LONGEST_OVERLOADED_MS);
        return areSparedBehind ? StrictMath.exp(-elapsedMs / CAPACITY_MEMORY_MS) : 1;
    }

    private long longestWaitMs(long nowMs) {
        return waiting().mapToLong(batch -> nowMs - batch.arrivedAtMs).max().orElse(0);
    }

    private boolean isFloodAt(long timeMs) {
        return timeMs - questionedAtMs < FLOOD_OVER_AFTER_MS;
    }

    /** How much longer the wait will soon be. */
    private long foreseenMs() {
        return Math.round(Math.max(0, waitGrowth) * FORESIGHT_MS);
    }

    private void beginOverload(long delayMs, long nowMs) {
        isOverloaded = true;
        hasKnownWater = false;
        overloadedAtMs = nowMs;
        firstLongestMs = Math.min(delayMs + LONGEST_GAP_MS, LONGEST_MS);
        refusedAtMs = nowMs;
    }

    /** Takes from a queue until the step has so much work. */
    private void serve(Queue queue, int untilWork, long longestWaitMs, List<Slice> slices, long nowMs) {
        while (!queue.batches.isEmpty() && stepWork < untilWork) {
            Batch first = queue.batches.element();
            boolean isOver = first.isExpired(nowMs) || overdue.refuses(first, wantedRows - first.wantedRows, nowMs);
            long mayWaitMs = first.submit.isResent() ? Math.max(longestWaitMs, resentWaitMs) : longestWaitMs;
            long leftMs = isOver ? -1 : mayWaitMs - (nowMs - first.arrivedAtMs);
            if (leftMs >= 0 && takenRows >= allowedRows) {
                return;
            }
            take(queue, untilWork, leftMs, slices, nowMs);
        }
    }

    /** Takes from its first batch, which may wait {@code leftMs} longer. */
    private void take(Queue queue, int untilWork, long leftMs, List<Slice> slices, long nowMs) {
        Batch batch = queue.batches.element();
        Observations rows = batch.submit.observations();
        Thinning thinning = plan.forSender(batch.submit.sender());
        // Refusing what is resent leaves it in doubt, so it would come again.
        boolean takesAll = batch.submit.isResent()
                ? leftMs >= 0
                : thinning.isEmpty()
                        && leftMs >= (isOverloaded ? FORESIGHT_MS : Math.min(2 * foreseenMs(), FORESIGHT_MS));
        boolean isRationed = isOverloaded
                && hasKnownWater
                && !batch.submit.isResent()
                && !plan.spared().contains(batch.submit.sender());
        int from = batch.next;
        Verdict run = Verdict.SAVED;
        int untilRows = leftMs >= 0 ? allowedRows : Integer.MAX_VALUE;
        for (; batch.next < batch.rows() && stepWork < untilWork && takenRows < untilRows; batch.next++) {
            boolean isWanted = takesAll || (leftMs >= 0 && isWanted(batch, batch.next, thinning));
            boolean isTaken = (isWanted && (!isRationed || fitsRation(batch, batch.next)))
                    || queue.distress.passes(rows, batch.next, nowMs);
            Verdict verdict = isTaken ? Verdict.SAVED : Verdict.OVERLOAD;
            if (verdict != run && batch.next > from) {
                slices.add(new Slice(batch, from, batch.next, run));
                from = batch.next;
            }
            run = verdict;
            stepWork += isTaken ? weightOf(batch.submit.leaves()[batch.next]) : 0;
            takenRows += isTaken ? 1 : 0;
            if (isTaken && batch.fresh.get(batch.next) && freshRows.takeLast()) {
                stepWork = Math.max(stepWork, untilWork);
            }
            // A row that came too late says nothing of the worker's load.
            refusedAtMs = isTaken || batch.isExpired(batch.arrivedAtMs) ? refusedAtMs : nowMs;
        }
        slices.add(new Slice(batch, from, batch.next, run));
        if (batch.next == batch.rows()) {
            count(queue.batches.remove(), -1);
        }
    }

    private static boolean isUrgent(Observations rows, Queue queue, long nowMs) {
        for (int row = 0; row < rows.size(); row++) {
            if (!queue.urgent.passes(rows, row, nowMs)) {
                return false;
            }
        }
        return true;
    }

    private int weightOf(long leaf) {
        int area = Thinning.areaOf(leaf);
        return isOverloaded && (plan.finding().contains(area) || familiar.tracksIn(area) == 0) ? BIRTH_ROWS : 1;
    }

    private boolean isWanted(Batch batch, int row, Thinning thinning) {
        Observations rows = batch.submit.observations();
        long leaf = batch.submit.leaves()[row];
        return !batch.stale.get(row)
                && !thinning.refuses(rows, row, leaf)
                && !thinning.closed().contains(familiar.areaOf(rows, row, leaf, thinning));
    }

    private boolean fitsRation(Batch batch, int row) {
        long leaf = batch.submit.leaves()[row];
        if (!familiar.isStranger(batch.submit.observations().identity[row], leaf)) {
            return true;
        }
        boolean fits = ration.take();
        if (fits) {
            familiar.expectTrackAt(leaf);
        }
        return fits;
    }

    private void count(Batch batch, int sign) {
        batches += sign;
        wantedRows += sign * batch.wantedRows;
        liveRows += sign * batch.liveRows;
    }
}
