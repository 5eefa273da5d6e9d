package harborwatch.stream.gateway;

import harborwatch.stream.gateway.Outcome.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One caller's wait for all the parts that its batch was split into. */
final class Request {
    /** The sequence is that of the commit that answered last. */
    record Result(Outcome outcome, long sequence) {}

    final CompletableFuture<Result> result = new CompletableFuture<>();
    final int sender;
    final long deadlineMs;

    private final List<Refusal> refusals = new ArrayList<>();
    private int openParts;

    Request(int sender, long deadlineMs) {
        this.sender = sender;
        this.deadlineMs = deadlineMs;
    }

    synchronized void open(int parts) {
        openParts += parts;
    }

    void close(List<Refusal> refused, long sequence) {
        synchronized (this) {
            refusals.addAll(refused);
            if (--openParts > 0) {
                return;
            }
            refusals.sort(Comparator.comparingInt(Refusal::row));
        }
        result.complete(new Result(new Outcome(refusals), sequence));
    }

    void fail(String reason) {
        result.completeExceptionally(new UnavailableException(reason));
    }
}
