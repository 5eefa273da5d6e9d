package harborwatch.raft;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** What all the logs on one node share. Thread-safe. A log sees a change by its next heartbeat. */
public final class LocalNode {
    private static final long TROUBLE_COUNTS_FOR_MS = 20_000;

    final int id;
    final Patience patience = new Patience();

    private final LongSupplier monotonicMs;
    private final Set<Integer> originals = ConcurrentHashMap.newKeySet();
    private volatile Room room = Room.AMPLE;
    private volatile boolean canServe = true;
    private volatile boolean allowsJointVoters = true;
    private volatile IntPredicate inheritance = _ -> false;
    private volatile long diskGoodFromMs = Long.MIN_VALUE;

    /** Ids count from 1. */
    public LocalNode(int id, LongSupplier monotonicMs) {
        this.id = id;
        this.monotonicMs = monotonicMs;
    }

    public void setRoom(Room level) {
        room = level;
    }

    /** Whether the rest of the node could make use of leading. If not, its logs are handed to nodes that could. */
    public void setCanServe(boolean can) {
        canServe = can;
    }

    /** If not, members change one at a time, since 0.13.0 would misread {@link Voters} that are joint. */
    public void setAllowsJointVoters(boolean allows) {
        allowsJointVoters = allows;
    }

    /** The disk has stalled or failed, so for a while this node is the last choice to lead. */
    public void onDiskTrouble() {
        diskGoodFromMs = nowMs() + TROUBLE_COUNTS_FOR_MS;
    }

    /** The log is about to be founded, and none of its number came before. So it needs no drawn era, and its terms are short. */
    public void onOriginal(int group) {
        originals.add(group);
    }

    /** True once at most. */
    boolean takeOriginal(int group) {
        return originals.remove(group);
    }

    /** The logs that this node should be the first to stand for, when their leader is lost. */
    public void setInheritance(IntPredicate groups) {
        inheritance = groups;
    }

    boolean isHeirOf(int group) {
        return inheritance.test(group);
    }

    long nowMs() {
        return monotonicMs.getAsLong();
    }

    Room room() {
        return room;
    }

    boolean allowsJointVoters() {
        return allowsJointVoters;
    }

    boolean canServe() {
        return canServe;
    }

    boolean isFit(long nowMs) {
        return canServe && nowMs >= diskGoodFromMs && room.takesLoad();
    }
}
