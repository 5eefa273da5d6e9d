package harborwatch.api.picture;

import harborwatch.api.ingest.IngestEndpoints.Workers;
import harborwatch.model.Condition;
import harborwatch.model.Emergency;
import harborwatch.model.Identity;
import harborwatch.model.Observations;
import harborwatch.model.UnplacedCall;
import harborwatch.stream.gateway.Outcome;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells the {@link CallList} of the cancellations that are saved as observations, since no tracker knows of a listed call.
 * Their sender does not wait for that, as observations are saved without the controller. Thread-safe.
 */
public final class ReportedCancellations implements Workers {
    /** Of those that end no listed call, and are only kept in case one comes. The controller must not be flooded. */
    private static final int MOST_SPARE_A_SECOND = 5;

    private static final long RETRY_S = 2;

    private final Workers workers;
    private final CallList list;
    private final InstantSource clock;
    private long second;
    private int spare;

    public ReportedCancellations(Workers workers, CallList list, InstantSource clock) {
        this.workers = workers;
        this.list = list;
        this.clock = clock;
    }

    @Override
    public CompletableFuture<Outcome> submit(int sender, Observations batch, long waitedMs, boolean isResent) {
        Map<Integer, UnplacedCall> byRow = cancellationsIn(batch);
        CompletableFuture<Outcome> saving = workers.submit(sender, batch, waitedMs, isResent);
        return byRow.isEmpty()
                ? saving
                : saving.thenApply(outcome -> {
                    outcome.refusals().forEach(refusal -> byRow.remove(refusal.row()));
                    tell(
                            "sender-" + sender,
                            byRow.values().stream().filter(this::isWorthKeeping).toList());
                    return outcome;
                });
    }

    private Map<Integer, UnplacedCall> cancellationsIn(Observations batch) {
        var byRow = new HashMap<Integer, UnplacedCall>();
        for (int row = 0; row < batch.size(); row++) {
            String identity = batch.condition[row] != Condition.NONE && Condition.cancels(batch.condition[row])
                    ? Identity.text(batch.identity[row], batch.identityText[row])
                    : null;
            if (identity != null) {
                long saidMs = Math.min(batch.signalTime(row), clock.millis());
                byRow.put(row, new UnplacedCall(batch.sensor[row], identity, Emergency.NONE, saidMs));
            }
        }
        return byRow;
    }

    private synchronized boolean isWorthKeeping(UnplacedCall cancellation) {
        if (clock.millis() / 1_000 != second) {
            second = clock.millis() / 1_000;
            spare = 0;
        }
        return list.isEndedBy(cancellation) || spare++ < MOST_SPARE_A_SECOND;
    }

    /** If the controller is away, it is told again for as long as it lists a call that one of them ends. */
    private void tell(String owner, List<UnplacedCall> cancellations) {
        if (!cancellations.isEmpty()) {
            var _ = list.update(owner, cancellations, Set.of()).exceptionally(_ -> {
                CompletableFuture.delayedExecutor(RETRY_S, TimeUnit.SECONDS)
                        .execute(() -> tell(
                                owner,
                                cancellations.stream().filter(list::isEndedBy).toList()));
                return Set.of();
            });
        }
    }
}
