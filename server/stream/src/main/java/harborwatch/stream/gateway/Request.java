package harborwatch.stream.gateway;

import harborwatch.model.ObservationIds;
import harborwatch.model.Thinning;
import harborwatch.stream.gateway.Outcome.Refusal;
import harborwatch.stream.message.Message.Answered;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;

/** One caller's wait for all the parts that its batch was split into. */
final class Request {
    record Result(Outcome outcome, Answered lastAnswer) {}

    final CompletableFuture<Result> result = new CompletableFuture<>();
    final int sender;
    final boolean isResent;
    /** The caller's, by the cluster's clock. */
    final long deadline;

    final int atSenderMs;
    final long arrivedAtMs;
    final long givenUpAtMs;
    final ObservationIds sought;

    /** Whether the outcome of any attempt has been unknown. */
    volatile boolean wasInDoubt;

    /** See {@link Router#submit}. */
    DoubleConsumer onStranded = _ -> {};

    int rows;

    private final List<Refusal> refusals = new ArrayList<>();
    private final Map<Integer, Thinning> thinning = new HashMap<>(0);
    private int openParts;

    Request(
            int sender,
            boolean isResent,
            long deadline,
            int atSenderMs,
            long arrivedAtMs,
            long givenUpAtMs,
            ObservationIds sought) {
        this.isResent = isResent;
        this.sought = sought;
        this.atSenderMs = atSenderMs;
        this.arrivedAtMs = arrivedAtMs;
        this.sender = sender;
        this.deadline = deadline;
        this.givenUpAtMs = givenUpAtMs;
    }

    synchronized void open(int parts) {
        openParts += parts;
    }

    void close(int shard, List<Refusal> refused, Answered answer) {
        synchronized (this) {
            refusals.addAll(refused);
            if (!answer.thinning().isEmpty()) {
                thinning.put(shard, answer.thinning());
            }
            if (--openParts > 0) {
                return;
            }
            refusals.sort(Comparator.comparingInt(Refusal::row));
        }
        result.complete(new Result(new Outcome(refusals, thinning), answer));
    }

    /** These of its parts wait for shards that are out. */
    void noteStranded(List<Part> parts) {
        int unserved = parts.stream().mapToInt(part -> part.leaves().length).sum();
        synchronized (this) {
            if (parts.size() < openParts || rows == 0) {
                return;
            }
            unserved += refusals.size();
        }
        onStranded.accept(1 - (double) unserved / rows);
    }

    void fail(String reason) {
        result.completeExceptionally(new UnavailableException(reason));
    }
}
