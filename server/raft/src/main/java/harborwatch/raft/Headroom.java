package harborwatch.raft;

import java.util.Comparator;
import java.util.List;

/**
 * How many bytes a leader may append now, and still have them confirmed in time by a majority's links and disks.
 *
 * <p>One slow follower holds nothing back. But where the majority's own links are full, the followers on links much like them
 * count too. Otherwise each node would fall behind in some log, and no reader would be served in time.
 */
final class Headroom {
    /** Longer than for a link, since a disk is slow at times whatever it is given. */
    private static final long COMMIT_QUEUE_MS = 800;

    private static final double ALIKE_FROM_SHARE = 0.6;
    /** A follower that lacks more than so many of its windows is not waited for. */
    private static final int NEAR_WINDOWS = 4;

    // It catches up only if the links are left idle at times. All a node's logs rest together, by its clock.
    private static final long REST_EVERY_MS = 2_000;
    private static final long REST_MS = 450;

    private final List<Replication> followers;
    private final SendWindow uncommitted = new SendWindow(COMMIT_QUEUE_MS);

    Headroom(List<Replication> followers) {
        this.followers = followers;
    }

    void onAppended(Entry entry, long nowMs) {
        uncommitted.onSent(entry.index(), RaftLog.size(entry), nowMs);
    }

    void onCommitted(long index, long nowMs) {
        uncommitted.onConfirmed(index, nowMs);
    }

    long bytes(int majority, long nowMs) {
        long onDisks = uncommitted.isOverdue(nowMs) ? 0 : uncommitted.freeBytes();
        return majority == 1 ? onDisks : Math.min(onDisks, onLinks(majority - 1, nowMs));
    }

    private long onLinks(int needed, long nowMs) {
        List<Replication> bestFirst = followers.stream()
                .filter(follower -> follower.isVoter() && follower.isStreaming())
                .sorted(Comparator.comparingLong(Replication::roomBytes).reversed())
                .toList();
        if (bestFirst.size() < needed) {
            return 0;
        }
        Replication last = bestFirst.get(needed - 1);
        // With two records under way, the link does not idle while the next is made.
        long room = Math.min(last.roomBytes(), last.window.bytes() / 2);
        for (Replication other : bestFirst.subList(needed, bestFirst.size())) {
            if (last.window.wasFull(nowMs) && other.window.bytes() >= ALIKE_FROM_SHARE * (double) last.window.bytes()) {
                room = Math.min(room, leftBy(other, nowMs));
            }
        }
        return room;
    }

    private static long leftBy(Replication follower, long nowMs) {
        long window = follower.window.bytes();
        if (follower.unsentBytes() <= NEAR_WINDOWS * window) {
            return follower.window.freeBytes() - follower.unsentBytes() + window;
        }
        return Math.floorMod(nowMs, REST_EVERY_MS) < REST_MS ? 0 : Long.MAX_VALUE;
    }
}
