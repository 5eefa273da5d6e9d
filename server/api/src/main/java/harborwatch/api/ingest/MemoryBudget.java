package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of all requests whose observations have not been answered. Thread-safe. */
final class MemoryBudget {
    /** What one request holds. For one thread. */
    final class Claim {
        private long bytes;

        /** Refuses the request if the budget is spent. */
        void add(long more) {
            bytes += more;
            if (used.addAndGet(more) > limit) {
                throw new ApiException(429, "this node holds all the unanswered observations that it can");
            }
        }

        void release() {
            used.addAndGet(-bytes);
            bytes = 0;
        }
    }

    private final long limit;
    private final AtomicLong used = new AtomicLong();

    MemoryBudget(long limit) {
        this.limit = limit;
    }

    Claim claim() {
        return new Claim();
    }

    long used() {
        return used.get();
    }
}
