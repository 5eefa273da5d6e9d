package harborwatch.checker.run;

import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A system on trial, as its clients meet it. */
public interface Subject extends Inlet, AutoCloseable {
    /** Connects the clients that read, which tell the clerk what they get. Returns when they would miss nothing. */
    void watch(Clerk clerk) throws IOException;

    /** Called when all has been sent and seen, while the readers still run. */
    default void leave() {}

    @Override
    void close();
}
