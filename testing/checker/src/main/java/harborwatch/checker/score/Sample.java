package harborwatch.checker.score;

import harborwatch.model.Kind;
import harborwatch.simulator.world.Grid;
import harborwatch.simulator.world.Plane.Point;
import harborwatch.simulator.world.Truth;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Some tracks at one moment, matched one to one with the true objects. */
final class Sample {
    static final double SURFACE_GATE_M = 50;
    static final double AIR_GATE_M = 300;

    private final Truth truth;
    private final Grid grid;
    private final List<Shown> shown;
    private final @Nullable Shown[] bySlot;
    private final List<Shown> unmatched = new ArrayList<>();
    private final Set<Long> surplus = new HashSet<>();
    private final BitSet nearWideGate = new BitSet();

    record Shown(SeenTrack track, Point at) {}

    /** The grid is scratch space. */
    Sample(Truth truth, List<Shown> shown, Grid grid) {
        this.truth = truth;
        this.shown = shown;
        this.grid = grid;
        markTracksNearWideGates();
        grid.fill(truth.x(), truth.y(), truth.ids().length);
        var matching = new Matching(truth.ids().length);
        for (int index = 0; index < shown.size(); index++) {
            Point at = shown.get(index).at();
            double reachM = nearWideGate.get(index) ? AIR_GATE_M : SURFACE_GATE_M;
            forEachInGate(at, reachM, slot -> matching.offer(slot, missSquared(at, slot) / gateSquared(slot)));
            matching.endRow();
        }
        int[] slots = matching.solve();
        bySlot = new Shown[truth.ids().length];
        for (int index = 0; index < slots.length; index++) {
            Shown one = shown.get(index);
            one.track().object = slots[index] == Matching.NONE ? Truth.NOBODY : truth.ids()[slots[index]];
            if (slots[index] == Matching.NONE) {
                unmatched.add(one);
            } else {
                bySlot[slots[index]] = one;
            }
        }
    }

    @Nullable
    Shown trackOf(int slot) {
        return bySlot[slot];
    }

    int unmatchedTracks() {
        return unmatched.size();
    }

    double missSquared(Point at, int slot) {
        return truth.missSquared(at.x(), at.y(), slot);
    }

    double gateSquared(int slot) {
        return truth.kinds()[slot] == Kind.AIRCRAFT ? AIR_GATE_M * AIR_GATE_M : SURFACE_GATE_M * SURFACE_GATE_M;
    }

    /**
     * The objects shown twice: those that firmly own two live tracks, and those that have a matched track and are to
     * blame for an unmatched one, unless the tracks are only misplaced.
     */
    BitSet doubledSlots() {
        var doubled = new BitSet();
        surplus.clear();
        var firmlyOwned = new BitSet();
        int[] tracksFed = new int[bySlot.length];
        for (Shown one : shown) {
            SeenTrack.Owner owner = one.track().owner();
            if (truth.isPresent(owner.object())) {
                tracksFed[truth.slotOf(owner.object())]++;
            }
            if (owner.firm() && truth.isPresent(owner.object())) {
                int slot = truth.slotOf(owner.object());
                Shown matched = bySlot[slot];
                if (matched != null
                        && one.track().object != owner.object()
                        && matched.track().owner().equals(owner)) {
                    surplus.add(one.track().id);
                }
                (firmlyOwned.get(slot) ? doubled : firmlyOwned).set(slot);
            }
        }
        for (Shown one : unmatched) {
            int slot = blame(one);
            if (slot != Matching.NONE && bySlot[slot] != null && !isOnlyMisplaced(one, slot, tracksFed)) {
                doubled.set(slot);
                surplus.add(one.track().id);
            }
        }
        return doubled;
    }

    /**
     * True if an unmatched track is an object's only one, another's only one lies on that object, and so on to an object
     * that has none on it. There are then as many tracks as objects, as when those of a stopped shard coast.
     */
    private boolean isOnlyMisplaced(Shown stray, int blamedSlot, int[] tracksFed) {
        if (stray.track().owner().object() != truth.ids()[blamedSlot]) {
            return false;
        }
        for (Shown next = stray; next != null; ) {
            int feeder = next.track().owner().object();
            if (!truth.isPresent(feeder) || tracksFed[truth.slotOf(feeder)] > 1) {
                return false;
            }
            next = bySlot[truth.slotOf(feeder)];
        }
        return true;
    }

    /** Of the tracks behind the last {@link #doubledSlots}, those that are not on the doubled object. */
    Set<Long> surplusTracks() {
        return surplus;
    }

    /** The tracks that match an object, are fed by it or are blamed on it. */
    String describeTracksOf(int slot) {
        int object = truth.ids()[slot];
        return shown.stream()
                .filter(one -> one.track().object == object
                        || one.track().owner().object() == object
                        || (one.track().object == Truth.NOBODY && blame(one) == slot))
                .map(one -> one.track().describe(Math.sqrt(missSquared(one.at(), slot)), truth.timeMs()))
                .collect(Collectors.joining("; "));
    }

    boolean hasWildTrack(int object) {
        return shown.stream()
                .anyMatch(one -> one.track().isWild() && one.track().owner().object() == object);
    }

    /** A track whose owner has left is stale: it is spurious, but nobody's double. */
    private int blame(Shown one) {
        SeenTrack.Owner owner = one.track().owner();
        if (owner.object() != Truth.NOBODY) {
            int slot = truth.slotOf(owner.object());
            if (!truth.isPresent(owner.object())) {
                return Matching.NONE;
            }
            if (owner.firm() || bySlot[slot] != null) {
                return slot;
            }
        }
        int[] nearest = {Matching.NONE};
        forEachInGate(one.at(), AIR_GATE_M, slot -> {
            if (nearest[0] == Matching.NONE || missSquared(one.at(), slot) < missSquared(one.at(), nearest[0])) {
                nearest[0] = slot;
            }
        });
        return nearest[0];
    }

    private void forEachInGate(Point at, double reachM, IntConsumer visitor) {
        grid.forEachNear(at.x(), at.y(), reachM, slot -> {
            if (truth.ids()[slot] != Truth.NOBODY && missSquared(at, slot) < gateSquared(slot)) {
                visitor.accept(slot);
            }
        });
    }

    /** Only these tracks need the wide search. */
    private void markTracksNearWideGates() {
        float[] x = new float[shown.size()];
        float[] y = new float[shown.size()];
        for (int index = 0; index < x.length; index++) {
            x[index] = (float) shown.get(index).at().x();
            y[index] = (float) shown.get(index).at().y();
        }
        grid.fill(x, y, x.length);
        for (int slot = 0; slot < truth.ids().length; slot++) {
            if (truth.kinds()[slot] == Kind.AIRCRAFT || truth.lengthsM()[slot] > 0) {
                double reachM = Math.sqrt(gateSquared(slot)) + truth.lengthsM()[slot] / 2;
                grid.forEachNear(truth.x()[slot], truth.y()[slot], reachM, nearWideGate::set);
            }
        }
    }
}
