package harborwatch.services.fakes;

import harborwatch.control.Refusal;
import harborwatch.control.registry.Registry;
import harborwatch.services.access.Confirmation;
import harborwatch.services.access.Freshness;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A node's tables and its touch with the others, as the test sets them. */
public final class FakeNode implements Registry, Freshness {
    public volatile boolean knowsTime = true;
    /** A change made here directly reaches no watcher, as when news overtakes that call. */
    public final Map<String, Map<String, String>> tables = new ConcurrentHashMap<>();

    public volatile long catchingUpForMs;
    public volatile boolean cutOff;
    /** The controller cannot be asked. */
    public volatile boolean unanswered;
    /** It has not been asked since this node started. */
    public volatile boolean unconfirmed;
    /** For so many more looks the list is in doubt, as just after a pause. */
    public final AtomicInteger doubtedLooks = new AtomicInteger();
    /** What the controller has committed, and this node learns only by asking. */
    public final Map<String, Map<String, String>> unheard = new ConcurrentHashMap<>();

    /** No change is committed before this is done. */
    public volatile CompletableFuture<Void> commit = CompletableFuture.allOf();

    public volatile Confirmation confirmation = Confirmation.BY_ALL;
    public volatile boolean hasReachedAll;

    private final List<Runnable> watchers = new CopyOnWriteArrayList<>();

    /** From now on every change and every sync fails. */
    public void loseController() {
        unanswered = true;
        commit = CompletableFuture.failedFuture(new IOException("the controller does not answer"));
    }

    public void regainController() {
        unanswered = false;
        commit = CompletableFuture.allOf();
    }

    @Override
    public Map<String, String> table(String name) {
        return tables.getOrDefault(name, Map.of());
    }

    @Override
    public CompletableFuture<Void> update(
            String table, Map<String, String> puts, Set<String> removals, List<Expected> expected) {
        return commit.thenCompose(_ -> apply(table, puts, removals, expected));
    }

    private synchronized CompletableFuture<Void> apply(
            String table, Map<String, String> puts, Set<String> removals, List<Expected> expected) {
        if (!expected.stream().allMatch(one -> Objects.equals(table(one.table()).get(one.key()), one.value()))) {
            return CompletableFuture.failedFuture(new Refusal("it changed meanwhile"));
        }
        var changed = new HashMap<>(table(table));
        changed.keySet().removeAll(removals);
        changed.putAll(puts);
        tables.put(table, changed);
        watchers.forEach(Runnable::run);
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> sync() {
        if (unanswered) {
            return CompletableFuture.failedFuture(new IOException("the controller does not answer"));
        }
        tables.putAll(unheard);
        unheard.clear();
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return sync().thenRun(() -> unconfirmed = false);
    }

    @Override
    public boolean isCurrent() {
        boolean isDoubted = doubtedLooks.getAndUpdate(looks -> Math.max(0, looks - 1)) > 0;
        return !isDoubted && !cutOff && catchingUpForMs == 0 && !unconfirmed;
    }

    @Override
    public void watch(String table, Runnable listener) {
        watchers.add(listener);
    }

    @Override
    public CompletableFuture<Confirmation> reachAll() {
        hasReachedAll = true;
        return CompletableFuture.completedFuture(confirmation);
    }

    @Override
    public boolean isCutOff() {
        return cutOff;
    }

    @Override
    public long catchingUpForMs() {
        return catchingUpForMs;
    }
}
