package harborwatch.api.picture;

import harborwatch.control.registry.Registry;
import harborwatch.model.Emergency;
import harborwatch.model.UnplacedCall;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The calls of craft that have no track, by identity. They belong to no cell, so the controller keeps them. Cancellations
 * are kept too, since another feed may go on offering the call that one ended. They have a table of their own, so that
 * neither kind overwrites the other when two nodes take them at once. Thread-safe.
 */
public final class CallList {
    static final int MOST_OF_A_TOKEN = 200;

    /** Up to 0.8.0, it had the cancellations too. */
    private static final String CALLS = "calls";

    private static final String CANCELLATIONS = "cancellations";

    private record Entry(UnplacedCall call, String token) {
        static Entry decode(Map.Entry<String, String> stored) {
            String[] fields = stored.getValue().split(" ", 4);
            return new Entry(
                    new UnplacedCall(
                            fields[3], stored.getKey(), Emergency.valueOf(fields[0]), Long.parseLong(fields[1])),
                    fields[2]);
        }

        String encode() {
            return call.emergency().name() + " " + call.timeMs() + " " + token + " " + call.sensor();
        }
    }

    private final Registry registry;
    private final InstantSource clock;

    public CallList(Registry registry, InstantSource clock) {
        this.registry = registry;
        this.clock = clock;
    }

    /** Oldest first. */
    List<UnplacedCall> open() {
        return entries(registry.table(CALLS))
                .map(Entry::call)
                .filter(call -> !call.cancels() && !isOver(call))
                .sorted(Comparator.comparingLong(UnplacedCall::timeMs))
                .toList();
    }

    /** Whether it is too old, or the list has later word that says the opposite. */
    boolean isOver(UnplacedCall call) {
        return hasLapsed(call)
                || Stream.of(CALLS, CANCELLATIONS)
                        .flatMap(
                                table -> Stream.ofNullable(registry.table(table).get(call.identity())))
                        .map(stored -> Entry.decode(Map.entry(call.identity(), stored)).call)
                        .anyMatch(other -> other.cancels() != call.cancels() && other.timeMs() > call.timeMs());
    }

    /** Zero if no cancellation is kept. */
    long lastCancelledMs(String identity) {
        String stored = registry.table(CANCELLATIONS).get(identity);
        return stored == null
                ? 0
                : Entry.decode(Map.entry(identity, stored)).call.timeMs();
    }

    /** Whether an open call is older than this cancellation of it. */
    boolean isEndedBy(UnplacedCall cancellation) {
        String stored = registry.table(CALLS).get(cancellation.identity());
        UnplacedCall call = stored == null ? null : Entry.decode(Map.entry(cancellation.identity(), stored)).call;
        return call != null && !call.cancels() && call.timeMs() < cancellation.timeMs() && !isOver(call);
    }

    /** Lists these, and takes off the calls that a track has taken over. Gives the calls that the token had no room for. */
    CompletableFuture<Set<UnplacedCall>> update(String token, List<UnplacedCall> words, Set<String> placed) {
        Map<String, String> oldCancellations = registry.table(CANCELLATIONS);
        Map<String, String> oldCalls = registry.table(CALLS);
        Map<String, Entry> cancellations = kept(oldCancellations, call -> !hasLapsed(call));
        Map<String, Entry> calls = kept(oldCalls, call -> !isOver(call) && !placed.contains(call.identity()));
        var unlisted = new HashSet<UnplacedCall>();
        for (UnplacedCall word : words) {
            Map<String, Entry> table = word.cancels() ? cancellations : calls;
            Entry before = table.get(word.identity());
            if (before != null && before.call.timeMs() >= word.timeMs() && before.call.cancels() == word.cancels()) {
                continue;
            }
            table.put(word.identity(), new Entry(word, token));
            if (word.cancels()) {
                calls.computeIfPresent(word.identity(), (_, call) -> call.call.timeMs() < word.timeMs() ? null : call);
            }
            List<UnplacedCall> own = table.values().stream()
                    .filter(entry -> entry.token.equals(token) && entry.call.cancels() == word.cancels())
                    .map(Entry::call)
                    .toList();
            if (own.size() > MOST_OF_A_TOKEN && word.cancels()) {
                table.remove(Collections.min(own, Comparator.comparingLong(UnplacedCall::timeMs))
                        .identity());
            } else if (own.size() > MOST_OF_A_TOKEN) {
                table.compute(word.identity(), (_, _) -> before);
                unlisted.add(word);
            }
        }
        return CompletableFuture.allOf(
                        store(CANCELLATIONS, oldCancellations, cancellations), store(CALLS, oldCalls, calls))
                .thenApply(_ -> unlisted);
    }

    private CompletableFuture<Void> store(String table, Map<String, String> before, Map<String, Entry> after) {
        var puts = new HashMap<String, String>();
        after.forEach((identity, entry) -> puts.put(identity, entry.encode()));
        puts.entrySet().removeIf(before.entrySet()::contains);
        var removals = new HashSet<>(before.keySet());
        removals.removeAll(after.keySet());
        return puts.isEmpty() && removals.isEmpty()
                ? CompletableFuture.allOf()
                : registry.update(table, puts, removals);
    }

    private static Map<String, Entry> kept(Map<String, String> table, Predicate<UnplacedCall> isKept) {
        return entries(table)
                .filter(entry -> isKept.test(entry.call))
                .collect(Collectors.toMap(entry -> entry.call.identity(), entry -> entry));
    }

    private boolean hasLapsed(UnplacedCall call) {
        return clock.millis() - call.timeMs() > UnplacedCall.LIFE_MS;
    }

    private static Stream<Entry> entries(Map<String, String> table) {
        return table.entrySet().stream().map(Entry::decode);
    }
}
