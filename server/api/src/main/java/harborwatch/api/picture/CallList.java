package harborwatch.api.picture;

import harborwatch.api.http.ApiException;
import harborwatch.control.registry.Registry;
import harborwatch.model.Emergency;
import harborwatch.model.UnplacedCall;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The calls of craft that have no track, by identity. They belong to no cell, so the controller keeps them. A cancellation
 * is kept too, since another feed may go on offering the call that it ended. Thread-safe.
 */
public final class CallList {
    private static final String TABLE = "calls";
    private static final int MOST_OF_A_TOKEN = 200;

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
        return entries()
                .map(Entry::call)
                .filter(call -> !call.cancels() && !hasLapsed(call))
                .sorted(Comparator.comparingLong(UnplacedCall::timeMs))
                .toList();
    }

    /** Whether it is too old, or the list has later word that says the opposite. */
    boolean isOver(UnplacedCall call) {
        return hasLapsed(call)
                || entries()
                        .map(Entry::call)
                        .anyMatch(other -> other.identity().equals(call.identity())
                                && other.cancels() != call.cancels()
                                && other.timeMs() > call.timeMs());
    }

    /** Lists these, and takes off those that a track has taken over. */
    CompletableFuture<Void> update(String token, List<UnplacedCall> calls, Set<String> placed) {
        Map<String, Entry> current = entries()
                .filter(entry -> !hasLapsed(entry.call) && !placed.contains(entry.call.identity()))
                .collect(Collectors.toMap(entry -> entry.call.identity(), entry -> entry));
        var puts = new HashMap<String, String>();
        for (UnplacedCall call : calls) {
            Entry before = current.get(call.identity());
            if (before == null || before.call.timeMs() < call.timeMs() || before.call.cancels() != call.cancels()) {
                var entry = new Entry(call, token);
                current.put(call.identity(), entry);
                puts.put(call.identity(), entry.encode());
            }
        }
        if (current.values().stream().filter(entry -> entry.token.equals(token)).count() > MOST_OF_A_TOKEN) {
            throw new ApiException(429, "a token may have " + MOST_OF_A_TOKEN + " calls without a position at once");
        }
        Set<String> removals = registry.table(TABLE).keySet().stream()
                .filter(identity -> !current.containsKey(identity))
                .collect(Collectors.toSet());
        return puts.isEmpty() && removals.isEmpty()
                ? CompletableFuture.allOf()
                : registry.update(TABLE, puts, removals);
    }

    private boolean hasLapsed(UnplacedCall call) {
        return clock.millis() - call.timeMs() > UnplacedCall.LIFE_MS;
    }

    private Stream<Entry> entries() {
        return registry.table(TABLE).entrySet().stream().map(Entry::decode);
    }
}
