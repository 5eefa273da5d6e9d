package harborwatch.services.overflow;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import harborwatch.control.registry.Registry;
import harborwatch.history.archive.ArchiveException;
import harborwatch.history.archive.ObjectStore;
import harborwatch.history.gaps.Period;
import harborwatch.model.ByteReader;
import harborwatch.model.ByteWriter;
import harborwatch.model.FormatException;
import harborwatch.stream.cluster.Peers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit events, closed alerts and casualties' observations that neither memory nor an archive holds. They are in {@link Bundle}s that never change, and every node's
 * disk has them all. The registry lists one once a majority has it, so a reader always knows what it lacks. Thread-safe.
 */
public final class Overflow {
    public static final long TEND_EVERY_MS = 10_000;

    /** What a node says of itself while it {@link #isBehind}. */
    public static final String BEHIND = "it is copying old deeds and alerts to its overflow folder";

    private static final Logger LOG = LoggerFactory.getLogger(Overflow.class);
    private static final String TABLE = "overflow";
    private static final String CATCH_UP = "overflow-catch-up";
    private static final long CATCH_UP_MS = 5_000;
    private static final int BUNDLE_BYTES = 512 << 10;

    /** A restore may be adding a removed bundle again, so its file goes only after so many rounds. */
    static final int ROUNDS_UNLISTED = 60;

    /** A file comes before its row, so it is taken for forgotten only after so many. */
    private static final int ROUNDS_UNKNOWN = 3;

    /** A node that has missed more lists its files again, and they are removed once more. */
    static final int MOST_REMOVED = 2_000;

    /** The row of a removed bundle has a number instead, which counts up. */
    private static final String LISTED = "";

    public record Members(Supplier<? extends Collection<Integer>> all, IntPredicate isUp) {
        Stream<Integer> up() {
            return all.get().stream().filter(isUp::test);
        }

        List<Integer> nearestFirst(int self) {
            return Streams.concat(Stream.of(self), up(), all.get().stream())
                    .distinct()
                    .toList();
        }
    }

    private record Listed(Map<String, String> table, List<Bundle> bundles, Set<String> names) {}

    private final Registry registry;
    private final Peers peers;
    private final Members members;
    private final Copies copies;
    private final long roomBytes;
    private final Multiset<String> unlisted = HashMultiset.create();

    /** The bundles that no member had when they were last sought. Nobody waits for them. */
    private final Set<String> lost = ConcurrentHashMap.newKeySet();

    private volatile Listed listed = new Listed(Map.of(), List.of(), Set.of());
    private CompletableFuture<Void> round = CompletableFuture.allOf();

    /** {@code roomBytes} is for each kind and payer. */
    public Overflow(Registry registry, ObjectStore disk, Peers peers, Members members, long roomBytes) {
        this.registry = registry;
        this.peers = peers;
        this.members = members;
        this.roomBytes = roomBytes;
        copies = new Copies(disk, peers, members);
        peers.respond(CATCH_UP, (_, _) -> catchUp().thenApply(_ -> ByteBuffer.allocate(0)));
    }

    /** By this node's copy of the registry, the oldest first. */
    public List<Bundle> all() {
        return listed().bundles;
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged table is the same object.
    private Listed listed() {
        Map<String, String> table = registry.table(TABLE);
        Listed known = listed;
        if (known.table != table) {
            known = new Listed(
                    table,
                    listedIn(table).stream()
                            .map(Bundle::named)
                            .sorted(Comparator.comparingLong(
                                    bundle -> bundle.span().from()))
                            .toList(),
                    Set.copyOf(listedIn(table)));
            listed = known;
        }
        return known;
    }

    public List<Bundle> touching(Bundle.Kind kind, Period span) {
        return all().stream()
                .filter(bundle -> bundle.kind() == kind && bundle.span().overlaps(span))
                .toList();
    }

    /** The same, with those on this node's disk that are yet to be listed. */
    public List<Bundle> copiesTouching(Bundle.Kind kind, Period span) {
        Map<String, String> table = registry.table(TABLE);
        Stream<Bundle> unknown = copies.held().stream()
                .filter(name -> !table.containsKey(name) && Bundle.isName(name))
                .map(Bundle::named)
                .filter(bundle -> bundle.kind() == kind && bundle.span().overlaps(span));
        return Stream.concat(touching(kind, span).stream(), unknown)
                .distinct()
                .sorted(Comparator.comparingLong(bundle -> bundle.span().from()))
                .toList();
    }

    /** A payer's oldest, as far as they are beyond its room. */
    public List<Bundle> surplus(Bundle.Kind kind, String payer) {
        return surplus(kind, payer, 1);
    }

    /** The same for a multiple of that room. */
    public List<Bundle> surplus(Bundle.Kind kind, String payer, int rooms) {
        var surplus = new ArrayList<Bundle>();
        long room = LongMath.saturatedMultiply(roomBytes, rooms);
        for (Bundle bundle : all().stream()
                .filter(each -> each.kind() == kind && each.payer().equals(payer))
                .sorted(Comparator.comparingLong(each -> -each.span().to()))
                .toList()) {
            room -= bundle.bytes();
            if (room < 0) {
                surplus.add(bundle);
            }
        }
        return surplus;
    }

    /** Blocks until they are saved. If it throws, some may be. */
    public <T> void add(
            Bundle.Kind kind, String payer, List<T> records, Function<T, Period> spanOf, Function<T, byte[]> encoder) {
        pack(kind, payer, records, spanOf, encoder, this::add);
    }

    /** The same for copies, which need no controller: what it cannot list now, {@link #tend} lists later. */
    public <T> void addCopies(
            Bundle.Kind kind, String payer, List<T> records, Function<T, Period> spanOf, Function<T, byte[]> encoder) {
        pack(kind, payer, records, spanOf, encoder, (bundle, content) -> {
            copies.spread(bundle, content);
            list(bundle).exceptionally(_ -> null).join();
        });
    }

    private static <T> void pack(
            Bundle.Kind kind,
            String payer,
            List<T> records,
            Function<T, Period> spanOf,
            Function<T, byte[]> encoder,
            BiConsumer<Bundle, byte[]> taker) {
        for (Iterator<T> left = records.iterator(); left.hasNext(); ) {
            var out = new ByteWriter();
            var span = new Period(Long.MAX_VALUE, 0);
            while (left.hasNext() && out.size() < BUNDLE_BYTES) {
                T next = left.next();
                out.putBlob(encoder.apply(next));
                span = span.spanning(spanOf.apply(next));
            }
            byte[] content = out.toBytes();
            taker.accept(Bundle.of(kind, payer, new Period(Math.max(0, span.from()), span.to()), content), content);
        }
    }

    /** The same for one from a backup. */
    public void add(Bundle bundle, byte[] content) {
        if (!bundle.isMadeOf(content)) {
            throw new FormatException(bundle.name() + " is damaged");
        }
        copies.spread(bundle, content);
        list(bundle).join();
    }

    private CompletableFuture<Void> list(Bundle bundle) {
        return registry.update(TABLE, Map.of(bundle.name(), LISTED), Set.of());
    }

    /** Blocks. Empty if no member has it any more. Throws if one that may have it does not answer. */
    public Optional<byte[]> contentOf(Bundle bundle) {
        return copies.find(bundle);
    }

    /** The same, record by record. False if it is lost. */
    public boolean read(Bundle bundle, Consumer<byte[]> reader) {
        Optional<byte[]> content = contentOf(bundle);
        for (var in = new ByteReader(content.orElse(new byte[0])); in.remaining() > 0; ) {
            reader.accept(in.getBlob());
        }
        return content.isPresent();
    }

    /** Blocks. */
    public void remove(List<Bundle> bundles) {
        Map<String, Long> removed = Maps.transformValues(
                Maps.filterValues(registry.table(TABLE), row -> !row.equals(LISTED)), Long::valueOf);
        String number = Long.toString(removed.values().stream().reduce(0L, Math::max) + 1);
        Set<String> forgotten = removed.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .limit(Math.max(0, removed.size() + bundles.size() - MOST_REMOVED))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        registry.update(TABLE, Maps.toMap(Lists.transform(bundles, Bundle::name), _ -> number), forgotten)
                .join();
    }

    /** Whether this node lacks some that another may have. It does not block. */
    public boolean isBehind() {
        return !lost.containsAll(Sets.difference(listed().names, copies.held()));
    }

    /** Completes once as many of some nodes have them all as would make a new one saved, so that the other nodes may leave. */
    public CompletableFuture<Void> gatherOn(List<Integer> nodes) {
        if (all().isEmpty()) {
            return CompletableFuture.allOf();
        }
        List<CompletableFuture<Boolean>> answers = nodes.stream()
                .filter(members.isUp::test)
                .map(node -> peers.request(node, CATCH_UP, ByteBuffer.allocate(0), CATCH_UP_MS)
                        .handle((_, failure) -> failure == null))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenRun(() -> {
                    if (answers.stream().filter(CompletableFuture::join).count() < Copies.enoughOf(nodes.size())) {
                        throw new CompletionException(
                                new IOException("nodes " + nodes + " are still copying the overflow"));
                    }
                });
    }

    /** For each node to call every {@link #TEND_EVERY_MS}. It copies what the node lacks, lists what only disks have, and deletes what has been removed. */
    public CompletableFuture<Void> tend() {
        return begin(() -> {
            try {
                copyLacking();
            } finally {
                tidy();
            }
        });
    }

    /** A round that was under way may have begun with an older list. */
    private CompletableFuture<Void> catchUp() {
        return registry.sync().thenCompose(_ -> begin(this::copyLacking)).thenRun(() -> {
            if (isBehind()) {
                throw new CompletionException(new IOException(BEHIND));
            }
        });
    }

    private synchronized CompletableFuture<Void> begin(Runnable work) {
        if (round.isDone()) {
            round = CompletableFuture.runAsync(work, Thread::startVirtualThread);
        }
        return round;
    }

    private void copyLacking() {
        Set<String> lacking = Sets.difference(listed().names, copies.names());
        lost.retainAll(lacking);
        forEach(lacking, bundle -> {
            Optional<byte[]> content = copies.find(bundle);
            var _ = content.isEmpty() ? lost.add(bundle.name()) : lost.remove(bundle.name());
            content.ifPresent(bytes -> copies.keep(bundle, bytes));
        });
    }

    private void tidy() {
        Set<String> held = Sets.filter(Set.copyOf(copies.held()), Bundle::isName);
        if (!listed().names.containsAll(held)) {
            registry.sync().join();
        }
        Map<String, String> table = registry.table(TABLE);
        Set<String> spare = Sets.difference(held, listedIn(table)).immutableCopy();
        unlisted.retainAll(spare);
        unlisted.addAll(spare);
        forEach(spare, bundle -> {
            String name = bundle.name();
            if (!table.containsKey(name) && unlisted.count(name) >= ROUNDS_UNKNOWN) {
                copies.find(bundle).ifPresent(content -> listAgain(bundle, content));
            } else if (unlisted.count(name) >= ROUNDS_UNLISTED) {
                copies.delete(name);
            }
        });
    }

    /** One that fails holds up no other. */
    private static void forEach(Set<String> names, Consumer<Bundle> work) {
        RuntimeException failure = null;
        for (String name : names) {
            try {
                work.accept(Bundle.named(name));
            } catch (CompletionException | ArchiveException e) {
                failure = e;
            }
        }
        if (failure != null) {
            LOG.warn("overflow-behind reason=\"{}\"", failure.getMessage());
            throw failure;
        }
    }

    /** The registry may have gone back to old disks, and this be the last copy. */
    private void listAgain(Bundle bundle, byte[] content) {
        copies.spread(bundle, content);
        var unknown = new Registry.Expected(TABLE, bundle.name(), null);
        registry.update(TABLE, Map.of(bundle.name(), LISTED), Set.of(), List.of(unknown))
                .join();
    }

    private static Set<String> listedIn(Map<String, String> table) {
        return Maps.filterValues(table, LISTED::equals).keySet();
    }
}
