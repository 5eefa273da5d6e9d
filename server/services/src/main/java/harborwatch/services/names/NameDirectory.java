package harborwatch.services.names;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.collect.Comparators;
import harborwatch.control.registry.Registry;
import harborwatch.control.registry.Table;
import harborwatch.model.Hull;
import harborwatch.model.Identity;
import harborwatch.model.Name;
import harborwatch.model.Names;
import harborwatch.model.SearchText;
import harborwatch.model.SearchText.Match;
import harborwatch.model.TypedIdentity;
import harborwatch.model.Voyage;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names, callsigns, hulls and voyages by identity, replicated to every node. Each of the four is a key of its own, so that parts heard
 * by different nodes at once do not overwrite each other. Thread-safe.
 */
public final class NameDirectory implements Names {
    static final String TABLE = "names";
    static final String NAME = "n";
    static final String CALLSIGN = "c";
    static final String HULL = "h";
    static final String VOYAGE = "v";
    /** Holds an identity's {@link PastName}s. */
    static final String PAST = "p";

    /**
     * In UTF-8. A ship takes up to 150 without its voyage, so 100,000 such are left after a tenth has been forgotten. The rest
     * of the registry is for tokens and settings.
     */
    static final int MAX_BYTES = 16 << 20;

    private static final int PART_BITS = 8;

    private final Registry registry;
    private final NameWriter writer;
    private final Repeats repeats;
    private final NamePages pages = new NamePages();
    /** In parts that never change, so that a look-up takes no lock, and a change copies only its own part. */
    private volatile List<Long2ObjectOpenHashMap<Name>> byIdentity =
            new ArrayList<>(Collections.nCopies(1 << PART_BITS, new Long2ObjectOpenHashMap<>()));

    private final List<Consumer<LongList>> listeners = new ArrayList<>();
    /** By an identity's one form, the other spelling under which a release up to 0.13.0 has stored its name. */
    private final Map<String, String> oldSpellings = new HashMap<>();

    private Table loaded = Table.EMPTY;
    private long bytes;

    /** For a registry whose leader never changes. */
    public NameDirectory(Registry registry, InstantSource clock) {
        this(registry, clock, () -> 0);
    }

    public NameDirectory(Registry registry, InstantSource clock, LongSupplier controllerTerm) {
        this.registry = registry;
        repeats = new Repeats(clock);
        writer = new NameWriter(registry, repeats, pages, clock, controllerTerm, this::isFull);
        registry.watch(TABLE, this::catchUp);
        catchUp();
    }

    @Override
    public @Nullable Name find(long identity) {
        return byIdentity.get(partOf(identity)).get(identity);
    }

    /** As it was at a time. A part that was first heard later counts too. */
    @Override
    public @Nullable Name findAt(long identity, long time) {
        Name now = find(identity);
        if (now == null) {
            return null;
        }
        return new Name(
                now.identity(),
                textAt(time, NAME, now, now.name()),
                textAt(time, CALLSIGN, now, now.callsign()),
                now.hull(),
                now.voyage());
    }

    /** The times at which a name or callsign gave way to another. */
    public LongStream renamings(long identity) {
        return Stream.ofNullable(find(identity))
                .flatMap(name -> pastAfter(0, name))
                .flatMap(List::stream)
                .mapToLong(PastName::until)
                .sorted()
                .distinct();
    }

    /** Rows that overlap, oldest first. */
    private Stream<List<PastName>> pastAfter(long time, Name name) {
        Map<String, String> table = registry.table(TABLE);
        return Stream.concat(pages.after(name.identity(), time).stream(), Stream.of(PAST + name.identity()))
                .flatMap(key -> Stream.ofNullable(StoredName.decode(table.get(key))))
                .map(stored -> PastName.decode(stored.text()));
    }

    private @Nullable String textAt(long time, String part, Name name, @Nullable String now) {
        return Strings.emptyToNull(pastAfter(time, name)
                .flatMap(List::stream)
                .filter(each -> each.part().equals(part) && each.until() > time)
                .findFirst()
                .map(PastName::text)
                .orElse(now));
    }

    /** The identities whose name or callsign matches at least so well, the best first. It looks at every name. */
    public List<String> identities(SearchText text, Match worst, int limit) {
        record Hit(Match match, String identity) {}
        return byIdentity.stream()
                .flatMap(part -> part.values().stream())
                .map(name -> new Hit(text.match(name), name.identity()))
                .filter(hit -> hit.match().compareTo(worst) <= 0)
                .collect(Comparators.least(
                        limit, Comparator.comparing(Hit::match).thenComparing(Hit::identity)))
                .stream()
                .map(Hit::identity)
                .toList();
    }

    @Override
    public synchronized void watch(Consumer<LongList> listener) {
        listeners.add(listener);
    }

    public Repeats repeats() {
        return repeats;
    }

    public NameWriter writer() {
        return writer;
    }

    static String textOf(Hull hull) {
        return hull.shipType() + " " + hull.lengthM() + " " + hull.beamM();
    }

    /** Whether a key's earlier values are forgotten, since playback does not show them. */
    static boolean hasNoPast(String key) {
        return key.startsWith(HULL) || key.startsWith(VOYAGE);
    }

    static String textOf(Voyage voyage) {
        return voyage.imo() + "," + voyage.draughtDm() + "," + voyage.eta() + "," + voyage.destination();
    }

    static Voyage voyageOf(String text) {
        String[] parts = text.split(",", 4);
        return new Voyage(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), parts[2], parts[3]);
    }

    private static Hull hullOf(String text) {
        String[] parts = text.split(" ", -1);
        return new Hull(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
    }

    private synchronized boolean isFull() {
        catchUp();
        return bytes > MAX_BYTES;
    }

    private synchronized void catchUp() {
        Table table = Table.copyOf(registry.table(TABLE));
        var changed = new HashSet<String>();
        table.forEachChangeSince(loaded, key -> {
            bytes += bytesOf(key, table) - bytesOf(key, loaded);
            changed.add(key.substring(1));
            pages.onChange(key, table.containsKey(key));
        });
        loaded = table;
        for (String identity : List.copyOf(changed)) {
            String form = Identity.needsText(Identity.keyOf(identity)) ? TypedIdentity.inOneForm(identity) : identity;
            if (!form.equals(identity)
                    && Stream.of(NAME, CALLSIGN, HULL, VOYAGE).anyMatch(part -> table.containsKey(part + identity))) {
                oldSpellings.put(form, identity);
            }
            changed.add(form);
        }
        var copies = new Int2ObjectOpenHashMap<Long2ObjectOpenHashMap<Name>>();
        var renamed = new LongArrayList();
        for (String identity : changed) {
            long key = Identity.keyOf(identity);
            var part =
                    copies.computeIfAbsent(partOf(key), at -> byIdentity.get(at).clone());
            String hull = storedText(HULL, identity);
            String voyage = storedText(VOYAGE, identity);
            var name = new Name(
                    identity,
                    storedText(NAME, identity),
                    storedText(CALLSIGN, identity),
                    hull == null ? Hull.UNKNOWN : hullOf(hull),
                    voyage == null ? Voyage.UNKNOWN : voyageOf(voyage));
            if (name.saysAnything() ? !name.equals(part.put(key, name)) : part.remove(key) != null) {
                renamed.add(key);
            }
        }
        var next = new ArrayList<>(byIdentity);
        copies.forEach(next::set);
        byIdentity = next;
        if (!renamed.isEmpty()) {
            listeners.forEach(listener -> listener.accept(renamed));
        }
    }

    private @Nullable String storedText(String part, String identity) {
        String spelling =
                loaded.containsKey(part + identity) ? identity : oldSpellings.getOrDefault(identity, identity);
        StoredName stored = StoredName.decode(loaded.get(part + spelling));
        return stored == null ? null : stored.text();
    }

    private static int bytesOf(String key, Table table) {
        String value = table.get(key);
        return value == null ? 0 : Utf8.encodedLength(key) + Utf8.encodedLength(value);
    }

    /** By the high bits, since a part's own table goes by the low ones. */
    private static int partOf(long identity) {
        return (int) (HashCommon.mix(identity) >>> (Long.SIZE - PART_BITS));
    }
}
