package harborwatch.api.ingest;

import com.google.common.util.concurrent.AtomicLongMap;
import harborwatch.api.http.ApiException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the number and the memory of requests whose observations have not been answered. Past either limit only distress
 * is taken, for which bodies must still be received. Thread-safe.
 */
final class MemoryBudget {
    /** For bodies on their way in, of which a flood brings a thousand at once. */
    private static final long LEAST_ROOM_BYTES =
            Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 6);

    /** What one request holds. For one thread at a time. */
    final class Claim {
        private final int sender;
        private long bytes;

        private Claim(int sender) {
            this.sender = sender;
        }

        /** A sender that holds little is not kept out by one that holds much. */
        boolean isOverBudget() {
            return requests.get() > mostRequests
                    || (used.get() > mostBytes && usedBySender.get(sender) > used.get() / 8)
                    || used.get() > 1.5 * mostBytes;
        }

        boolean isFarOverBudget() {
            return used.get() > 2 * mostBytes;
        }

        /** Refuses the request if even the room for finding distress is spent. */
        void add(long more) {
            force(more);
            if (used.get() > Math.max(3 * mostBytes, LEAST_ROOM_BYTES)) {
                throw new ApiException(429, "this node holds all the unanswered observations that it can");
            }
        }

        void force(long more) {
            bytes += more;
            var _ = usedBySender.addAndGet(sender, more);
            used.addAndGet(more);
        }

        void release() {
            used.addAndGet(-bytes);
            var _ = usedBySender.addAndGet(sender, -bytes);
            usedBySender.removeIfZero(sender);
            requests.decrementAndGet();
        }
    }

    private final long mostBytes;
    private final int mostRequests;
    private final AtomicLong used = new AtomicLong();
    private final AtomicLongMap<Integer> usedBySender = AtomicLongMap.create();
    private final AtomicInteger requests = new AtomicInteger();

    MemoryBudget(long mostBytes, int mostRequests) {
        this.mostBytes = mostBytes;
        this.mostRequests = mostRequests;
    }

    Claim claim(int sender) {
        requests.incrementAndGet();
        return new Claim(sender);
    }

    long used() {
        return used.get();
    }
}
