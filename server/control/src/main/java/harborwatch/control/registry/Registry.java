package harborwatch.control.registry;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Small named tables of strings that the controller replicates. Every node keeps a whole copy, in memory and on its
 * disk, so reads work while the controller is down. Thread-safe, and no call blocks.
 */
public interface Registry {
    /** The most that all keys and values together may hold, in characters. */
    int MAX_CHARS = 16 << 20;

    /**
     * This node's copy of a table, empty if nothing was ever put there. It is immutable, and stays the same object
     * until the table changes. It follows a change made on another node within about a second.
     */
    Map<String, String> table(String name);

    /**
     * Removes, then puts, as one change. Completes once the change is durable and in this node's copy. Fails with
     * {@link harborwatch.control.Refusal} if it was refused, such as past {@link #MAX_CHARS}. After any other
     * failure the outcome is unknown.
     */
    CompletableFuture<Void> update(String table, Map<String, String> puts, Set<String> removals);

    /** Calls {@code listener}, which must not block, after each change to this node's copy of a table. */
    void watch(String table, Runnable listener);
}
