package harborwatch.services.names;

import harborwatch.control.Refusal;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.control.registry.Tables;
import harborwatch.model.Name;
import harborwatch.model.Voyage;
import harborwatch.services.ApiException;
import harborwatch.services.access.Grant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Saves the names that are posted to this node. All that wait go in one change, so the controller never has more than one
 * from each node, however many feeds there are. This node's copy may be old, so the controller checks what a change
 * rests on. Thread-safe.
 */
public final class NameWriter {
    private static final int NAMES_AT_ONCE = 5_000;
    private static final int ATTEMPTS = 8;

    /** A disk that stands still must not stop the names for the sake of their repeats. */
    private static final long DISK_PATIENCE_S = 2;

    /** What was heard of one identity, so long ago. An ETA or a destination that is left out is kept, unlike a null. */
    public record Entry(Name name, long ageMs, boolean keepsEta, boolean keepsDestination) {
        Voyage voyageOver(Voyage earlier) {
            Voyage next = name.voyage().over(earlier);
            return new Voyage(
                    next.imo(),
                    next.draughtDm(),
                    (keepsEta ? earlier : next).eta(),
                    (keepsDestination ? earlier : next).destination());
        }
    }

    /**
     * One request.
     *
     * @param valid every token that has not been revoked
     * @param checkCaller throws once the caller's token no longer lets it in
     */
    public record Post(List<Entry> names, Grant caller, List<Grant> valid, Runnable checkCaller) {}

    private record Waiting(Post post, CompletableFuture<List<Name>> refused) {}

    private final Registry registry;
    private final InstantSource clock;
    private final BooleanSupplier isFull;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private final LongSupplier controllerTerm;
    private final Repeats repeats;
    private final NamePages pages;
    private boolean isWriting;
    private long term = -1;
    private long termSinceMs;

    NameWriter(
            Registry registry,
            Repeats repeats,
            NamePages pages,
            InstantSource clock,
            LongSupplier controllerTerm,
            BooleanSupplier isFull) {
        this.repeats = repeats;
        this.pages = pages;
        this.controllerTerm = controllerTerm;
        this.registry = registry;
        this.clock = clock;
        this.isFull = isFull;
    }

    /**
     * Completes once the names are durable, with those that were refused in whole or part: see {@link NameChange}. A
     * part that is null stays as it was.
     */
    public synchronized CompletableFuture<List<Name>> put(Post post) {
        var refused = new CompletableFuture<List<Name>>();
        waiting.add(new Waiting(post, refused));
        if (!isWriting) {
            isWriting = true;
            Thread.startVirtualThread(this::writeAll);
        }
        return refused;
    }

    private void writeAll() {
        for (List<Waiting> batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
            try {
                write(batch);
            } catch (RuntimeException e) {
                // The others would each wait as long for a controller that does not answer.
                for (Waiting one : withAllThatWait(batch)) {
                    one.refused().completeExceptionally(e);
                }
            }
        }
    }

    private synchronized List<Waiting> nextBatch() {
        var batch = new ArrayList<Waiting>();
        for (int names = 0; names < NAMES_AT_ONCE && !waiting.isEmpty(); ) {
            batch.add(waiting.remove());
            names += batch.getLast().post().names().size();
        }
        isWriting = !batch.isEmpty();
        return batch;
    }

    private synchronized List<Waiting> withAllThatWait(List<Waiting> batch) {
        var all = new ArrayList<>(batch);
        all.addAll(waiting);
        waiting.clear();
        return all;
    }

    private void write(List<Waiting> batch) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            if (attempt > 0) {
                registry.sync().join();
            }
            if (tryToWrite(batch, attempt > 0)) {
                return;
            }
        }
        throw new ApiException(503, "others keep changing these names, or the registry is full; send this again");
    }

    /** Records are lost only to a new leader of the controller, or while this node is down. */
    private synchronized long unbrokenSince(long nowMs) {
        long current = controllerTerm.getAsLong();
        if (current != term || nowMs < termSinceMs) {
            term = current;
            termSinceMs = nowMs;
        }
        return termSinceMs;
    }

    private boolean tryToWrite(List<Waiting> batch, boolean copyIsCurrent) {
        Map<String, String> table = registry.table(NameDirectory.TABLE);
        long nowMs = clock.millis();
        var change = new NameChange(table, repeats, pages, nowMs, unbrokenSince(nowMs));
        var expected = new LinkedHashSet<Expected>();
        var answers = new ArrayList<Runnable>();
        for (Waiting one : batch) {
            String hash = one.post().caller().hash();
            var token = new Expected(
                    Tables.TOKENS, hash, registry.table(Tables.TOKENS).get(hash));
            try {
                one.post().checkCaller().run();
            } catch (ApiException notLetIn) {
                answers.add(() -> one.refused().completeExceptionally(notLetIn));
                continue;
            }
            expected.add(token);
            List<Name> refused = change.add(one.post());
            answers.add(() -> one.refused().complete(refused));
        }
        if (change.restsOnUnwrittenKeys() && !copyIsCurrent) {
            return false;
        }
        repeats.exchange(change.replacedLate.keySet()).join();
        if (change.replacedLate.entrySet().stream().anyMatch(late -> late.getValue() < repeats.timeOf(late.getKey()))) {
            return false;
        }
        if (!change.puts.isEmpty()) {
            Set<String> forgotten = isFull.getAsBoolean() ? change.makeRoom() : pages.surplus();
            Stream.concat(change.puts.keySet().stream(), forgotten.stream())
                    .forEach(key -> expected.add(new Expected(NameDirectory.TABLE, key, table.get(key))));
            try {
                registry.update(NameDirectory.TABLE, change.puts, forgotten, List.copyOf(expected))
                        .join();
            } catch (CompletionException e) {
                if (e.getCause() instanceof Refusal) {
                    return false;
                }
                throw e;
            }
        }
        change.repeated.forEach(repeats::note);
        var _ = repeats.exchange(change.repeated.keySet());
        var _ = (change.repeated.isEmpty() ? CompletableFuture.allOf() : repeats.save())
                .orTimeout(DISK_PATIENCE_S, TimeUnit.SECONDS)
                .whenComplete((_, _) -> answers.forEach(Runnable::run));
        return true;
    }
}
