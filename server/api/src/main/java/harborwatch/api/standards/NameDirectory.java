package harborwatch.api.standards;

import harborwatch.api.access.Grant;
import harborwatch.control.registry.Registry;
import harborwatch.model.Hull;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Names;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Names, callsigns and hulls by identity, replicated to every node. Each of the three is a key of its own, so that parts heard
 * by different nodes at once do not overwrite each other. Thread-safe.
 */
public final class NameDirectory implements Names {
    /** Room for about 100,000 objects. The rest of the registry is left for tokens and settings. */
    static final int MAX_CHARS = Registry.MAX_CHARS / 2;

    static final String CALLSIGN = "c";

    private static final String NAME = "n";
    private static final String HULL = "h";
    private static final String TABLE = "names";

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

    /** The identities whose name or callsign matches at least so well, the best first. It looks at every name. */
    public List<String> identities(SearchText text, Match worst, int limit) {
        return byIdentity.values().stream()
                .filter(name -> text.match(name).compareTo(worst) <= 0)
                .sorted(Comparator.<Name, Match>comparing(text::match).thenComparing(Name::identity))
                .limit(limit)
                .map(Name::identity)
                .toList();
    }

    /**
     * Completes once the names are durable, with those that were refused in whole or part: see {@link NameChange}. A
     * part that is null stays as it was.
     */
    CompletableFuture<List<Name>> put(List<Name> names, Grant caller, List<Grant> valid) {
        var change = new NameChange(registry.table(TABLE), caller, valid, clock.millis());
        List<Name> refused = new ArrayList<>();
        for (Name name : names) {
            boolean named = change.set(NAME + name.identity(), name.name());
            boolean called = change.set(CALLSIGN + name.identity(), name.callsign());
            Hull hull = name.hull();
            boolean described = !hull.isKnown()
                    || change.set(HULL + name.identity(), hull.shipType() + " " + hull.lengthM() + " " + hull.beamM());
            if (!named || !called || !described) {
                refused.add(name);
            }
        }
        if (change.puts.isEmpty()) {
            return CompletableFuture.completedFuture(refused);
        }
        return registry.update(TABLE, change.puts, chars > MAX_CHARS ? change.keysToForget() : Set.of())
                .thenApply(_ -> refused);
    }

    private static Hull hullOf(String text) {
        String[] parts = text.split(" ", -1);
        return new Hull(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
    }

    private synchronized void reload() {
        Map<String, String> table = registry.table(TABLE);
        var names = new Long2ObjectOpenHashMap<Name>(table.size());
        long total = 0;
        for (Map.Entry<String, String> entry : table.entrySet()) {
            total += entry.getKey().length() + entry.getValue().length();
            StoredName stored = StoredName.decode(entry.getValue());
            if (stored != null) {
                String identity = entry.getKey().substring(1);
                String text = stored.text();
                Name part = switch (entry.getKey().substring(0, 1)) {
                    case NAME -> new Name(identity, text, null);
                    case HULL -> new Name(identity, null, null, hullOf(text));
                    default -> new Name(identity, null, text);
                };
                long key = Identity.keyOf(identity);
                names.put(key, part.over(names.get(key)));
            }
        }
        byIdentity = names;
        chars = total;
    }
}
