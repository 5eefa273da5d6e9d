package harborwatch.node.hosting;

import harborwatch.stream.cluster.ClusterTime;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Gathers the reports that a gateway forwards until just before the workers' next beat. They would only wait for it at the
 * other end, and each would have cost a write and woken two threads. Thread-safe. See journal/cost-of-a-record.md.
 */
public final class Forwarder {
    /** Time to cross a local link, and for two nodes' clocks to differ. What comes later goes at once. */
    static final long LEAD_MS = 4;

    /** More could not be sent and read within the lead. */
    static final int MOST_HELD_BYTES = 128 << 10;

    private final long tickMs;
    private final ClusterTime time;
    private final ObjLongConsumer<Runnable> timer;

    private final List<Runnable> held = new ArrayList<>();
    private final Int2LongMap sentAtMsByShard = new Int2LongOpenHashMap();
    private int heldBytes;
    private boolean isTimerSet;

    /** The {@code timer} runs a task after so many milliseconds, and writes all that it sends together. */
    public Forwarder(long tickMs, ClusterTime time, ObjLongConsumer<Runnable> timer) {
        this.tickMs = tickMs;
        this.time = time;
        this.timer = timer;
    }

    /** Runs {@code send} now or before the next beat, in the order of these calls. */
    synchronized void forward(int shard, int bytes, Runnable send) {
        long nowMs = time.nowMs();
        // A worker that has had nothing for a while does not wait for the beat.
        boolean isOnTheBeat = Math.abs(nowMs - sentAtMsByShard.put(shard, nowMs)) < 2 * tickMs;
        held.add(send);
        heldBytes += bytes;
        if (!isOnTheBeat || msToBeat(nowMs) <= LEAD_MS || heldBytes > MOST_HELD_BYTES) {
            release();
        } else if (!isTimerSet) {
            isTimerSet = true;
            timer.accept(this::onTimer, msToBeat(nowMs) - LEAD_MS);
        }
    }

    /** While reports keep coming it sets itself again, so that no other thread need wake it. */
    private synchronized void onTimer() {
        isTimerSet = !held.isEmpty();
        release();
        if (isTimerSet) {
            long toBeatMs = msToBeat(time.nowMs());
            timer.accept(this::onTimer, toBeatMs > LEAD_MS ? toBeatMs - LEAD_MS : toBeatMs + tickMs - LEAD_MS);
        }
    }

    private void release() {
        held.forEach(Runnable::run);
        held.clear();
        heldBytes = 0;
    }

    private long msToBeat(long nowMs) {
        return tickMs - Math.floorMod(nowMs, tickMs);
    }
}
