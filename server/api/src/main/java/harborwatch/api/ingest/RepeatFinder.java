package harborwatch.api.ingest;

import harborwatch.api.http.ApiException;
import harborwatch.model.ObservationIds;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the workers which ids are saved, for all the requests that have come since it last asked. So the more a flood brings, the
 * larger the questions, and not the more. Thread-safe.
 */
final class RepeatFinder {
    /** While so many are open, the next waits for one of them, or for the interval. */
    private static final int USUAL_OPEN_QUESTIONS = 2;

    private static final long INTERVAL_MS = 100;
    /** Up to eight million ids, or a 64th of that if their numbers are scattered. */
    private static final int MOST_WORDS = 1 << 17;

    private record Question(ObservationIds ids, CompletableFuture<ObservationIds> saved) {}

    private final Function<ObservationIds, CompletableFuture<ObservationIds>> workers;
    private final LongSupplier monotonicMs;
    private @Nullable Question next;
    private int open;
    private long askedAtMs;

    RepeatFinder(Function<ObservationIds, CompletableFuture<ObservationIds>> workers, LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
        this.workers = workers;
    }

    /** Gives those of the ids that were saved before this call, and perhaps others' too. */
    CompletableFuture<ObservationIds> find(ObservationIds ids) {
        if (ids.isEmpty()) {
            return CompletableFuture.completedFuture(ids);
        }
        Question question;
        synchronized (this) {
            question = next == null ? new Question(new ObservationIds(), new CompletableFuture<>()) : next;
            if (question.ids.words() + ids.words() > MOST_WORDS) {
                return CompletableFuture.failedFuture(noTime());
            }
            question.ids.addAll(ids);
            next = question;
        }
        askIfFree();
        return question.saved.copy();
    }

    static ApiException noTime() {
        return new ApiException(
                503, "this node has no time to tell repeats from new reports; send this again, to any node");
    }

    private void askIfFree() {
        Question question;
        synchronized (this) {
            question = next;
            if (question == null
                    || (open >= USUAL_OPEN_QUESTIONS && monotonicMs.getAsLong() - askedAtMs < INTERVAL_MS)) {
                return;
            }
            next = null;
            open++;
            askedAtMs = monotonicMs.getAsLong();
        }
        var _ = workers.apply(question.ids).whenComplete((saved, failure) -> {
            synchronized (this) {
                open--;
            }
            askIfFree();
            var _ = failure == null ? question.saved.complete(saved) : question.saved.completeExceptionally(failure);
        });
    }
}
