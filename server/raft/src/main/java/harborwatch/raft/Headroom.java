package harborwatch.raft;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many bytes a leader may append now, and still have them confirmed in time by a majority's links and disks.
 *
 * <p>One slow follower holds nothing back. But where the majority's own links are full, or nearly, the other followers count too.
 * Otherwise each node would fall behind in some log, and no reader would be served in time.
 */
final class Headroom {
    /** Longer than for a link, since a disk is slow at times whatever it is given. */
    private static final long COMMIT_QUEUE_MS = 800;

    /** A follower that lacks older entries is not waited for. */
    private static final long NEAR_MS = 1_500;
    /** Unless it has only slipped behind on a full link. If it were let go, that link would get more than before. */
    private static final long LONGEST_SLIP_MS = 5_000;

    // It catches up only if the links are left idle at times. All a node's logs rest together, by its clock.
    private static final long REST_EVERY_MS = 2_000;
    private static final long REST_MS = 450;

    private record Appended(long index, long atMs) {}

    private final List<Replication> followers;
    private final SendWindow uncommitted = new SendWindow(COMMIT_QUEUE_MS);
    private final Deque<Appended> recent = new ArrayDeque<>();
    private final Map<Replication, Long> nearAtMs = new HashMap<>();
    private long newestOldIndex;

    /** The log's entries before {@code firstIndex} count as old. */
    Headroom(List<Replication> followers, long firstIndex) {
        this.followers = followers;
        newestOldIndex = firstIndex - 1;
    }

    void onAppended(Entry entry, long nowMs) {
        uncommitted.onSent(entry.index(), RaftLog.size(entry), nowMs);
        recent.add(new Appended(entry.index(), nowMs));
        while (nowMs - recent.getFirst().atMs > NEAR_MS) {
            newestOldIndex = recent.removeFirst().index;
        }
        nearAtMs.entrySet()
                .removeIf(near -> nowMs - near.getValue() > LONGEST_SLIP_MS
                        || !near.getKey().window.wasBusy(nowMs));
        for (Replication follower : followers) {
            if (follower.matched() >= newestOldIndex && follower.window.wasBusy(nowMs)) {
                nearAtMs.put(follower, nowMs);
            }
        }
    }

    void onCommitted(long index, long nowMs) {
        uncommitted.onConfirmed(index, nowMs);
    }

    long bytes(int majority, long nowMs) {
        long onDisks = uncommitted.isOverdue(nowMs) ? 0 : uncommitted.freeBytes();
        return majority == 1 ? onDisks : Math.min(onDisks, onLinks(majority - 1, nowMs));
    }

    /** Whether a link is full, and no majority is reached without one that is full or nearly so. */
    boolean areLinksFull(int majority, long nowMs) {
        int roomy = 1;
        int unfilled = 1;
        boolean isAnyFull = false;
        boolean wasAnyBusy = false;
        for (Replication follower : followers) {
            wasAnyBusy |= follower.window.wasFull(nowMs) || follower.window.wasBusy(nowMs);
            if (follower.isVoter() && follower.isStreaming()) {
                boolean isFull = follower.window.wasFull(nowMs);
                isAnyFull |= isFull;
                unfilled += isFull ? 0 : 1;
                roomy += isFull || follower.window.wasBusy(nowMs) ? 0 : 1;
            }
        }
        // Followers that fall silent behind idle links are paused or cut off, which is no overload.
        return wasAnyBusy && (isAnyFull ? roomy : unfilled) < majority;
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
        if (!areLinksFull(needed + 1, nowMs)) {
            return room;
        }
        for (Replication other : bestFirst.subList(needed, bestFirst.size())) {
            if (other.matched() >= newestOldIndex || nearAtMs.containsKey(other)) {
                room = Math.min(room, other.roomBytes() + other.window.bytes() / 2);
            } else if (Math.floorMod(nowMs, REST_EVERY_MS) < REST_MS) {
                room = Math.min(room, 0);
            }
        }
        return room;
    }
}
