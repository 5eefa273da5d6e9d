package harborwatch.stream.gateway;

import harborwatch.model.alert.AlertCommand;
import harborwatch.model.alert.AlertOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a gateway hands in commands for the alerts. Thread-safe. */
public interface AlertDesk {
    /**
     * Gives an outcome for each command, in order, once all are committed. After an {@link UnavailableException} any of
     * them may have taken effect, and all may be sent again.
     */
    CompletableFuture<List<AlertOutcome>> submit(List<AlertCommand> commands);
}
