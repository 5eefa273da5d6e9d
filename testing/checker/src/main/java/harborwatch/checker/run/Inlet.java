package harborwatch.checker.run;

import harborwatch.model.Observations;
import harborwatch.model.Verdict;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A way in for observations. */
public interface Inlet {
    /**
     * Sends one sensor's rows without waiting, and gives each row's verdict, or null for an unknown outcome. It must
     * answer within about a minute.
     */
    CompletableFuture<IntFunction<@Nullable Verdict>> send(Observations rows);
}
