package harborwatch.api.standards;

import harborwatch.control.registry.Registry;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Names;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Names and callsigns by identity, replicated to every node. Each of the two is a key of its own, so that parts heard
 * by different nodes at once do not overwrite each other. Thread-safe.
 */
public final class NameDirectory implements Names {
    /** Room for about 100,000 objects. The rest of the registry is left for tokens and settings. */
    static final int MAX_CHARS = Registry.MAX_CHARS / 2;

    private static final String TABLE = "names";
    private static final String NAME = "n";
    private static final String CALLSIGN = "c";
    // A value is the format version, five digits for the day when it was last heard, and the text.
    private static final String VERSION = "1";
    private static final int TEXT_START = 6;

    private final Registry registry;
    private final InstantSource clock;
    private volatile Long2ObjectMap<Name> byIdentity = new Long2ObjectOpenHashMap<>();
    private volatile long chars;

    public NameDirectory(Registry registry, InstantSource clock) {
        this.registry = registry;
        this.clock = clock;
        registry.watch(TABLE, this::reload);
        reload();
    }

    @Override
    public @Nullable Name find(long identity) {
        return byIdentity.get(identity);
    }

    /** Completes once the names are durable. A part that is null stays as it was. */
    CompletableFuture<Void> put(List<Name> names) {
        Map<String, String> table = registry.table(TABLE);
        String stamp = String.format(
                Locale.ROOT,
                "%s%05d",
                VERSION,
                Duration.ofMillis(clock.millis()).toDays());
        Map<String, String> puts = new HashMap<>();
        for (Name name : names) {
            if (name.name() != null) {
                puts.put(NAME + name.identity(), stamp + name.name());
            }
            if (name.callsign() != null) {
                puts.put(CALLSIGN + name.identity(), stamp + name.callsign());
            }
        }
        puts.entrySet().removeIf(entry -> entry.getValue().equals(table.get(entry.getKey())));
        if (puts.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return registry.update(TABLE, puts, chars > MAX_CHARS ? longestUnheard(table) : Set.of());
    }

    /** A tenth of the table, so that the sort is seldom needed. */
    private static Set<String> longestUnheard(Map<String, String> table) {
        Set<String> keys = new HashSet<>();
        table.entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getValue().substring(0, TEXT_START)))
                .limit(table.size() / 10)
                .forEach(entry -> keys.add(entry.getKey()));
        return keys;
    }

    private synchronized void reload() {
        Map<String, String> table = registry.table(TABLE);
        var names = new Long2ObjectOpenHashMap<Name>(table.size());
        long total = 0;
        for (Map.Entry<String, String> entry : table.entrySet()) {
            total += entry.getKey().length() + entry.getValue().length();
            if (entry.getValue().startsWith(VERSION)) {
                String identity = entry.getKey().substring(1);
                String text = entry.getValue().substring(TEXT_START);
                Name part = entry.getKey().startsWith(NAME)
                        ? new Name(identity, text, null)
                        : new Name(identity, null, text);
                long key = Identity.keyOf(identity);
                names.put(key, part.over(names.get(key)));
            }
        }
        byIdentity = names;
        chars = total;
    }
}
