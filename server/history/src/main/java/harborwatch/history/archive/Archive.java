package harborwatch.history.archive;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import harborwatch.history.gaps.Period;
import harborwatch.model.Bbox;
import harborwatch.model.ByteReader;
import harborwatch.model.Squares;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the objects of an archive: each shard's {@link Manifest} refers to its days, those to their packs, and those to
 * their blocks. Thread-safe. Its methods block, and throw {@link ArchiveException}.
 */
public final class Archive {
    /** A store answers in tens of milliseconds, however many ask. */
    public static final int REQUESTS_AT_ONCE = 16;

    private static final long CACHED_BYTES = 96 << 20;
    private static final int OBJECTS_OVER_BYTES = 5;
    private static final int ATTEMPTS = 3;
    private static final Pattern MANIFEST = Pattern.compile(Manifest.FOLDER + "(\\d{1,6})/(\\d{1,18})");

    /** A block of a pack that begins at a time. */
    public record Found(long packFrom, Pack.Block block) {}

    private record Cached(Object value, int weight) {}

    private record Listing(List<PackEntry> packs) {}

    final ObjectStore store;
    final Supplier<String> founding;
    private final IntSupplier shardsBegun;

    private final Map<Integer, Manifest> lastSeen = new ConcurrentHashMap<>();
    private final Cache<Piece, Cached> cache = CacheBuilder.newBuilder()
            .maximumWeight(CACHED_BYTES)
            .<Piece, Cached>weigher((_, cached) -> cached.weight)
            .expireAfterAccess(Duration.ofMinutes(5))
            .build();

    /** With no cluster to say what it should have. */
    public Archive(ObjectStore store) {
        this(store, () -> 0, () -> "");
    }

    /**
     * @param shardsBegun how many shards, from the first on, the cluster knows to have had a manifest there
     * @param founding the id that was drawn as the cluster was founded
     */
    public Archive(ObjectStore store, IntSupplier shardsBegun, Supplier<String> founding) {
        this.founding = founding;
        this.shardsBegun = shardsBegun;
        this.store = store;
    }

    /** Does some work for many items at once, lazily, and gives the results in order. */
    public static <T, R> Stream<R> each(Stream<T> items, Function<T, R> work) {
        return items.gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, work));
    }

    /** The newest of every shard that any of them knows of, and of at least so many. */
    public List<Manifest> manifests(int leastShards) {
        Map<Integer, Long> versions = versionsIn(Manifest.FOLDER);
        Map<Integer, Manifest> found = each(versions.keySet().stream(), shard -> manifest(shard, versions))
                .collect(Collectors.toMap(Manifest::shard, manifest -> manifest));
        return IntStream.range(
                        0, found.values().stream().mapToInt(Manifest::shards).reduce(leastShards, Math::max))
                .mapToObj(shard -> Objects.requireNonNullElseGet(found.get(shard), () -> manifest(shard, versions)))
                .toList();
    }

    /** Reads as of now. If a merge or an expiry deletes an object under the reader, that begins again. */
    public <T> T read(int leastShards, Function<List<Manifest>, T> reader) {
        for (int attempt = 1; ; attempt++) {
            try {
                return reader.apply(manifests(leastShards));
            } catch (ArchiveException e) {
                if (!e.isDamage() || attempt == ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** The same, of an archive that must be a cluster's own. */
    public <T> T read(String cluster, int leastShards, Function<List<Manifest>, T> reader) {
        return read(
                leastShards,
                now -> reader.apply(now.stream()
                        .map(manifest -> manifest.ownedBy(cluster, founding.get()))
                        .toList()));
    }

    /** A shard that has packs but has lost its manifests is not empty, and must not be begun anew: sweeps would delete them. */
    public void checkThatItIsNewIfEmpty(Manifest manifest) {
        if (manifest.version() == 0
                && store.list(Revision.folderOf(manifest.shard())).stream()
                        .anyMatch(name -> Revision.versionOf(name) > 1)) {
            throw ArchiveException.withoutManifest(manifest.shard());
        }
    }

    /** Those that touch a span, by day and then by time. */
    public Stream<PackEntry> packs(Catalog catalog, Period span) {
        return daysIn(catalog, span)
                .flatMap(day -> packsOf(day).stream())
                .filter(pack -> pack.span().overlaps(span));
    }

    /** The same, but without most of those that lack all of some keys. */
    public Stream<PackEntry> packs(Catalog catalog, Period span, Index index, LongSet keys) {
        return !Day.indexes(catalog.series(), index)
                ? packs(catalog, span)
                : each(daysIn(catalog, span), day -> packsWith(day, index, keys))
                        .flatMap(List::stream)
                        .filter(pack -> pack.span().overlaps(span));
    }

    /** The same, but without most of those that have nothing in a box. */
    public Stream<PackEntry> packs(Catalog catalog, Period span, Bbox box) {
        return Squares.of(box)
                .map(squares -> packs(catalog, span, Index.SQUARE, squares))
                .orElseGet(() -> packs(catalog, span));
    }

    /** Whether a day of a span has an index that {@link Pack#isOld}. */
    public boolean hasOldIndex(Catalog catalog, Period span) {
        return daysIn(catalog, span)
                .anyMatch(day -> day.index() != null && open(day.index()).isOld());
    }

    /** Some blocks of each pack, lazily and in order. */
    public Stream<Found> blocks(Stream<PackEntry> packs, Function<Pack, List<Pack.Block>> pick) {
        return each(
                        packs,
                        pack -> pick.apply(open(pack.head())).stream()
                                .map(block -> new Found(pack.span().from(), block)))
                .flatMap(some -> some);
    }

    public List<Pack.Block> blocksIn(Pack pack, Bbox box) {
        List<Pack.Block> near = pack.blocks().stream()
                .filter(block -> block.box().intersects(box))
                .toList();
        return near.isEmpty()
                ? near
                : Squares.of(box)
                        .map(squares -> blocksWith(pack, Index.SQUARE, squares).stream()
                                .filter(block -> block.box().intersects(box))
                                .toList())
                        .orElse(near);
    }

    public Pack open(Piece head) {
        return load(head, Pack.class, OBJECTS_OVER_BYTES, bytes -> Pack.read(head.object(), new ByteReader(bytes)));
    }

    /** In order, and each once. */
    public long[] lookUp(Pack pack, Index index, LongSet keys) {
        List<Piece> pages = pack.pages().get(index.ordinal());
        return pages.isEmpty()
                ? new long[0]
                : keys.longStream()
                        .mapToObj(key -> pages.get(Pack.pageOf(key, pages.size())))
                        .distinct()
                        .flatMapToLong(page -> page(page).valuesOf(keys))
                        .sorted()
                        .distinct()
                        .toArray();
    }

    /** Whatever their keys. */
    public LongSet valuesOf(Pack pack, Index index) {
        return LongOpenHashSet.toSet(pack.pages().get(index.ordinal()).stream()
                .flatMapToLong(piece -> Arrays.stream(page(piece).values())));
    }

    public List<Pack.Block> blocksWith(Pack pack, Index index, LongSet keys) {
        return Arrays.stream(lookUp(pack, index, keys))
                .mapToObj(block -> pack.blocks().get((int) block))
                .toList();
    }

    public ByteBuffer content(Pack.Block block) {
        return ByteBuffer.wrap(load(block.piece(), byte[].class, 1, bytes -> bytes));
    }

    Manifest manifest(int shard) {
        return manifest(shard, versionsIn(Manifest.FOLDER + shard + "/"));
    }

    /** Unless it must look again, one that is in the cache is. */
    boolean isSound(Piece piece, boolean looksAgain) {
        try {
            if (looksAgain || cache.getIfPresent(piece) == null) {
                var _ = piece.readFrom(store);
            }
            return true;
        } catch (ArchiveException e) {
            if (!e.isDamage()) {
                throw e;
            }
            cache.invalidate(piece);
            return false;
        }
    }

    List<PackEntry> packsOf(Day day) {
        return load(
                        day.listing(),
                        Listing.class,
                        OBJECTS_OVER_BYTES,
                        bytes -> new Listing(new ByteReader(bytes).getList(PackEntry::read)))
                .packs;
    }

    private Page page(Piece piece) {
        return load(piece, Page.class, OBJECTS_OVER_BYTES, bytes -> Page.read(new ByteReader(bytes)));
    }

    private static Stream<Day> daysIn(Catalog catalog, Period span) {
        return catalog.days().stream()
                .filter(day -> span.from() <= span.to() && day.span().overlaps(span));
    }

    private List<PackEntry> packsWith(Day day, Index index, LongSet keys) {
        if (day.index() == null) {
            return packsOf(day);
        }
        long slots = Arrays.stream(lookUp(open(day.index()), index, keys)).reduce(0, (some, more) -> some | more);
        List<PackEntry> all = slots == 0 ? List.of() : packsOf(day);
        return IntStream.range(0, all.size())
                .filter(pack -> (slots >>> Day.slotOf(pack, all.size()) & 1) != 0)
                .mapToObj(all::get)
                .toList();
    }

    /** With 0 for a shard that must have one. That is asked first, since a shard may get its first meanwhile. */
    private Map<Integer, Long> versionsIn(String folder) {
        var versions = new HashMap<Integer, Long>();
        IntStream.range(0, shardsBegun.getAsInt()).forEach(shard -> versions.put(shard, 0L));
        lastSeen.keySet().forEach(shard -> versions.put(shard, 0L));
        store.list(folder).stream()
                .map(MANIFEST::matcher)
                .filter(Matcher::matches)
                .forEach(
                        name -> versions.merge(Integer.valueOf(name.group(1)), Long.valueOf(name.group(2)), Math::max));
        return versions;
    }

    private Manifest manifest(int shard, Map<Integer, Long> versions) {
        Long version = versions.get(shard);
        if (version == null) {
            return Manifest.none(shard);
        }
        // An empty mount point must not pass for a new archive.
        if (version == 0) {
            throw ArchiveException.withoutManifest(shard);
        }
        Manifest known = lastSeen.get(shard);
        if (known != null && version == known.version()) {
            return known;
        }
        String name = Manifest.name(shard, version);
        Manifest newest = Manifest.decode(name, store.read(name));
        lastSeen.put(shard, newest);
        return newest;
    }

    /** Readers share no loading, since one that is cancelled would fail the others. */
    private <T> T load(Piece piece, Class<T> type, int weightPerByte, Function<byte[], T> decode) {
        Cached cached = cache.getIfPresent(piece);
        if (cached == null) {
            byte[] content = piece.readFrom(store);
            cached = new Cached(decode.apply(content), 256 + weightPerByte * content.length);
            cache.put(piece, cached);
        }
        return type.cast(cached.value);
    }
}
