package harborwatch.raft;

import java.util.function.LongSupplier;

/** What all the logs on one node share. Thread-safe. A log sees a change by its next heartbeat. */
public final class LocalNode {
    private static final long TROUBLE_COUNTS_FOR_MS = 20_000;

    final int id;
    final Patience patience = new Patience();
    final Succession succession = new Succession();

    private final LongSupplier monotonicMs;
    private final LongSupplier epochMs;
    private volatile Room room = Room.AMPLE;
    private volatile boolean canServe = true;
    private volatile long diskGoodFromMs = Long.MIN_VALUE;

    /** Ids start at 1. */
    public LocalNode(int id, LongSupplier monotonicMs, LongSupplier epochMs) {
        this.id = id;
        this.monotonicMs = monotonicMs;
        this.epochMs = epochMs;
    }

    public void setRoom(Room level) {
        room = level;
    }

    /** Whether the rest of the node could make use of leading. If not, its logs are handed to nodes that could. */
    public void setCanServe(boolean can) {
        canServe = can;
    }

    /** The disk has stalled or failed, so for a while this node is the last choice to lead. */
    public void onDiskTrouble() {
        diskGoodFromMs = nowMs() + TROUBLE_COUNTS_FOR_MS;
    }

    /** This node no longer holds the log. */
    public void forget(int group) {
        succession.forget(group);
    }

    long nowMs() {
        return monotonicMs.getAsLong();
    }

    long epochMs() {
        return epochMs.getAsLong();
    }

    Room room() {
        return room;
    }

    boolean canServe() {
        return canServe;
    }

    boolean isFit(long nowMs) {
        return canServe && nowMs >= diskGoodFromMs && room.takesLoad();
    }
}
