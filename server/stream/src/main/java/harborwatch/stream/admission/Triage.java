package harborwatch.stream.admission;

import harborwatch.model.OverloadedAreas;
import harborwatch.model.Thinning;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Decides what a worker refuses in a lasting shortage, as a pure function of what is offered and what it can do. Senders within an equal
 * share lose nothing. The others lose, in this order:
 *
 * <ol>
 *   <li>reports that are late by their sensor's standard;
 *   <li>whole scans of the fastest sensors, until each is heard as often as a usual radar;
 *   <li>young areas, whose objects would all have to be found first;
 *   <li>more scans, until a radar is heard once in ten seconds;
 *   <li>known areas, the youngest first.
 * </ol>
 *
 * <p>The fixes of a ship that is on the screen are thinned only if they come several times a second.
 *
 * <p>Nothing here adds up over time, so nothing can latch: a worker with time to spare is allowed more than it has served.
 * See journal/overload.md.
 */
public final class Triage {
    /** The delay over the whole path that a worker keeps in a lasting shortage. Less would not even out the radars' bursts. */
    private static final double TARGET_MS = 400;
    /** A delay that is off the target is made good in this long. */
    private static final double CORRECTING_MS = 2_000;

    private static final double USUAL_TURN_MS = 3_000;
    private static final double SLOWEST_TURN_MS = 11_500;
    /** Fixes are few, and name their ships. Their turns count this many times as long. */
    private static final int WORTH_OF_FIXES = 8;

    private static final int MOST_HALVINGS = 10;
    /** A scan that was skipped before, or a sender that was spared, looks this much cheaper, so that they do not take turns. */
    private static final double HABIT = 0.7;
    /** In steady rows, what finding an object costs within its first turn. In all it is about 47. */
    private static final int BIRTH_ROWS = 20;
    /** In steady rows a second, what it costs to hold an object's track. */
    private static final double UPKEEP_ROWS = 0.5;
    // Closing and opening an area costs half a minute of following it, so there is a dead band between them.
    private static final double CLOSE_OVER = 1.15;
    private static final double OPEN_UNDER = 0.9;
    /** By then a sensor's turn has been measured, and one stall has been worked off. */
    private static final long LASTING_MS = 4_000;

    private static final int MOST_AREAS_SHOWN = 500;

    /**
     * The timely reports of one source in one area, refused or not.
     *
     * @param turnMs how often the source reports an object
     */
    record Flow(int sender, int source, int area, double rowsPerSecond, double turnMs) {
        /** The area of fixes that are taken wherever they lie. */
        static final int ANYWHERE = -1;

        double objects() {
            return rowsPerSecond * turnMs / 1_000;
        }

        double priceOf(int halvings) {
            return turnMs * (1 << halvings) * (Thinning.givesFixes(source) ? WORTH_OF_FIXES : 1);
        }

        double thinnedTo(double longestTurnMs) {
            return rowsPerSecond / (1 << Math.clamp(Math.getExponent(longestTurnMs / priceOf(0)), 0, MOST_HALVINGS));
        }
    }

    /**
     * @param flushes by sender, the rows a second that are late by their sensor's standard
     * @param capacity the rows that the worker serves in a second of work
     * @param steadyCapacity the same, if it were starting no tracks
     * @param bestCapacity the most that this has lately been
     * @param sharedCapacity what the senders have equal shares of, which a flood does not lower
     * @param delayMs from a report's arrival at a socket until its update is ready for readers
     */
    record Load(
            List<Flow> flows,
            Int2DoubleMap flushes,
            double capacity,
            double steadyCapacity,
            double bestCapacity,
            double sharedCapacity,
            long delayMs,
            boolean isBacklogged,
            long shortForMs,
            Familiar familiar) {}

    /**
     * What to refuse until the next plan.
     *
     * @param thinning for the {@code limited} senders. One that has not been measured yet is neither that nor {@code spared}
     */
    public record Plan(Thinning thinning, IntSet limited, IntSet spared, OverloadedAreas areas) {
        static final Plan OPEN = new Plan(Thinning.NONE, IntSet.of(), IntSet.of(), OverloadedAreas.NONE);

        public Thinning forSender(int sender) {
            return limited.contains(sender) ? thinning : Thinning.NONE;
        }
    }

    private record Cut(int source, double price, double rowsPerSecond) {}

    private Triage() {}

    static Plan plan(Load load, Plan last) {
        Thinning before = last.thinning();
        Int2DoubleMap bySender = rowsBySender(load);
        IntSet spared = spare(bySender, workBySender(load), load.sharedCapacity(), last.spared());
        IntSet limited = new IntOpenHashSet(bySender.keySet());
        limited.removeAll(spared);
        double left = Math.max(
                0,
                load.steadyCapacity()
                        - spared.intStream().mapToDouble(bySender::get).sum());
        List<Flow> flows = load.flows().stream()
                .filter(flow -> !spared.contains(flow.sender()))
                .toList();
        Int2DoubleMap births = births(flows, load.familiar());
        IntSet closed = close(flows, births, left, load, before.closed());
        births.keySet()
                .removeIf(area -> closed.contains(area) || !load.familiar().isYoung(area));
        List<Flow> open =
                flows.stream().filter(flow -> !closed.contains(flow.area())).toList();
        // Skipping scans spares no birth in young water, but does spare the false ones that come with so many reports.
        // A worker with no queue may have much more to spare than it seems, since each step has a fixed cost.
        double allowed = left
                * (!births.isEmpty() || load.delayMs() < TARGET_MS ? 1 : load.capacity() / load.steadyCapacity())
                * Math.clamp(1 + (TARGET_MS - (double) load.delayMs()) / CORRECTING_MS, 0.45, 1.2)
                * Math.max(1, 2 - (double) load.delayMs() / (TARGET_MS / 2));
        Int2IntMap halvings = thin(open, allowed, before.halvings());
        if (load.delayMs() > 2 * TARGET_MS) {
            // Senders that wait for their answers seem to offer less than they have.
            open.forEach(
                    flow -> halvings.mergeInt(flow.source(), before.halvings().get(flow.source()), Math::max));
            halvings.values().removeIf(count -> count == 0);
        }
        var areas = new OverloadedAreas(
                shown(open.stream()
                        .filter(flow -> halvings.containsKey(flow.source()) && flow.area() != Flow.ANYWHERE)
                        .map(Flow::area)
                        .toList()),
                shown(closed));
        return new Plan(new Thinning(halvings, closed), limited, spared, areas);
    }

    /** For a worker that can save only distress. No sender is limited, so all are heard again at once when that ends. */
    static Plan closeAll(Load load) {
        IntSet closed = new IntOpenHashSet(load.familiar().areas());
        load.flows().forEach(flow -> closed.add(flow.area()));
        closed.remove(Flow.ANYWHERE);
        var thinning = new Thinning(Thinning.NONE.halvings(), closed);
        return new Plan(thinning, IntSet.of(), IntSet.of(), new OverloadedAreas(List.of(), shown(closed)));
    }

    /** For a worker that refuses nothing yet: one sender's births must not hold up the senders that need little. */
    static Plan order(Load load, Plan last) {
        Int2DoubleMap work = workBySender(load);
        return new Plan(
                Thinning.NONE,
                IntSet.of(),
                spare(work, work, load.sharedCapacity(), last.spared()),
                OverloadedAreas.NONE);
    }

    private static Int2DoubleOpenHashMap rowsBySender(Load load) {
        var rows = new Int2DoubleOpenHashMap(load.flushes());
        load.flows().forEach(flow -> rows.addTo(flow.sender(), flow.rowsPerSecond()));
        return rows;
    }

    private static Int2DoubleMap workBySender(Load load) {
        Int2DoubleOpenHashMap work = rowsBySender(load);
        load.flows().forEach(flow -> work.addTo(flow.sender(), UPKEEP_ROWS * flow.objects()));
        load.flows().stream()
                .collect(Collectors.groupingBy(Flow::sender))
                .forEach((sender, flows) -> work.addTo(
                        sender,
                        births(flows, load.familiar()).values().doubleStream().sum()));
        return work;
    }

    /** The senders within an equal share. The one that asks for most work is never spared: the delay must be somebody's. */
    private static IntSet spare(Int2DoubleMap rows, Int2DoubleMap work, double capacity, IntSet before) {
        IntSet spared = new IntOpenHashSet();
        double left = capacity;
        for (int sender : sorted(rows.keySet(), one -> work.get(one) * (before.contains(one) ? HABIT : 1))) {
            if (rows.get(sender) * (rows.size() - spared.size()) <= left && spared.size() + 1 < rows.size()) {
                spared.add(sender);
                left -= rows.get(sender);
            }
        }
        return spared;
    }

    /** By area with many of its objects still to find: the rows a second that finding them is worth. */
    private static Int2DoubleMap births(List<Flow> flows, Familiar familiar) {
        var births = new Int2DoubleOpenHashMap();
        for (Flow flow : flows) {
            double objects = flow.objects();
            double margin = familiar.isYoung(flow.area()) ? 1.2 : 4;
            if (flow.area() != Flow.ANYWHERE && objects > margin * familiar.tracksIn(flow.area()) + 1) {
                births.mergeDouble(
                        flow.area(),
                        BIRTH_ROWS * (objects - familiar.tracksIn(flow.area())) * 1_000 / USUAL_TURN_MS,
                        Math::max);
            }
        }
        return births;
    }

    /** Takes the known areas, then the other open ones and then the closed, and keeps each that fits. */
    private static IntSet close(List<Flow> flows, Int2DoubleMap births, double capacity, Load load, IntSet before) {
        Int2DoubleMap usual = sum(flows, Flow::area, flow -> flow.thinnedTo(USUAL_TURN_MS));
        Int2DoubleMap least = sum(flows, Flow::area, flow -> flow.thinnedTo(SLOWEST_TURN_MS));
        double usualOpen = usual.remove(Flow.ANYWHERE);
        double leastOpen = least.remove(Flow.ANYWHERE);
        double birthsOpen = 0;
        // A worker with little to do seems slow, since each step has a fixed cost. A short queue says more.
        boolean hasTime = load.delayMs() < TARGET_MS / 2;
        IntSet closed = new IntOpenHashSet();
        IntPredicate isYoung =
                area -> load.familiar().isYoung(area) || (before.contains(area) && births.containsKey(area));
        List<Integer> inOrder = usual.keySet()
                .intStream()
                .sorted()
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(
                                area -> !isYoung.test(area) ? 0 : before.contains((int) area) ? 2 : 1)
                        .thenComparingLong(area -> -load.familiar().standing(area))
                        .thenComparingInt(area -> -load.familiar().tracksIn(area)))
                .toList();
        for (int area : inOrder) {
            double room = capacity * (before.contains(area) ? OPEN_UNDER : CLOSE_OVER);
            boolean fits;
            if (isYoung.test(area)) {
                fits = hasTime
                        ? births.get(area) == 0 || birthsOpen <= load.bestCapacity()
                        : usualOpen + usual.get(area) <= room
                                && (births.get(area) == 0 || birthsOpen <= (room - usualOpen) / 2)
                                && !(before.contains(area) && load.isBacklogged());
            } else {
                // A bad spell passes sooner than a closed area stops costing.
                fits = hasTime
                        || leastOpen + least.get(area) <= room * load.bestCapacity() / load.steadyCapacity()
                        || load.shortForMs() < LASTING_MS;
            }
            if (fits || area == inOrder.getFirst()) {
                usualOpen += usual.get(area);
                leastOpen += least.get(area);
                birthsOpen += isYoung.test(area) ? births.get(area) : 0;
            } else {
                closed.add(area);
            }
        }
        return closed;
    }

    private static Int2IntMap thin(List<Flow> flows, double allowed, Int2IntMap before) {
        Int2DoubleMap rates = sum(flows, Flow::source, Flow::rowsPerSecond);
        double excess = rates.values().doubleStream().sum() - allowed;
        var cuts = new ArrayList<Cut>();
        for (Flow flow : flows) {
            double rate = rates.remove(flow.source());
            for (int halving = 1;
                    halving <= MOST_HALVINGS && rate > 0 && flow.priceOf(halving) <= SLOWEST_TURN_MS;
                    halving++) {
                double price = flow.priceOf(halving) * (halving <= before.get(flow.source()) ? HABIT : 1);
                cuts.add(new Cut(flow.source(), price, rate / (1 << halving)));
            }
        }
        cuts.sort(Comparator.comparingDouble(Cut::price));
        var halvings = new Int2IntOpenHashMap();
        for (int i = 0; i < cuts.size() && excess > 0; i++) {
            halvings.addTo(cuts.get(i).source(), 1);
            excess -= cuts.get(i).rowsPerSecond();
        }
        return halvings;
    }

    private static Int2DoubleMap sum(List<Flow> flows, ToIntFunction<Flow> key, ToDoubleFunction<Flow> value) {
        var sums = new Int2DoubleOpenHashMap();
        flows.forEach(flow -> sums.addTo(key.applyAsInt(flow), value.applyAsDouble(flow)));
        return sums;
    }

    private static List<Integer> sorted(IntSet keys, IntToDoubleFunction by) {
        return keys.intStream()
                .sorted()
                .boxed()
                .sorted(Comparator.comparingDouble(by::applyAsDouble))
                .toList();
    }

    private static List<Integer> shown(Collection<Integer> areas) {
        return areas.stream().distinct().sorted().limit(MOST_AREAS_SHOWN).toList();
    }
}
