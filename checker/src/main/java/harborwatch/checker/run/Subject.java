package harborwatch.checker.run;

import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A system on trial, as its clients meet it. */
public interface Subject extends AutoCloseable {
    /** Connects the clients that read, which tell the clerk what they get. Returns when they would miss nothing. */
    void watch(Clerk clerk) throws IOException;

    /**
     * Sends one sensor's rows without waiting, and gives each row's verdict, or null for an unknown outcome. It must
     * answer within about a minute.
     */
    CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows);

    /** Called when all has been sent and seen, while the readers still run. */
    default void leave() {}

    @Override
    void close();
}
