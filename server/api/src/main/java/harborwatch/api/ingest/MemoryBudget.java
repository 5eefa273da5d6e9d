package harborwatch.api.ingest;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Bounds the number and the memory of whole requests whose observations have not been answered. Past either limit only
 * distress is taken. Bodies that are still coming and replies that are unread do not count, since they cost no work.
 * Thread-safe.
 */
final class MemoryBudget {
    /** What one request holds. For one thread at a time. */
    final class Claim {
        private final int sender;
        private long bytes;
        private boolean isReleased;

        private Claim(int sender) {
            this.sender = sender;
        }

        /** A sender that holds little is not kept out by one that holds much. */
        boolean isOverBudget() {
            synchronized (MemoryBudget.this) {
                int senders = requestsBySender.size();
                long own = usedBySender.get(sender);
                return (requests > mostRequests && (long) requestsBySender.get(sender) * senders >= requests)
                        || (used > mostBytes && own * Math.min(senders, 8) >= used)
                        || (used > 1.5 * mostBytes && 2 * own * senders > used);
            }
        }

        boolean isFarOverBudget() {
            return used() > 2 * mostBytes;
        }

        void add(long more) {
            synchronized (MemoryBudget.this) {
                if (!isReleased) {
                    bytes += more;
                    usedBySender.addTo(sender, more);
                    used += more;
                }
            }
        }

        void release() {
            synchronized (MemoryBudget.this) {
                if (isReleased) {
                    return;
                }
                add(-bytes);
                isReleased = true;
                requests--;
                if (requestsBySender.addTo(sender, -1) == 1) {
                    requestsBySender.remove(sender);
                    usedBySender.remove(sender);
                }
            }
        }
    }

    private final long mostBytes;
    private final int mostRequests;
    private final Int2LongOpenHashMap usedBySender = new Int2LongOpenHashMap();
    private final Int2IntOpenHashMap requestsBySender = new Int2IntOpenHashMap();
    private long used;
    private int requests;

    MemoryBudget(long mostBytes, int mostRequests) {
        this.mostBytes = mostBytes;
        this.mostRequests = mostRequests;
    }

    synchronized Claim claim(int sender, long bodyBytes) {
        requests++;
        requestsBySender.addTo(sender, 1);
        var claim = new Claim(sender);
        claim.add(bodyBytes);
        return claim;
    }

    synchronized long used() {
        return used;
    }
}
