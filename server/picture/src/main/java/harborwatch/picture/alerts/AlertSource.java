package harborwatch.picture.alerts;

import harborwatch.model.alert.Alert;
import harborwatch.picture.port.Subscriber;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Where a node's clients get alerts. Thread-safe, and no call blocks. */
public interface AlertSource {
    /** It leaves out the shards that do not answer, and fails if none does. Cancelling it drops the read. */
    CompletableFuture<AlertList> read(Predicate<Alert> isWanted);

    /** Gives every version that follows the cursor, which it takes over. */
    void subscribe(AlertCursor after, AlertLines lines, Subscriber subscriber);
}
