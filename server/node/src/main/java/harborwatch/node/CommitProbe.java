package harborwatch.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Has the real logs commit empty records, round after round. That gets their code compiled, and shows whether the
 * nodes have the CPU to publish in time. For one thread.
 */
final class CommitProbe {
    private static final long PROMPT_MS = 300;
    private static final int PROMPT_ROUNDS_TO_PASS = 20;

    private final Supplier<CompletableFuture<?>> commitOnEachShard;
    private final LongSupplier monotonicMs;
    private CompletableFuture<Boolean> roundWasPrompt = CompletableFuture.completedFuture(false);
    private int promptRounds;

    CommitProbe(Supplier<CompletableFuture<?>> commitOnEachShard, LongSupplier monotonicMs) {
        this.commitOnEachShard = commitOnEachShard;
        this.monotonicMs = monotonicMs;
    }

    /** Starts a round, unless one is under way. */
    void keepUp() {
        if (roundWasPrompt.isDone()) {
            promptRounds = roundWasPrompt.resultNow() ? promptRounds + 1 : 0;
            long startedMs = monotonicMs.getAsLong();
            roundWasPrompt = commitOnEachShard
                    .get()
                    .handle((_, failure) -> failure == null && monotonicMs.getAsLong() - startedMs <= PROMPT_MS);
        }
    }

    void finishRound() {
        var _ = roundWasPrompt.join();
        keepUp();
    }

    boolean isPassed() {
        return promptRounds >= PROMPT_ROUNDS_TO_PASS;
    }
}
