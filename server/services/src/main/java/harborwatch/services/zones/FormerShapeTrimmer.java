package harborwatch.services.zones;

import com.google.common.base.Throwables;
import harborwatch.alerts.rules.Order.Zone;
import harborwatch.alerts.rules.Rulebook;
import harborwatch.control.Refusal;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Registry.Expected;
import harborwatch.control.registry.Table;
import harborwatch.control.registry.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the former shapes from stored zones, the oldest first, before they fill the room that a put needs. Thread-safe. */
public final class FormerShapeTrimmer {
    private static final Logger LOG = LoggerFactory.getLogger(FormerShapeTrimmer.class);

    /** It leaves room for any put. */
    private static final long MOST_CHARS = Registry.MAX_CHARS_OF_ORDERS - Editions.MOST_CHARS_OF_A_PUT;

    private static final long CHARS_OF_A_CHANGE = 2 << 20;

    private final Registry registry;
    private final Supplier<Rulebook> book;

    public FormerShapeTrimmer(Registry registry, Supplier<Rulebook> book) {
        this.registry = registry;
        this.book = book;
    }

    /**
     * Trimming follows each write, and may lag. So a write that is refused waits for it, and is tried once more. Only the controller
     * knew how much room there was: this node's copy may be older than that, or trimmed since.
     */
    public CompletableFuture<Void> write(
            Map<String, String> puts, Function<Map<String, String>, CompletableFuture<Void>> update) {
        return update.apply(puts)
                .exceptionallyCompose(failure -> isRefusal(failure)
                        ? registry.sync()
                                .thenCompose(_ -> trim())
                                .thenComposeAsync(
                                        _ -> update.apply(isRoomShort() ? Editions.withoutFormerShapes(puts) : puts))
                        : CompletableFuture.failedFuture(failure))
                .whenComplete((_, _) -> {
                    var _ = trim();
                });
    }

    /** It does not fail, since the next call tries again. */
    CompletableFuture<Void> trim() {
        return !isRoomShort()
                ? CompletableFuture.allOf()
                : CompletableFuture.runAsync(this::trimOldest, Thread::startVirtualThread)
                        .exceptionally(failure -> {
                            LOG.info("former-shapes-kept reason=\"{}\"", failure.getMessage());
                            return null;
                        });
    }

    private static boolean isRefusal(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof Refusal;
    }

    private boolean isRoomShort() {
        return Table.copyOf(registry.table(Tables.ORDERS)).chars() > MOST_CHARS;
    }

    private synchronized void trimOldest() {
        Rulebook indexed = book.get();
        Iterator<Zone> redrawn = registry.table(Tables.ORDERS).keySet().stream()
                .filter(Shelf.ZONES::has)
                .map(key -> indexed.zone(Shelf.ZONES.idOf(key)))
                .filter(Objects::nonNull)
                .filter(zone -> zone.history().redrawnMs() > 0)
                .sorted(Comparator.comparingLong(zone -> zone.history().redrawnMs()))
                .iterator();
        while (redrawn.hasNext() && isRoomShort()) {
            Map<String, String> table = registry.table(Tables.ORDERS);
            var puts = new HashMap<String, String>();
            // A put that comes meanwhile must not be undone.
            var unchanged = new ArrayList<Expected>();
            for (long chars = 0; redrawn.hasNext() && chars < CHARS_OF_A_CHANGE; ) {
                String key = Shelf.ZONES.keyOf(redrawn.next().id());
                String value = table.get(key);
                if (value != null) {
                    puts.put(key, Shelf.withoutFormerShapes(key, value));
                    unchanged.add(new Expected(Tables.ORDERS, key, value));
                    chars += value.length();
                }
            }
            // If one has come, the next zones make room instead.
            registry.update(Tables.ORDERS, puts, Set.of(), unchanged)
                    .exceptionallyCompose(
                            failure -> isRefusal(failure) ? registry.sync() : CompletableFuture.failedFuture(failure))
                    .join();
        }
    }
}
