package harborwatch.control.registry;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Small named tables of strings that the controller replicates. Every node keeps a whole copy, in memory and on its
 * disk, so reads work while the controller is down. Thread-safe, and no call blocks.
 */
public interface Registry {
    /** The most that a table's keys and values may hold, in characters. */
    int MAX_CHARS = 24 << 20;

    /** The same for {@link Tables#ORDERS}. */
    int MAX_CHARS_OF_ORDERS = 64 << 20;

    /** What a key must hold when a change is decided. A null value means that it must be absent. */
    record Expected(String table, String key, @Nullable String value) {}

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
    default CompletableFuture<Void> update(String table, Map<String, String> puts, Set<String> removals) {
        return update(table, puts, removals, List.of());
    }

    /** The same, but refused unless all that is expected holds, or the change has already been made. */
    CompletableFuture<Void> update(
            String table, Map<String, String> puts, Set<String> removals, List<Expected> expected);

    /**
     * An {@link #update} that does not wait for the other nodes' copies, which takes a while if one of them is frozen. It is for
     * rows that are only read after a {@link #sync}.
     */
    default CompletableFuture<Void> append(String table, Map<String, String> rows) {
        return update(table, rows, Set.of());
    }

    /**
     * Completes once this node's copy holds all that was committed before the call. It fails within 2 s if the
     * controller has no leader that can commit.
     */
    CompletableFuture<Void> sync();

    /** Calls {@code listener}, which must not block, after each change to this node's copy of a table. */
    void watch(String table, Runnable listener);
}
