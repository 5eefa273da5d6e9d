package harborwatch.tracking.track;

import harborwatch.tracking.Tuning;
import harborwatch.tracking.geometry.Tiling;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Gives each track a turn in every round of reviews. A turn depends on where the track began, and not on how many
 * others there are, so traffic elsewhere changes nothing for it. Neighbours share a turn, since their reviews read the
 * same tracks and buckets, which are then still in the processor's cache.
 */
public final class Rota {
    private static final int TURNS = 40;
    private static final long TURN_MS = Tuning.REVIEW_MS / TURNS;
    private static final int REVIEWS_AT_ONCE = 32;
    private static final Tiling TILING = new Tiling(16);

    private final Timers timers;
    private final IntArrayList[] slotsByTurn = new IntArrayList[TURNS];
    private final IntArrayList turnOfSlot = new IntArrayList();
    private final IntArrayList placeOfSlot = new IntArrayList();
    private final IntArrayList due = new IntArrayList();
    /** The turn in hand, counted from the start, and the next of its slots. */
    private long turn;

    private int next;

    public Rota(Timers timers) {
        this.timers = timers;
        Arrays.setAll(slotsByTurn, _ -> new IntArrayList());
    }

    /** Call it again once a new track has a position. */
    public void enter(Track track) {
        int slot = track.slot;
        if (slot == turnOfSlot.size()) {
            turnOfSlot.add(0);
            placeOfSlot.add(0);
        } else {
            IntArrayList slots = slotsByTurn[turnOfSlot.getInt(slot)];
            int last = slots.popInt();
            if (last != slot) {
                slots.set(placeOfSlot.getInt(slot), last);
                placeOfSlot.set(last, placeOfSlot.getInt(slot));
            }
        }
        int its = Math.floorMod(HashCommon.mix(TILING.tileAt(track.latE7, track.lonE7)), TURNS);
        turnOfSlot.set(slot, its);
        placeOfSlot.set(slot, slotsByTurn[its].size());
        slotsByTurn[its].add(slot);
    }

    /** The action gets the slots that are due, in batches. Once it returns false, the rest are left for the next call. */
    public void forDue(long awakeMs, Predicate<IntArrayList> action) {
        long now = awakeMs / TURN_MS + 1;
        // Only whole rounds are dropped, so that the tracks which a busy tracker has not reached still come first.
        turn += Math.max(0, (now - turn) / TURNS - 1) * TURNS;
        long end = Math.min(now, turn + TURNS);
        for (boolean goOn = true; goOn && turn < end; goOn = due.isEmpty() || action.test(due)) {
            due.clear();
            while (turn < end && due.size() < REVIEWS_AT_ONCE) {
                findDue(slotsByTurn[(int) (turn % TURNS)]);
            }
        }
    }

    /** How many are due in the turns that have passed. */
    public int countOverdue(long awakeMs) {
        int count = 0;
        for (long late = turn; late < Math.min(awakeMs / TURN_MS + 1, turn + TURNS); late++) {
            IntArrayList slots = slotsByTurn[(int) (late % TURNS)];
            for (int i = late == turn ? next : 0; i < slots.size(); i++) {
                count += timers.isDue(slots.getInt(i)) ? 1 : 0;
            }
        }
        return count;
    }

    private void findDue(IntArrayList slots) {
        for (; next < slots.size() && due.size() < REVIEWS_AT_ONCE; next++) {
            if (timers.isDue(slots.getInt(next))) {
                due.add(slots.getInt(next));
            }
        }
        if (next >= slots.size()) {
            turn++;
            next = 0;
        }
    }
}
